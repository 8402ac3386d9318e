//! Transactions that create a funding output: from the wallet, from a channel, or from both.

use bitcoin::hashes::Hash;
use bitcoin::{PubkeyHash, ScriptBuf, ScriptHash, TapSighashType, TxOut};

use crate::fixture::{
    COLD_STORAGE, EXCHANGE, Fixture, THIEF, create_output, create_psbt, create_wallet_input,
    derive_wallet_key, request_first_input, request_input,
};
use crate::requests::{CAPACITY_SAT, Channel, derive_point};

const BALANCE_SAT: u64 = 6_000_000;

fn create_channel(index: u32, capacity_sat: u64) -> Channel {
    let mut channel = Channel::new(index);
    channel.parameters.capacity_sat = capacity_sat;
    channel
}

#[tokio::test]
async fn wallet_funds_only_a_channel_with_both_commitments_within_the_limits() {
    let fixture = Fixture::start();
    let create_funding = |index| {
        let mut channel = Channel::new(index);
        let psbt =
            channel.create_funding(vec![create_wallet_input("coin", CAPACITY_SAT + 500)], &[]);
        (channel, request_first_input(&psbt))
    };
    let (channel, funding) = create_funding(5);
    fixture.assert_refused(&funding, "allowed_destinations").await;
    fixture.assert_approved(&channel.request_commitment(false, 0, CAPACITY_SAT - 3_000)).await;
    fixture.assert_refused(&funding, "a commitment of each side").await;
    fixture.assert_approved(&channel.request_commitment(true, 0, CAPACITY_SAT - 3_000)).await;
    let other_outpoint = create_psbt(
        vec![create_wallet_input("other", CAPACITY_SAT)],
        vec![channel.get_funding_output()],
    );
    fixture.assert_refused(&request_first_input(&other_outpoint), "allowed_destinations").await;

    // Commitment 0 gives everything to the peer, and stays valid whatever follows it.
    let (gift, gift_funding) = create_funding(6);
    fixture.update_channel(&gift, 0, 0).await;
    fixture.update_channel(&gift, 1, CAPACITY_SAT - 3_000).await;
    fixture.assert_refused(&gift_funding, "channels.daily_limit_sat").await;

    // With another capacity, the commitments' signatures would be invalid.
    let (mut understated, understated_funding) = create_funding(7);
    understated.parameters.capacity_sat += 1;
    fixture.update_channel(&understated, 0, CAPACITY_SAT).await;
    fixture.assert_refused(&understated_funding, "allowed_destinations").await;

    for _ in 0..2 {
        fixture.assert_approved(&funding).await;
        assert_eq!(
            ["wallet", "channels", "funding"].map(|limit| fixture.read_used_amount(limit)),
            [500, 3_000, CAPACITY_SAT]
        );
    }
    let (second, second_funding) = create_funding(8);
    fixture.update_channel(&second, 0, CAPACITY_SAT - 3_000).await;
    fixture.assert_refused(&second_funding, "daily_funding_limit_sat").await;
}

#[tokio::test]
async fn splice_keeps_our_balance_in_the_channel_or_at_a_close_destination() {
    let (fixture, old) = (Fixture::start(), Channel::new(5));
    fixture.update_channel(&old, 0, BALANCE_SAT).await;
    let create_splice = |index, key| {
        let mut new = create_channel(index, CAPACITY_SAT - 1_000_400);
        let psbt = new.create_funding(vec![old.get_input()], &[create_output(key, 1_000_000)]);
        (new, old.request_splice(&psbt))
    };
    let (theft, request) = create_splice(6, THIEF);
    fixture.assert_refused(&request, "1 registered output, got 0").await;
    fixture.assert_approved(&theft.request_commitment(true, 0, BALANCE_SAT - 1_000_400)).await;
    fixture.assert_refused(&request, "a commitment of each side").await;
    fixture.update_channel(&theft, 0, BALANCE_SAT - 1_000_400).await;
    fixture.update_channel(&theft, 1, BALANCE_SAT).await;
    fixture.assert_refused(&request, "channels.daily_limit_sat").await;

    let (new, request) = create_splice(7, COLD_STORAGE);
    fixture.update_channel(&new, 0, BALANCE_SAT - 1_000_400).await;
    for _ in 0..2 {
        fixture.assert_approved(&request).await;
        assert_eq!(fixture.read_used_amount("channels"), 400);
    }
    // Until the splice confirms, each payment is signed on both outputs, in either order.
    for (number, is_old_first) in [(1, true), (2, false)] {
        let mut updates = [(&new, BALANCE_SAT - 1_000_400), (&old, BALANCE_SAT)];
        updates.rotate_left(is_old_first.into());
        for (channel, balance_sat) in updates {
            fixture.update_channel(channel, number, balance_sat - 5_000 * number).await;
        }
    }
    assert_eq!(fixture.read_used_amount("channels"), 10_400);
    fixture
        .assert_approved(&old.request_close(vec![create_output(COLD_STORAGE, BALANCE_SAT)]))
        .await;
    fixture.assert_refused(&request, "closing").await;
}

#[tokio::test]
async fn splice_to_another_funding_key_of_the_peer_counts_our_balance_as_funding() {
    let (fixture, old) = (Fixture::start(), Channel::new(5));
    fixture.update_channel(&old, 0, BALANCE_SAT).await;
    let mut requests = Vec::new();
    for fee_sat in [400, 900] {
        // The parameters are the real peer's, but the key may be the node's.
        let mut new = create_channel(6, CAPACITY_SAT - fee_sat);
        new.counterparty_key = derive_point("thief");
        requests.push(old.request_splice(&new.create_funding(vec![old.get_input()], &[])));
        fixture.update_channel(&new, 0, BALANCE_SAT - fee_sat).await;
    }
    fixture.edit_config("15_000_000", "5_999_000");
    fixture.reload_policy();
    for request in &requests {
        fixture.assert_refused(request, "daily_funding_limit_sat").await;
    }
    fixture.edit_config("5_999_000", "6_000_000");
    fixture.reload_policy();
    for request in requests.iter().chain(&requests) {
        fixture.assert_approved(request).await;
        assert_eq!(fixture.read_used_amount("funding"), BALANCE_SAT - 400);
    }
}

#[tokio::test]
async fn two_channels_cannot_claim_the_same_output() {
    let fixture = Fixture::start();
    let ([first, second], mut new) = ([5, 6].map(Channel::new), Channel::new(7));
    let psbt = new.create_funding(
        vec![first.get_input(), second.get_input()],
        &[create_output(THIEF, CAPACITY_SAT)],
    );
    for channel in [&first, &second, &new] {
        fixture.update_channel(channel, 0, BALANCE_SAT).await;
    }
    for channel in [&first, &second] {
        fixture.assert_refused(&channel.request_splice(&psbt), "more than one channel").await;
    }
}

#[tokio::test]
async fn wallet_and_channel_cannot_claim_the_same_output() {
    let (fixture, old) = (Fixture::start(), Channel::new(5));
    fixture.update_channel(&old, 0, BALANCE_SAT).await;
    for (index, added_sat) in [(6, 0), (7, 1_000_000)] {
        let mut new = create_channel(index, CAPACITY_SAT + 1_000_000);
        let inputs = vec![create_wallet_input("coin", 3_000_600), old.get_input()];
        let psbt =
            new.create_funding(inputs, &[create_output(derive_wallet_key("main", 3), 2_000_000)]);
        fixture.update_channel(&new, 0, BALANCE_SAT + added_sat).await;
        fixture.assert_approved(&old.request_splice(&psbt)).await;
        let [wallet_request, summary] = request_input(&psbt, 0, TapSighashType::Default);
        fixture.assert_refused(&summary, "allowed_destinations").await;
        match added_sat {
            0 => fixture.assert_refused(&wallet_request, "channels.daily_limit_sat").await,
            _ => fixture.assert_approved(&wallet_request).await,
        }
    }
    assert_eq!(
        ["wallet", "channels", "funding"].map(|limit| fixture.read_used_amount(limit)),
        [600, 0, 1_000_000]
    );
}

#[tokio::test]
async fn input_that_changes_the_txid_funds_no_channel() {
    // No sighash covers a `scriptSig`, so the confirmed output would have another outpoint, and no commitments.
    let scripts = [
        ScriptBuf::new_p2pkh(&PubkeyHash::all_zeros()),
        ScriptBuf::new_p2sh(&ScriptHash::all_zeros()),
    ];
    for script_pubkey in scripts {
        let (fixture, old) = (Fixture::start(), Channel::new(5));
        fixture.update_channel(&old, 0, BALANCE_SAT).await;
        let (outpoint, output) = create_wallet_input("foreign", 600);
        let foreign_input = (outpoint, TxOut { script_pubkey, ..output });

        let mut spliced = Channel::new(6);
        let psbt = spliced.create_funding(vec![old.get_input(), foreign_input.clone()], &[]);
        fixture.update_channel(&spliced, 0, BALANCE_SAT).await;
        fixture.assert_refused(&old.request_splice(&psbt), "input 1 is not native segwit").await;

        let mut funded = Channel::new(7);
        let inputs = vec![create_wallet_input("coin", CAPACITY_SAT), foreign_input.clone()];
        let psbt = funded.create_funding(inputs, &[]);
        fixture.update_channel(&funded, 0, CAPACITY_SAT).await;
        fixture.assert_refused(&request_first_input(&psbt), "allowed_destinations").await;

        let inputs = vec![create_wallet_input("coin", 10_000), foreign_input];
        let psbt = create_psbt(inputs, vec![create_output(EXCHANGE, 10_000)]);
        fixture.assert_approved(&request_first_input(&psbt)).await;
        assert_eq!(fixture.read_audit_log().last().unwrap().get("txid"), None);
    }
}
