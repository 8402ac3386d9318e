//! What `ChannelSigner` refuses, and how it handles lost nonces and outages.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use nestsig_channel::{
    ChannelSigner, Error, FundingId, NewFunding, PartialSignature, PublicNonce, SignerOptions,
    SigningRequest, SqliteStorage,
};
use nestsig_client::{Client, ClientOptions, Taproot};
use nestsig_example_channel::counterparty::Counterparty;
use nestsig_example_channel::{Node, Operation};
use nestsig_harness::Cluster;

use super::fixture::{TREE, start_channel_cluster};

async fn recover_signer(
    cluster: &Cluster,
    client: &Client,
    options: SignerOptions,
) -> Result<ChannelSigner, Error> {
    let storage = SqliteStorage::open(cluster.directory().join("channels.db")).unwrap();
    ChannelSigner::recover(client.clone(), storage, options).await
}

struct Peer {
    id: FundingId,
    counterparty: Counterparty,
}

impl Peer {
    async fn join_funding(signer: &ChannelSigner, new: &NewFunding) -> Self {
        let counterparty = Counterparty::generate(&new.funding_key, None).unwrap();
        signer.set_counterparty_key(new.id, counterparty.get_funding_key()).await.unwrap();
        Self { id: new.id, counterparty }
    }

    /// Returns the peer of a new channel, and our nonce for commitment 1.
    async fn open_channel(signer: &ChannelSigner) -> (Self, PublicNonce) {
        let new = signer.open().await.unwrap();
        let peer = Self::join_funding(signer, &new).await;
        let accepted = signer.accept_local_commitment(0, peer.sign_commitment(0, new.nonce)).await;
        (peer, signer.revoke(&accepted.unwrap()).await.unwrap()[0].next_nonce)
    }

    /// The signature hash of commitment `number` is that byte, repeated.
    fn sign_commitment(&self, number: u8, nonce: PublicNonce) -> Vec<SigningRequest> {
        let own_nonce = self.counterparty.generate_nonce();
        let part = self.counterparty.sign_message(own_nonce, &nonce.0, [number; 32]).unwrap();
        let request = SigningRequest::new(self.id, [number; 32], PublicNonce(part.public_nonce));
        vec![request.with_counterparty_signature(PartialSignature(part.partial_signature))]
    }

    async fn has_signature(&self, signer: &ChannelSigner, number: u8) -> bool {
        let signature = signer.get_commitment_signature(self.id, [number; 32]).await;
        signature
            .map(|signature| self.counterparty.verify_signature(signature, [number; 32]).unwrap())
            .is_ok()
    }
}

#[track_caller]
fn assert_invalid_call<T>(result: Result<T, Error>, expected: &str) {
    match result.err() {
        Some(Error::InvalidCall(message)) => assert!(message.contains(expected), "{message}"),
        error => panic!("expected an invalid call with {expected:?}, got {error:?}"),
    }
}

#[tokio::test]
async fn invalid_and_misordered_calls_are_refused_and_lose_nothing() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let options = SignerOptions { key_indexes: 5..7, ..SignerOptions::new(TREE) };
    let signer = recover_signer(&cluster, &client, options).await.unwrap();
    let (peer, nonce) = Peer::open_channel(&signer).await;
    let (id, valid) = (peer.id, peer.sign_commitment(1, nonce));
    assert_eq!(id.channel, 5);

    assert_invalid_call(signer.reestablish(1, vec![id]).await, "no signature for commitment 1");
    assert_invalid_call(
        signer.get_accepted_commitment(5, 1).await,
        "no signature for commitment 1",
    );
    assert_invalid_call(
        signer.accept_local_commitment(2, valid.clone()).await,
        "expected commitment 1",
    );
    assert_invalid_call(
        signer.accept_local_commitment(0, valid.clone()).await,
        "expected commitment 1",
    );
    assert_invalid_call(signer.accept_local_commitment(1, vec![]).await, "expected at least 1");
    assert_invalid_call(signer.set_counterparty_key(id, [2; 33]).await, "counterparty_key");
    let request = SigningRequest { policy_data: vec![0; 65_537], ..valid[0].clone() };
    assert_invalid_call(signer.accept_local_commitment(1, vec![request]).await, "policy_data");
    let request = valid[0].clone().with_counterparty_signature(PartialSignature([1; 32]));
    let result = signer.accept_local_commitment(1, vec![request]).await;
    assert!(matches!(result, Err(Error::InvalidSignature)), "{result:?}");

    // A splice is funded only after its commitment, and then every commitment needs both outputs.
    let new = signer.splice(5).await.unwrap();
    let splice = Peer::join_funding(&signer, &new).await;
    let input = peer.sign_commitment(9, signer.reserve_spend_nonce(id).await.unwrap()).remove(0);
    assert_invalid_call(
        signer.sign_splice_input(new.id, input.clone()).await,
        "before it is funded",
    );
    assert_invalid_call(signer.retain_fundings(vec![new.id]).await, "whose transaction is signed");
    drop(signer.accept_local_commitment(0, splice.sign_commitment(0, new.nonce)).await.unwrap());
    signer.sign_splice_input(new.id, input).await.unwrap();
    assert_invalid_call(
        signer.accept_local_commitment(1, valid.clone()).await,
        "2 funding transactions",
    );
    assert_invalid_call(signer.open().await, "all of 5..7 are used");

    let requests = [valid, splice.sign_commitment(1, new.next_nonce.unwrap())].concat();
    let accepted = signer.accept_local_commitment(1, requests).await.unwrap();
    assert!(peer.has_signature(&signer, 0).await && splice.has_signature(&signer, 0).await);
    let nonces = signer.revoke(&accepted).await.unwrap();
    assert!(!peer.has_signature(&signer, 0).await && !splice.has_signature(&signer, 0).await);
    assert_invalid_call(signer.reestablish(0, vec![id]).await, "is revoked");
    assert_eq!(signer.reestablish(1, vec![id, new.id]).await.unwrap(), nonces);
    assert!(peer.has_signature(&signer, 1).await && splice.has_signature(&signer, 1).await);

    drop(signer);
    let result = recover_signer(&cluster, &client, SignerOptions::new("other")).await;
    assert_invalid_call(result, "see `nestsig pin`");
    let mut file = cluster.file().clone();
    let keys = [peer, splice].map(|peer| peer.counterparty.get_funding_key());
    file.trees.as_mut().unwrap().insert_tree(TREE, keys);
    let result =
        recover_signer(&cluster, &Client::connect(&file).await.unwrap(), SignerOptions::new(TREE))
            .await;
    assert_invalid_call(result, "another tree's key");
}

#[tokio::test]
async fn lost_nonces_are_reported_and_replaced() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let signer = recover_signer(&cluster, &client, SignerOptions::new(TREE)).await.unwrap();
    let (recovered_peer, _) = Peer::open_channel(&signer).await;
    drop(signer);
    let signer = recover_signer(&cluster, &client, SignerOptions::new(TREE)).await.unwrap();
    let (peer, lost_nonce) = Peer::open_channel(&signer).await;

    cluster.restart_process("bob", 0).await.unwrap();
    let mut channels = Vec::new();
    while channels.len() < 2 {
        channels.extend(signer.wait_for_lost_nonces().await.unwrap());
    }
    channels.sort_unstable();
    assert_eq!(channels, [recovered_peer.id.channel, peer.id.channel]);

    for _ in 0..2 {
        let result = signer.accept_local_commitment(1, peer.sign_commitment(1, lost_nonce)).await;
        assert!(matches!(result, Err(Error::ReconnectRequired(_))), "{result:?}");
    }
    for peer in [recovered_peer, peer] {
        assert!(peer.has_signature(&signer, 0).await);
        let nonce = signer.reestablish(0, vec![peer.id]).await.unwrap()[0].next_nonce;
        drop(signer.accept_local_commitment(1, peer.sign_commitment(1, nonce)).await.unwrap());
        assert!(peer.has_signature(&signer, 1).await);
    }
}

#[tokio::test]
async fn commitment_that_timed_out_is_accepted_later_with_the_same_nonce() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let signer = recover_signer(&cluster, &client, SignerOptions::new(TREE)).await.unwrap();
    let (peer, nonce) = Peer::open_channel(&signer).await;
    let requests = peer.sign_commitment(1, nonce);
    drop(signer);

    let options = ClientOptions { timeout_ms: Some(300), ..ClientOptions::default() };
    let short_client = Client::connect_with_options(cluster.file(), &options).await.unwrap();
    let options = SignerOptions { retry_timeout: Duration::ZERO, ..SignerOptions::new(TREE) };
    let signer = recover_signer(&cluster, &short_client, options).await.unwrap();
    cluster.pause_process("bob", 0).await.unwrap();
    let result = signer.accept_local_commitment(1, requests.clone()).await;
    cluster.resume_process("bob", 0).unwrap();
    assert!(matches!(result, Err(Error::Service(_))), "{result:?}");
    assert_invalid_call(signer.get_accepted_commitment(peer.id.channel, 1).await, "no signature");
    drop(signer);

    let signer = recover_signer(&cluster, &client, SignerOptions::new(TREE)).await.unwrap();
    signer.revoke(&signer.accept_local_commitment(1, requests).await.unwrap()).await.unwrap();
    assert!(peer.has_signature(&signer, 1).await && !peer.has_signature(&signer, 0).await);
}

#[tokio::test]
async fn changed_range_never_reuses_a_key_index() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    for (key_indexes, expected) in [(5..9, 5), (4..9, 6), (0..100, 7), (50..100, 50), (5..100, 51)]
    {
        let options = SignerOptions { key_indexes, ..SignerOptions::new(TREE) };
        let signer = recover_signer(&cluster, &client, options).await.unwrap();
        let channel = signer.open().await.unwrap().id.channel;
        assert_eq!(channel, expected);
        signer.remove_channel(channel).await.unwrap();
    }
}

#[tokio::test]
async fn empty_storage_opens_no_channel_in_the_range_of_another() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let signer = recover_signer(&cluster, &client, SignerOptions::new(TREE)).await.unwrap();
    signer.remove_channel(signer.open().await.unwrap().id.channel).await.unwrap();
    for (first_index, is_refused) in [(0, true), (0, true), (100, false)] {
        let storage = SqliteStorage::open(cluster.directory().join("empty.db")).unwrap();
        let options = SignerOptions { key_indexes: first_index..200, ..SignerOptions::new(TREE) };
        let other = ChannelSigner::recover(client.clone(), storage, options).await.unwrap();
        assert_eq!(matches!(other.open().await, Err(Error::Storage(_))), is_refused);
    }
}

/// Copies of the calls that a node has made before a splice arrive after each of the splice's steps.
#[tokio::test]
async fn delayed_calls_do_not_affect_a_later_splice() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let signer = recover_signer(&cluster, &client, SignerOptions::new(TREE)).await.unwrap();
    let (peer, nonce) = Peer::open_channel(&signer).await;
    let id = peer.id;
    let aborted = Peer::join_funding(&signer, &signer.splice(id.channel).await.unwrap()).await;
    signer.retain_fundings(vec![id]).await.unwrap();
    let new = signer.splice(id.channel).await.unwrap();
    assert_ne!(new.id, aborted.id);
    assert_eq!(signer.splice(id.channel).await.unwrap().id, new.id);
    let splice = Peer::join_funding(&signer, &new).await;
    let deliver_delayed_calls = async || {
        signer.reestablish(0, vec![id]).await.unwrap();
        signer.retain_fundings(vec![id]).await.unwrap();
        signer.splice(id.channel).await.unwrap();
        signer.reserve_spend_nonce(id).await.unwrap();
        let result = signer.retain_fundings(vec![id, aborted.id]).await;
        assert_invalid_call(result, "does not exist");
    };

    deliver_delayed_calls().await;
    let input = peer.sign_commitment(9, signer.reserve_spend_nonce(id).await.unwrap()).remove(0);
    deliver_delayed_calls().await;
    drop(signer.accept_local_commitment(0, splice.sign_commitment(0, new.nonce)).await.unwrap());
    deliver_delayed_calls().await;
    let unsigned_input = SigningRequest { counterparty_signature: None, ..input.clone() };
    signer.sign_splice_input(new.id, unsigned_input).await.unwrap();
    deliver_delayed_calls().await;
    assert!(splice.has_signature(&signer, 0).await);
    let invalid_input = input.clone().with_counterparty_signature(PartialSignature([1; 32]));
    let result = signer.sign_splice_input(new.id, invalid_input).await;
    assert!(matches!(result, Err(Error::InvalidSignature)), "{result:?}");
    let signature = signer.sign_splice_input(new.id, input).await.unwrap().signature.unwrap();
    peer.counterparty.verify_signature(signature, [9; 32]).unwrap();

    let requests =
        [peer.sign_commitment(1, nonce), splice.sign_commitment(1, new.next_nonce.unwrap())];
    let accepted = signer.accept_local_commitment(1, requests.concat()).await.unwrap();
    let nonces = signer.revoke(&accepted).await.unwrap();
    assert_eq!(Vec::from_iter(nonces.iter().map(|entry| entry.funding)), [id, new.id]);
}

#[tokio::test]
async fn signature_for_a_nonce_that_a_delayed_call_has_replaced_is_not_invalid() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let signer = recover_signer(&cluster, &client, SignerOptions::new(TREE)).await.unwrap();
    let (peer, lost_nonce) = Peer::open_channel(&signer).await;
    cluster.restart_process("bob", 0).await.unwrap();
    signer.wait_for_lost_nonces().await.unwrap();
    let nonce = signer.reestablish(0, vec![peer.id]).await.unwrap()[0].next_nonce;
    let result = signer.accept_local_commitment(1, peer.sign_commitment(1, lost_nonce)).await;
    assert!(matches!(result, Err(Error::ReconnectRequired(_))), "{result:?}");
    drop(signer.accept_local_commitment(1, peer.sign_commitment(1, nonce)).await.unwrap());
}

/// The example's peer fails the run if the node aborts a splice after the peer's `tx_signatures`.
#[tokio::test]
async fn splice_is_aborted_safely_if_the_nonce_of_its_input_is_lost() {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let signer = recover_signer(&cluster, &client, SignerOptions::new(TREE)).await.unwrap();
    let wallet_key = client.get_key(TREE, None, Some(Taproot::BIP86)).await.unwrap().public_key;
    let mut node = Node::new(&wallet_key).unwrap();
    node.run_operation(&signer, Operation::Open, true).await.unwrap();
    // The node stops after its second write, which follows its commitment on the splice.
    let hook_count = AtomicUsize::new(0);
    node.set_write_hook(move || {
        anyhow::ensure!(hook_count.fetch_add(1, Ordering::SeqCst) != 3, "crashed");
        Ok(())
    });
    node.run_operation(&signer, Operation::Splice(1), true).await.unwrap_err();
    cluster.restart_process("bob", 0).await.unwrap();
    node.run_operation(&signer, Operation::Splice(1), false).await.unwrap();
    assert!(node.get_reconnection_count() > 0);
    node.run_operation(&signer, Operation::Pay(1), true).await.unwrap();
    node.verify_latest_commitment(&signer).await.unwrap();
}
