//! `nestsig channel-service`, with certificates from the commands of the manual.

use std::path::Path;
use std::process::Stdio;

use nestsig_channel_service::v1::channel_signer_client::ChannelSignerClient;
use nestsig_channel_service::v1::{self, Empty, FundingId, NonceSource, SigningRequest};
use nestsig_example_channel::counterparty::Counterparty;
use nestsig_harness::Cluster;
use nestsig_tls::{CredentialFiles, Credentials, Target};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tonic::Code;

use super::fixture::{TREE, start_channel_cluster};
use crate::support::BINARY;
use crate::workspace::Workspace;

type Client = ChannelSignerClient<tonic::transport::Channel>;

const CREATE_CERTIFICATES: &str = "
    nestsig ca create --dir ca
    for name in service node other; do
        nestsig init channel-service --dir $name --name $name
        nestsig ca issue --dir ca --name $name --host 127.0.0.1 --request $name/tls.csr --output $name.crt
        nestsig certificate install --dir $name --certificate $name.crt --ca ca/ca.crt
    done";

/// Returns the process and its address.
async fn start_service(cluster: &Cluster, workspace: &Workspace) -> (Child, String) {
    let options = "--database channels.db --listen 127.0.0.1:0 --tls-dir service --node node \
                   --first-key-index 7 --timeout-ms 30000 --cluster";
    let mut command = Command::new(BINARY);
    command.args(["channel-service", "--tree", TREE]).args(options.split(' '));
    command.arg(cluster.get_cluster_path()).current_dir(workspace.join("."));
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap();
    (child, line.unwrap().strip_prefix("listening on ").unwrap().into())
}

fn connect_client(directory: &Path, address: &str) -> Client {
    let [ca, certificate, key] = ["ca.crt", "tls.crt", "tls.key"].map(|name| directory.join(name));
    let credentials = Credentials::load(&CredentialFiles { ca, certificate, key }).unwrap();
    let endpoint = nestsig_tls::create_endpoint();
    Client::new(nestsig_tls::create_channel(&credentials, Target::for_host(address), endpoint))
}

/// Each signature hash is one byte, repeated.
struct Peer {
    funding: FundingId,
    counterparty: Counterparty,
}

impl Peer {
    async fn join_funding(client: &mut Client, new: &v1::NewFunding) -> Self {
        let counterparty = Counterparty::generate(&new.funding_key, None).unwrap();
        let counterparty_key = counterparty.get_funding_key().into();
        let request = v1::SetCounterpartyKeyRequest { funding: new.id, counterparty_key };
        let reply = client.set_counterparty_key(request).await.unwrap();
        assert_eq!(reply.get_ref().output_key, counterparty.get_output_key()[1..]);
        Self { funding: new.id.unwrap(), counterparty }
    }

    fn build_request(&self, byte: u8, counterparty_nonce: [u8; 66]) -> SigningRequest {
        let (funding, counterparty_nonce) = (Some(self.funding), counterparty_nonce.into());
        SigningRequest {
            funding,
            sighash: vec![byte; 32],
            counterparty_nonce,
            ..Default::default()
        }
    }

    fn sign_message(&self, byte: u8, tree_nonce: &[u8]) -> SigningRequest {
        let nonce = self.counterparty.generate_nonce();
        let part = self.counterparty.sign_message(nonce, tree_nonce, [byte; 32]).unwrap();
        let counterparty_signature = Some(part.partial_signature.into());
        SigningRequest { counterparty_signature, ..self.build_request(byte, part.public_nonce) }
    }

    fn sign_commitment(&self, number: u8, tree_nonce: &[u8]) -> v1::AcceptLocalCommitmentRequest {
        let requests = vec![self.sign_message(number, tree_nonce)];
        v1::AcceptLocalCommitmentRequest { number: number.into(), requests }
    }

    fn verify_signature(&self, byte: u8, signature: &[u8]) {
        self.counterparty.verify_signature(signature.try_into().unwrap(), [byte; 32]).unwrap();
    }
}

#[tokio::test]
async fn node_runs_a_channel_over_grpc_and_force_closes_without_the_cluster() {
    let ((cluster, _), workspace) = (start_channel_cluster(&[]).await, Workspace::new());
    workspace.run_script(".", CREATE_CERTIFICATES).unwrap();
    let (mut service, address) = start_service(&cluster, &workspace).await;
    let error =
        connect_client(&workspace.join("other"), &address).open(Empty {}).await.unwrap_err();
    assert_eq!(error.code(), Code::PermissionDenied);
    let mut client = connect_client(&workspace.join("node"), &address);

    let new = client.open(Empty {}).await.unwrap().into_inner();
    let old = Peer::join_funding(&mut client, &new).await;
    let nonce = old.counterparty.generate_nonce();
    let request = old.build_request(9, nonce.to_public_bytes());
    let ours = client.sign_remote_commitment(request).await.unwrap().into_inner();
    let theirs = old.counterparty.sign_message(nonce, &ours.nonce, [9; 32]).unwrap();
    old.counterparty.complete_signature(&theirs, &ours.partial_signature).unwrap();

    let request = SigningRequest {
        description: Some(Default::default()),
        ..old.sign_message(9, &ours.nonce)
    };
    let error = client.sign_remote_commitment(request).await.unwrap_err();
    assert_eq!(error.message(), "description: missing field `channel`");

    let channel = v1::Channel { channel: Some(7) };
    let early = v1::AcceptedCommitment { channel: channel.channel, number: 0 };
    assert_eq!(client.revoke(early).await.unwrap_err().code(), Code::InvalidArgument);
    let error = client.remove_channel(v1::Channel::default()).await.unwrap_err();
    assert_eq!(error.message(), "missing field `channel`");
    let error =
        client.accept_local_commitment(old.sign_commitment(0, &ours.nonce)).await.unwrap_err();
    assert_eq!(error.code(), Code::FailedPrecondition);
    let accepted =
        client.accept_local_commitment(old.sign_commitment(0, &new.nonce)).await.unwrap();
    client.revoke(accepted.into_inner()).await.unwrap();

    let candidate = client.splice(channel).await.unwrap().into_inner();
    let new = client.bump_splice(candidate.id.unwrap()).await.unwrap().into_inner();
    let peer = Peer::join_funding(&mut client, &new).await;
    client.accept_local_commitment(peer.sign_commitment(0, &new.nonce)).await.unwrap();
    let nonce = client.reserve_spend_nonce(old.funding).await.unwrap().into_inner().nonce;
    let request =
        v1::SignSpliceInputRequest { splice: new.id, request: Some(old.sign_message(8, &nonce)) };
    old.verify_signature(8, client.sign_splice_input(request).await.unwrap().get_ref().signature());
    let fundings = vec![peer.funding];
    client.retain_fundings(v1::Fundings { fundings: fundings.clone() }).await.unwrap();

    // A later stream gets the report too.
    cluster.restart_process("bob", 0).await.unwrap();
    for _ in 0..2 {
        let mut reports = client.watch_lost_nonces(Empty {}).await.unwrap().into_inner();
        assert_eq!(reports.message().await.unwrap().unwrap().channels, [7]);
    }
    let error = client
        .accept_local_commitment(peer.sign_commitment(1, new.next_nonce()))
        .await
        .unwrap_err();
    assert_eq!(error.code(), Code::Aborted);
    let nonces = client.reestablish(v1::ReestablishRequest { number: 0, fundings }).await.unwrap();
    let request = peer.sign_commitment(1, &nonces.get_ref().entries[0].next_nonce);
    client.accept_local_commitment(request).await.unwrap();

    let nonce = client.reserve_spend_nonce(peer.funding).await.unwrap().into_inner().nonce;
    let request = v1::CloseRequest {
        request: Some(peer.sign_message(7, &nonce)),
        nonce: NonceSource::Announced.into(),
    };
    peer.verify_signature(7, client.close(request).await.unwrap().get_ref().signature());
    let unfunded = client.open(Empty {}).await.unwrap().into_inner().id.unwrap();
    client.remove_channel(v1::Channel { channel: Some(unfunded.channel) }).await.unwrap();

    service.kill().await.unwrap();
    cluster.kill_process("coordinator", 0).await.unwrap();
    let (_service, address) = start_service(&cluster, &workspace).await;
    let mut client = connect_client(&workspace.join("node"), &address);
    assert_eq!(client.list_channels(Empty {}).await.unwrap().get_ref().channels, [7]);
    let request = v1::GetCommitmentSignatureRequest { funding: new.id, sighash: vec![1; 32] };
    peer.verify_signature(
        1,
        &client.get_commitment_signature(request).await.unwrap().get_ref().signature,
    );
}
