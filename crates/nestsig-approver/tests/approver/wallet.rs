//! The rules of `[wallet]`, with a PSBT and with a summary.

use bitcoin::bip32::{ChildNumber, Xpub};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::Secp256k1;
use bitcoin::{Psbt, TapSighashType};
use miniscript::descriptor::checksum::desc_checksum;
use nestsig_proto::v1::{ApproveRequest, Taproot};
use serde_json::json;

use crate::fixture::{
    EXCHANGE, Fixture, THIEF, create_output, create_psbt, create_wallet_input, derive_wallet_key,
    format_address, request_first_input, request_input,
};
use crate::requests::{Channel, create_tree};

/// Returns the rest of 1,000,000 sat to the wallet's address 9.
fn create_payment(key: [u8; 32], amount_sat: u64, fee_sat: u64) -> Psbt {
    let change = create_output(derive_wallet_key("main", 9), 1_000_000 - amount_sat - fee_sat);
    create_psbt(
        vec![create_wallet_input("coin", 1_000_000)],
        vec![create_output(key, amount_sat), change],
    )
}

#[tokio::test]
async fn each_rule_refuses_in_both_formats() {
    for format in 0..2 {
        let fixture = Fixture::start();
        let request_payment = |key, amount_sat, fee_sat| {
            request_input(&create_payment(key, amount_sat, fee_sat), 0, TapSighashType::All)[format]
                .clone()
        };
        // An index from `derivation_count` on would hide the funds from the owner's wallet.
        for key in [THIEF, derive_wallet_key("other", 10), derive_wallet_key("main", 10)] {
            fixture
                .assert_refused(&request_payment(key, 1, 0), "allowed_destinations: output 0")
                .await;
        }
        // The transaction has 154 vB.
        fixture.assert_refused(&request_payment(EXCHANGE, 1, 1_541), "max_fee_rate").await;
        fixture.assert_approved(&request_payment(EXCHANGE, 20_000, 1_540)).await;
        fixture.assert_approved(&request_payment(derive_wallet_key("other", 9), 20_000, 460)).await;
        // Change to another address of the tree, and to the input's own.
        fixture.assert_approved(&request_payment(derive_wallet_key("main", 0), 500_000, 0)).await;
        assert_eq!(fixture.read_used_amount("wallet"), 42_000);
        fixture
            .assert_refused(&request_payment(EXCHANGE, 8_000, 1), "wallet.daily_limit_sat: 8000")
            .await;
        fixture.assert_approved(&request_payment(EXCHANGE, 8_000, 0)).await;

        for sighash_type in
            [TapSighashType::None, TapSighashType::Single, TapSighashType::AllPlusAnyoneCanPay]
        {
            let psbt = create_payment(derive_wallet_key("main", 1), 1, 0);
            let request = &request_input(&psbt, 0, sighash_type)[format];
            fixture.decide_request(request).await.unwrap_err();
        }
    }
}

#[tokio::test]
async fn lie_in_any_byte_or_field_is_refused() {
    let fixture = Fixture::start();
    for request in request_input(&create_payment(EXCHANGE, 1_000, 100), 0, TapSighashType::Default)
    {
        for index in 0..request.policy_data.len() {
            let mut bytes = request.policy_data.to_vec();
            bytes[index] ^= 1;
            let lie = ApproveRequest { policy_data: bytes.into(), ..request.clone() };
            assert!(fixture.decide_request(&lie).await.is_err(), "byte {index}");
            let truncated = ApproveRequest {
                policy_data: request.policy_data.slice(..index),
                ..request.clone()
            };
            assert!(fixture.decide_request(&truncated).await.is_err(), "length {index}");
        }
        let theft = request_first_input(&create_payment(THIEF, 900_000, 100));
        let tree_key = create_tree("unknown").key().to_bytes().to_vec().into();
        let counterparty_key = Some(Channel::new(0).counterparty_key.into());
        for (lie, expected) in [
            (ApproveRequest { message: theft.message, ..request.clone() }, "message is no"),
            (ApproveRequest { tree_key, ..request.clone() }, "enrollments"),
            (ApproveRequest { taproot: None, ..request.clone() }, "taproot"),
            (ApproveRequest { counterparty_key, ..request.clone() }, "joint_channels"),
        ] {
            fixture.assert_refused(&lie, expected).await;
        }
        assert_eq!(fixture.read_used_amount("wallet") % 1_100, 0);
        fixture.assert_approved(&request).await;
    }
}

#[tokio::test]
async fn script_of_another_input_is_not_change() {
    let fixture = Fixture::start();
    let own_coin = (create_wallet_input("thief", 0).0, create_output(THIEF, 1));
    let psbt = create_psbt(
        vec![create_wallet_input("coin", 1_000_000), own_coin],
        vec![create_output(THIEF, 1_000_001)],
    );
    // The second hash is that of the thief's input, but the signature would be the wallet's.
    for request in
        [0, 1].into_iter().flat_map(|index| request_input(&psbt, index, TapSighashType::Default))
    {
        fixture.assert_refused(&request, "allowed_destinations").await;
    }
}

#[tokio::test]
async fn change_returns_only_to_the_key_that_signs() {
    let mut fixture = Fixture::create_files();
    fixture.edit_config("change = [", "# change = [");
    fixture.restart_approver();
    let joint = Channel::new(900);
    let create_spend =
        |key| create_psbt(vec![create_wallet_input("coin", 1_000)], vec![create_output(key, 900)]);
    let request = request_first_input(&create_spend(derive_wallet_key("main", 0)));
    fixture.assert_approved(&request).await;
    let taproot = Some(Taproot { merkle_root: Some(vec![1; 32].into()) });
    for other_key in [
        ApproveRequest { taproot, ..request.clone() },
        ApproveRequest { channel: Some(1), ..request },
    ] {
        fixture.assert_refused(&other_key, "allowed_destinations").await;
    }
    let counterparty_key = Some(joint.counterparty_key.clone().into());
    let request = request_first_input(&create_spend(joint.derive_output_key()));
    fixture
        .assert_approved(&ApproveRequest { channel: Some(900), counterparty_key, ..request })
        .await;
    fixture.assert_refused(&joint.request_commitment(true, 0, 0), "the key is the wallet's").await;
}

#[tokio::test]
async fn transaction_counts_once_with_its_largest_claim() {
    let mut fixture = Fixture::start();
    let request_spend = |input_sat, index| {
        let inputs =
            vec![create_wallet_input("first", 30_000), create_wallet_input("second", input_sat)];
        let [request, _] = request_input(
            &create_psbt(inputs, vec![create_output(EXCHANGE, 49_000)]),
            index,
            TapSighashType::Default,
        );
        request
    };
    for index in [0, 1, 1, 0] {
        fixture.assert_approved(&request_spend(19_000, index)).await;
        fixture.restart_approver();
    }
    assert_eq!(fixture.read_used_amount("wallet"), 49_000);
    // The txid is the same, since it does not cover the inputs' amounts.
    fixture.assert_refused(&request_spend(20_001, 0), "daily_limit_sat").await;
    fixture.assert_approved(&request_spend(20_000, 0)).await;
    assert_eq!(fixture.read_used_amount("wallet"), 50_000);
    fixture.assert_refused(&request_spend(18_999, 0), "expected outputs <= inputs").await;
    fixture.assert_refused(&request_spend(u64::MAX, 0), "expected outputs <= inputs").await;
}

#[tokio::test]
async fn audit_log_has_amounts_and_destinations_once_per_decision() {
    let fixture = Fixture::start();
    let (payment, theft) =
        (create_payment(EXCHANGE, 1_000, 100), create_payment(THIEF, 2_000, 100));
    for _ in 0..3 {
        fixture.assert_approved(&request_first_input(&payment)).await;
        fixture.assert_refused(&request_first_input(&theft), "allowed_destinations").await;
    }
    let [mut approved, refused] = fixture.read_audit_log().try_into().unwrap();
    approved.as_object_mut().unwrap().remove("time").unwrap();
    let expected = json!({
        "version": 1, "signer": "a", "tree": "main", "channel": 0, "decision": "approved", "kind": "wallet",
        "message": hex::encode(request_first_input(&payment).message),
        "message_id": hex::encode(&sha256::Hash::hash(&request_first_input(&payment).message)[..16]),
        "txid": payment.unsigned_tx.compute_txid().to_string(), "fee_sat": 100,
        "outputs": [
            {"destination": format_address(EXCHANGE), "amount_sat": 1_000, "is_own": false},
            {"destination": format_address(derive_wallet_key("main", 9)), "amount_sat": 998_900, "is_own": true},
        ],
        "counted": {"wallet_sat": 1_100, "channels_sat": 0, "funding_sat": 0},
    });
    assert_eq!(approved, expected);
    assert_eq!(refused["decision"], "refused");
    assert_eq!(refused["outputs"][0]["destination"], format_address(THIEF));
}

#[tokio::test]
async fn nothing_is_approved_without_its_audit_line() {
    let fixture = Fixture::start();
    let (request, path) =
        (request_first_input(&create_payment(EXCHANGE, 1_000, 0)), fixture.get_path("audit.jsonl"));
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    for _ in 0..2 {
        let result =
            fixture.approver.as_ref().unwrap().decide_request("a".into(), request.clone()).await;
        assert_eq!(result.unwrap_err().to_string(), "cannot write the audit log");
    }
    std::fs::remove_dir(&path).unwrap();
    fixture.assert_approved(&request).await;
    assert_eq!((fixture.read_audit_log().len(), fixture.read_used_amount("wallet")), (1, 1_000));
}

#[tokio::test]
async fn reload_applies_to_a_repeated_request() {
    let fixture = Fixture::start();
    let request = request_first_input(&create_payment(THIEF, 1_000, 0));
    fixture.assert_refused(&request, "allowed_destinations").await;
    fixture.edit_config("allowed_destinations = [", "allowed_destinations = ['*'] # ");
    fixture.reload_policy();
    fixture.assert_approved(&request).await;
    fixture.edit_config("['*']", "[]");
    fixture.reload_policy();
    fixture.assert_refused(&request, "allowed_destinations").await;
}

#[tokio::test]
async fn addresses_of_a_joint_descriptor_are_change() {
    let xpub: Xpub = create_tree("other").to_xpub().parse().unwrap();
    let funding_key = create_tree("main").derive_funding_key(900).unwrap();
    let descriptor = format!("tr(musig([00000000/373h/900]{funding_key},{xpub}/<0;1>/*))");
    let checksum = desc_checksum(&descriptor).unwrap();
    let mut fixture = Fixture::create_files();
    fixture.edit_config("change = [", &format!("change = ['{descriptor}#{checksum}', "));
    fixture.restart_approver();
    for (path, is_change) in [([0, 0], true), ([1, 9], true), ([1, 10], false), ([2, 0], false)] {
        let child = xpub.derive_pub(&Secp256k1::new(), &path.map(ChildNumber::from)).unwrap();
        let counterparty_key = child.public_key.serialize().into();
        let output_key = Channel { counterparty_key, ..Channel::new(900) }.derive_output_key();
        let inputs = vec![create_wallet_input("coin", 1_000)];
        let request =
            request_first_input(&create_psbt(inputs, vec![create_output(output_key, 900)]));
        assert_eq!(fixture.decide_request(&request).await.is_ok(), is_change, "{path:?}");
    }
}
