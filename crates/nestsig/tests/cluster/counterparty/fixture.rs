//! A cluster in counterparty mode, and the counterparty's side of its sessions.

use nestsig_client::{
    Client, ClientOptions, ClusterFile, CounterpartySignRequest, Error, ErrorCode, NonceState,
    Role, Session, Taproot,
};
use nestsig_example_channel::counterparty::{Counterparty, SignedPart};
use nestsig_harness::{Cluster, wait_until};

use crate::support::{SMALL_TOPOLOGY, start_cluster, wait_until_signing};

pub(super) const TREE: &str = "main";
pub(super) const WITNESS: &str = "witness-1";
const TIMEOUT_MS: Option<u32> = Some(30_000);

/// Starts [`SMALL_TOPOLOGY`] with [`WITNESS`] as its only witness. With two, a stall of a loaded
/// machine could make a signer fail over, which loses its reservations.
pub(super) async fn start_channel_cluster(arguments: &[&str]) -> (Cluster, Client) {
    let arguments = [&["--allow-counterparty", "--witnesses", "2"], arguments].concat();
    let cluster = start_cluster(SMALL_TOPOLOGY, &arguments).await;
    cluster.kill_process("witness-2", 0).await.unwrap();
    for signer in cluster.file().processes.iter().filter(|process| process.role == Role::Signer) {
        let is_active = || async {
            let (metric, labels) = ("nestsig_signer_witness_active", [("witness", WITNESS)]);
            cluster.read_metric(&signer.name, signer.replica, metric, &labels).await.unwrap() == 1.0
        };
        wait_until("the signer uses the remaining witness", is_active).await.unwrap();
    }
    let client = connect_client(cluster.file()).await;
    wait_until_signing(&client, TREE).await;
    (cluster, client)
}

pub(super) async fn connect_client(file: &ClusterFile) -> Client {
    let options = ClientOptions { timeout_ms: TIMEOUT_MS, ..ClientOptions::default() };
    Client::connect_with_options(file, &options).await.unwrap()
}

/// A session and the counterparty's part of it.
pub(super) struct Exchange {
    /// Includes the counterparty's partial signature.
    pub request: CounterpartySignRequest,
    pub part: SignedPart,
}

pub(super) struct Channel {
    pub counterparty: Counterparty,
    pub funding_key: [u8; 33],
    index: u32,
    merkle_root: Option<[u8; 32]>,
}

impl Channel {
    /// Forms a 2-of-2 with a new counterparty. Odd channels have a script tree.
    pub(super) async fn open(client: &Client, index: u32) -> Self {
        let funding_key = client.get_funding_key(TREE, index).await.unwrap().funding_key;
        let merkle_root = (index % 2 == 1).then(rand::random);
        let counterparty = Counterparty::generate(&funding_key, merkle_root).unwrap();
        Self { counterparty, funding_key: funding_key[..].try_into().unwrap(), index, merkle_root }
    }

    /// Returns a request with a new session ID, for a fresh nonce.
    pub(super) fn build_request(
        &self,
        message: [u8; 32],
        nonce: [u8; 66],
    ) -> CounterpartySignRequest {
        CounterpartySignRequest {
            session_id: hex::encode(rand::random::<[u8; 16]>()),
            tree: TREE.into(),
            channel: Some(self.index),
            taproot: Some(Taproot {
                merkle_root: self.merkle_root.map(|root| root.to_vec().into()),
            }),
            message: message.to_vec().into(),
            counterparty_key: self.counterparty.get_funding_key().to_vec().into(),
            counterparty_nonce: nonce.to_vec().into(),
            timeout_ms: TIMEOUT_MS,
            ..CounterpartySignRequest::default()
        }
    }

    /// Reserves `nonce_id`, and lets the counterparty sign a random message with it.
    pub(super) async fn prepare_reserved_session(
        &self,
        client: &Client,
        nonce_id: &str,
    ) -> Exchange {
        let reservation = client.reserve_nonce(nonce_id, TREE, self.index).await.unwrap();
        assert_eq!(reservation.funding_key[..], self.funding_key);
        let (message, nonce) = (rand::random(), self.counterparty.generate_nonce());
        let part =
            self.counterparty.sign_message(nonce, &reservation.public_nonce, message).unwrap();
        let request = CounterpartySignRequest {
            nonce_id: Some(nonce_id.into()),
            counterparty_partial_signature: Some(part.partial_signature.to_vec().into()),
            ..self.build_request(message, part.public_nonce)
        };
        Exchange { request, part }
    }

    /// Lets the tree sign a random message with a fresh nonce, and then the counterparty.
    pub(super) async fn prepare_fresh_session(&self, client: &Client) -> Exchange {
        let (message, nonce) = (rand::random(), self.counterparty.generate_nonce());
        let mut request = self.build_request(message, nonce.to_public_bytes());
        let session = client.sign_with_counterparty(request.clone()).await.unwrap();
        assert_eq!(session.signature, None);
        let part = self.counterparty.sign_message(nonce, session.public_nonce(), message).unwrap();
        self.counterparty.complete_signature(&part, session.partial_signature()).unwrap();
        request.counterparty_partial_signature = Some(part.partial_signature.to_vec().into());
        Exchange { request, part }
    }

    /// Submits `exchange`, and asserts that the counterparty computes the same valid signature.
    pub(super) async fn complete_session(&self, client: &Client, exchange: &Exchange) -> Session {
        let session = client.sign_with_counterparty(exchange.request.clone()).await.unwrap();
        let expected =
            self.counterparty.complete_signature(&exchange.part, session.partial_signature());
        assert_eq!(session.signature(), expected.unwrap());
        assert_eq!(session.public_key, self.counterparty.get_output_key()[1..]);
        session
    }

    pub(super) async fn reserve_and_sign(&self, client: &Client, nonce_id: &str) -> Session {
        self.complete_session(client, &self.prepare_reserved_session(client, nonce_id).await).await
    }
}

/// Asserts the error's code and its culprits, each written as `path/to/node: reason`.
#[track_caller]
pub(super) fn assert_error<T: std::fmt::Debug>(
    result: Result<T, Error>,
    code: ErrorCode,
    culprits: &[&str],
) {
    let error = result.unwrap_err();
    assert_eq!(error.code(), code, "{error}");
    assert_eq!(error.culprits.iter().map(ToString::to_string).collect::<Vec<_>>(), culprits);
}

pub(super) async fn get_nonce_state(client: &Client, nonce_id: &str) -> NonceState {
    client.get_nonce(nonce_id).await.unwrap().state()
}

/// Waits until every signer and group holds `expected_count` reserved nonces over its replicas.
pub(super) async fn wait_for_reserved_count(cluster: &Cluster, expected_count: u32) {
    for name in ["alice", "bob", "carol", "pair"] {
        let has_expected_count = || async {
            let mut count = 0.0;
            for process in cluster.file().processes.iter().filter(|process| process.name == name) {
                count += read_reserved_count(cluster, name, process.replica).await;
            }
            count == f64::from(expected_count)
        };
        let description = format!("{name} holds {expected_count} reserved nonces");
        wait_until(&description, has_expected_count).await.unwrap();
    }
}

pub(super) async fn read_reserved_count(cluster: &Cluster, name: &str, replica: usize) -> f64 {
    let labels = [("kind", "reserved")];
    cluster.read_metric(name, replica, "nestsig_issued_nonces", &labels).await.unwrap()
}
