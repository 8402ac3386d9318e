//! The client against a coordinator that substitutes keys and signatures.

use nestsig_client::{CounterpartySignRequest, Taproot, TreePins};
use nestsig_musig::PublicKey;
use secp256k1::{Keypair, schnorr};

use super::*;

fn create_keypair(byte: u8) -> Keypair {
    format!("{byte:02x}").repeat(32).parse().unwrap()
}

fn create_key(byte: u8) -> PublicKey {
    PublicKey::from_bytes(&create_keypair(byte).public_key().serialize()).unwrap()
}

fn create_pins() -> TreePins {
    let mut pins = TreePins::default();
    pins.insert_tree("main", [1, 2].map(|byte| create_key(byte).to_bytes()));
    pins
}

/// Returns a valid signature of `message` under the coordinator's own key.
fn forge_session(message: &[u8]) -> call::SessionResult {
    let signature = Some(schnorr::sign_no_aux_rand(message, &create_keypair(9)).to_byte_array());
    call::SessionResult { public_key: create_key(9).to_x_only_bytes(), signature, partial: None }
}

async fn connect_client(server: &Server, trees: Option<TreePins>) -> Client {
    Client::connect(&ClusterFile { trees, ..server.cluster.clone() }).await.unwrap()
}

fn build_payment(message: &'static str) -> SignRequest {
    SignRequest { tree: "main".into(), message: message.into(), ..Default::default() }
}

async fn assert_invalid<T: std::fmt::Debug>(
    call: impl Future<Output = Result<T, Error>>,
    expected_text: &str,
) {
    let error = call.await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::OutcomeUnknown);
    assert!(error.message.contains(expected_text), "{error}");
}

#[tokio::test]
async fn coordinator_cannot_substitute_its_own_key() {
    let mut server = Server::start().await;
    let key = create_key(9);
    let reservation = call::Reservation { funding_key: key.to_bytes(), public_nonce: [2; 66] };
    server.answer_requests(move |call| match call {
        Call::Sign(_) | Call::LookUpRequest(_) => Answer::Session(forge_session(b"pay")),
        Call::ReserveNonce { .. } => Answer::Reservation(reservation),
        Call::GetNonce { .. } => Answer::ReservationState(
            reservation,
            ReservationState::Live,
            nestsig_records::call::ReservationDetails {
                tree: Some("main".into()),
                channel: 7,
                is_at_risk: false,
            },
        ),
        Call::GetStatus => {
            Answer::Status(vec![call::TreeStatus { name: "main".into(), key, children: vec![] }])
        }
        _ => Answer::Key(key),
    });
    let client = connect_client(&server, Some(create_pins())).await;
    let lookup = nestsig_client::Request::Sign(build_payment("pay"));
    tokio::join!(
        assert_invalid(client.get_key("main", Some(7), None), "public_key: expected"),
        assert_invalid(client.get_funding_key("main", 7), "funding_key: expected"),
        assert_invalid(client.reserve_nonce("a", "main", 7), "funding_key: expected"),
        assert_invalid(client.get_nonce("a"), "funding_key: expected"),
        assert_invalid(client.get_status(), "main: expected"),
        assert_invalid(client.sign(build_payment("pay")), "public_key: expected"),
        assert_invalid(client.look_up_session(&lookup), "public_key: expected"),
    );
}

#[tokio::test]
async fn missing_or_wrong_signature_under_the_right_key_is_not_returned() {
    let mut server = Server::start().await;
    let nonce: [u8; 66] = create_key(4).to_bytes().repeat(2).try_into().unwrap();
    server.answer_requests(move |call| {
        let Call::Sign(call) = call else { panic!("expected a signing call") };
        let key = create_pins().get_top_node("main").unwrap().derive_key(&call.selector).unwrap();
        Answer::Session(call::SessionResult {
            public_key: key.to_x_only_bytes(),
            signature: forge_session(&call.message).signature.filter(|_| call.message == "wrong"),
            partial: Some((nonce, [1; 32])),
        })
    });
    let client = connect_client(&server, Some(create_pins())).await;
    let commitment = CounterpartySignRequest {
        tree: "main".into(),
        channel: Some(7),
        taproot: Some(Taproot::BIP86),
        counterparty_key: create_key(3).to_bytes().to_vec().into(),
        counterparty_nonce: nonce.to_vec().into(),
        ..Default::default()
    };
    tokio::join!(
        assert_invalid(client.sign(build_payment("wrong")), "does not verify"),
        assert_invalid(client.sign(build_payment("missing")), "missing field `signature`"),
        assert_invalid(client.sign_with_counterparty(commitment), "does not verify"),
    );
}

#[tokio::test]
async fn one_wrong_signature_fails_only_its_own_call_even_without_pins() {
    let mut server = Server::start().await;
    server.answer_requests(|_| Answer::Session(forge_session(b"pay")));
    let client = connect_client(&server, None).await;
    let messages = (0..300).map(|index| if index == 77 { "other" } else { "pay" });
    let expected_public_key = Some(vec![1; 32].into());
    let requests = messages.map(|message| SignRequest {
        expected_public_key: Some(create_key(9).to_x_only_bytes().to_vec().into()),
        ..build_payment(message)
    });
    let requests = requests.chain([SignRequest { expected_public_key, ..build_payment("pay") }]);
    let results = join_all(requests.map(|request| client.sign(request))).await;
    let failed_indexes: Vec<_> = (0..=300).filter(|index| results[*index].is_err()).collect();
    assert_eq!(failed_indexes, [77, 300]);
}

#[tokio::test]
async fn tree_without_a_pin_is_rejected_locally() {
    let server = Server::start().await;
    let pinned = connect_client(&server, Some(create_pins())).await;
    let new = connect_client(&server, Some(TreePins::default())).await;
    let unpinned = connect_client(&server, None).await;
    for error in [
        new.sign(build_payment("pay")).await.unwrap_err(),
        unpinned.sign(build_payment("pay")).await.unwrap_err(),
        unpinned.get_key("main", None, None).await.unwrap_err(),
        pinned.sign(SignRequest { tree: "other".into(), ..Default::default() }).await.unwrap_err(),
        new.get_key("main", None, None).await.unwrap_err(),
        new.reserve_nonce("a", "main", 7).await.unwrap_err(),
    ] {
        assert!(error.to_string().starts_with("invalid_request: unknown tree"), "{error}");
    }
    assert!(server.requests.is_empty());
}
