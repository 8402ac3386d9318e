//! A node on `ChannelSigner`, and a signer whose three replicas share one `nestsig-approver`.

use bitcoin::hashes::Hash;
use bitcoin::key::TweakedPublicKey;
use bitcoin::{Address, Network, XOnlyPublicKey};
use nestsig_channel::bolt::{
    ChannelParameters, Commitment, DescribedTransaction, Description, Htlc, Party,
};
use nestsig_channel::{
    ChannelSigner, Error, PartialSignature, PublicNonce, SignerOptions, SigningRequest,
    SqliteStorage,
};
use nestsig_client::{Client, SignRequest, Taproot};
use nestsig_example_channel::counterparty::Counterparty;
use nestsig_example_channel::{Node, Operation, format_basepoints};
use nestsig_harness::Cluster;
use serde_json::{Value, json};

use super::fixture::{TREE, connect_client};
use crate::approver::{bind_approver, set_approver};
use crate::support::{
    SMALL_TOPOLOGY, assert_culprit, build_request, start_cluster, wait_until_signing,
};

/// The opening, and our output after the first splice, in which the peer changes its funding key.
const FUNDING_SAT: u64 = 10_000_000 + 6_994_340;

/// Returns the wallet's x-only key last. It is also the close destination.
async fn start_approved_cluster(limit_sat: u64) -> (Cluster, Client, ChannelSigner, Vec<u8>) {
    let arguments = ["--allow-counterparty", "--signer-replicas", "3"];
    let cluster = start_cluster(SMALL_TOPOLOGY, &arguments).await;
    let client = connect_client(cluster.file()).await;
    wait_until_signing(&client, TREE).await;
    let key = client.get_key(TREE, None, Some(Taproot::BIP86)).await.unwrap().public_key;
    let tweaked =
        TweakedPublicKey::dangerous_assume_tweaked(XOnlyPublicKey::from_slice(&key).unwrap());
    let address = Address::p2tr_tweaked(tweaked, Network::Bitcoin);
    std::fs::write(cluster.directory().join("basepoints.txt"), format_basepoints().unwrap())
        .unwrap();
    let rules = format!(
        "[wallet]\nallowed_destinations = []\ndaily_limit_sat = 2_000\nmax_fee_rate = 20\n\
         [channels]\nbasepoints_file = '../basepoints.txt'\nnew_channels = [{{ first = 0, last = 9 }}]\nmax_fee_rate = 20\n\
         close_destinations = ['{address}']\ndaily_limit_sat = {limit_sat}\ndaily_funding_limit_sat = {FUNDING_SAT}"
    );
    let (address, server) = bind_approver(&cluster, "approver", &rules);
    tokio::spawn(server);
    set_approver(&cluster, address).await;
    let storage = SqliteStorage::open(cluster.directory().join("channels.db")).unwrap();
    let signer =
        ChannelSigner::recover(client.clone(), storage, SignerOptions::new(TREE)).await.unwrap();
    (cluster, client, signer, key.into())
}

fn read_usage(cluster: &Cluster) -> Value {
    json!(nestsig_approver::read_usage(&cluster.directory().join("approver/state.db")).unwrap())
}

#[tokio::test]
async fn channel_is_funded_updated_spliced_and_closed_with_exact_usage() {
    // The push with the first fee and the anchors, the fees of two splices, and three payments.
    let expected_sat = 3_002_660 + 6_000 + 3_000;
    let (cluster, client, signer, wallet_key) = start_approved_cluster(expected_sat).await;
    let mut node = Node::new(&wallet_key).unwrap();
    node.run_operation(&signer, Operation::Open, true).await.unwrap();
    let (sighash, psbt) = node.describe_funding().unwrap();
    let request = SignRequest {
        message: sighash.to_vec().into(),
        policy_data: Some(psbt.into()),
        taproot: Some(Taproot::BIP86),
        ..build_request(TREE)
    };
    node.publish_funding(client.sign(request).await.unwrap().signature()).unwrap();
    use Operation::{Close, LockSplice, Pay, Splice};
    for operation in [Pay(1), Splice(1), Splice(2), Pay(2), LockSplice, Pay(3), Close] {
        node.run_operation(&signer, operation, true).await.unwrap();
        node.verify_latest_commitment(&signer).await.unwrap();
    }
    let expected = json!({"wallet_sat": 2_000, "channels_sat": expected_sat, "funding_sat": FUNDING_SAT, "funding_count": 3});
    assert_eq!(read_usage(&cluster), expected);
}

/// Both sides have the listed basepoints, and the peer is the opener.
fn describe_commitment(
    is_local: bool,
    number: u64,
    balance_sat: u64,
    htlc_count: u32,
) -> Description {
    let points = Vec::from_iter(
        format_basepoints().unwrap().split(' ').map(|point| hex::decode(point).unwrap()),
    );
    let [revocation_basepoint, payment_basepoint, delayed_payment_basepoint, htlc_basepoint] =
        points.try_into().unwrap();
    let per_commitment_point = Vec::clone(&htlc_basepoint);
    let party = Party {
        revocation_basepoint,
        payment_basepoint,
        delayed_payment_basepoint,
        htlc_basepoint,
        to_self_delay: 144,
        dust_limit_sat: 354,
    };
    let channel = ChannelParameters {
        funding_txid: vec![7; 32],
        capacity_sat: 10_000_000,
        local: Some(party.clone()),
        remote: Some(party),
        ..ChannelParameters::default()
    };
    let htlcs = (0..htlc_count).map(|index| Htlc {
        is_outgoing: index % 2 == 0,
        amount_msat: 1_000_000,
        payment_hash: bitcoin::hashes::sha256::Hash::hash(&index.to_be_bytes())[..].into(),
        cltv_expiry: 900_000 + index,
    });
    let commitment = Commitment {
        is_local,
        number,
        per_commitment_point,
        feerate_per_kw: 1_000,
        local_balance_msat: balance_sat * 1_000,
        remote_balance_msat: (10_000_000 - balance_sat - 1_000 * u64::from(htlc_count)) * 1_000,
        htlcs: htlcs.collect(),
    };
    Description::new(channel, DescribedTransaction::Commitment(commitment))
}

#[tokio::test]
async fn full_commitments_are_signed_and_a_lying_node_is_refused() {
    let (cluster, _client, signer, _) = start_approved_cluster(483_000).await;
    let new = signer.open().await.unwrap();
    let peer = Counterparty::generate(&new.funding_key, None).unwrap();
    let output_key = signer.set_counterparty_key(new.id, peer.get_funding_key()).await.unwrap();
    let create_request = |description: Description| {
        let sighash = description.build_spend(&output_key).unwrap().sighash;
        let nonce = PublicNonce(peer.generate_nonce().to_public_bytes());
        SigningRequest::new(new.id, sighash, nonce).with_description(description)
    };
    let mut nonce = new.nonce;
    for (number, balance_sat, htlc_count) in [(0, 5_000_000, 0), (1, 4_517_000, 966)] {
        let request = create_request(describe_commitment(false, number, balance_sat, htlc_count));
        signer.sign_remote_commitment(request).await.unwrap();
        let request = create_request(describe_commitment(true, number, balance_sat, htlc_count));
        let (sighash, part) = (
            request.sighash,
            peer.sign_message(peer.generate_nonce(), &nonce.0, request.sighash).unwrap(),
        );
        let request =
            SigningRequest { counterparty_nonce: PublicNonce(part.public_nonce), ..request };
        let request = request.with_counterparty_signature(PartialSignature(part.partial_signature));
        let accepted = signer.accept_local_commitment(number, vec![request]).await.unwrap();
        nonce = signer.revoke(&accepted).await.unwrap()[0].next_nonce;
        peer.verify_signature(
            signer.get_commitment_signature(new.id, sighash).await.unwrap(),
            sighash,
        )
        .unwrap();
    }

    // The library finds an honest node's mistakes.
    let (honest, theft) = (
        describe_commitment(false, 2, 4_517_000, 0),
        create_request(describe_commitment(false, 2, 0, 0)),
    );
    for (request, expected) in [
        (theft.clone().with_description(honest.clone()), "sighash: expected"),
        (create_request(describe_commitment(true, 2, 4_517_000, 0)), "expected RemoteCommitment"),
        (SigningRequest { policy_data: vec![1], ..theft.clone() }, "policy_data: expected none"),
    ] {
        let result = signer.sign_remote_commitment(request).await;
        assert!(
            matches!(&result, Err(Error::InvalidCall(text)) if text.contains(expected)),
            "{result:?}"
        );
    }
    // A compromised node bypasses the library.
    let undescribed = SigningRequest { description: None, ..theft.clone() };
    for request in [
        SigningRequest { policy_data: honest.encode_policy_data(), ..undescribed.clone() },
        undescribed,
        theft,
        create_request(describe_commitment(false, 0, 5_000_000, 0)),
    ] {
        let Err(Error::Service(error)) = signer.sign_remote_commitment(request).await else {
            panic!("expected a refusal")
        };
        assert_culprit(&error, "pair/carol", "refused");
    }
    signer.sign_remote_commitment(create_request(honest)).await.unwrap();
    assert_eq!(read_usage(&cluster)["channels_sat"], 483_000);
}
