//! Registrations, commitments and closes.

use nestsig_bolt::{ChannelParameters, Commitment, DescribedTransaction, Description, Party};
use nestsig_proto::v1::{ApproveRequest, Taproot};
use rand::SeedableRng;
use rand::seq::SliceRandom;

use crate::fixture::{CHANNEL_LIMIT_SAT, COLD_STORAGE, EXCHANGE, Fixture, THIEF, create_output};
use crate::requests::{CAPACITY_SAT, Channel, create_htlc, create_tree, derive_point};

const BALANCE_SAT: u64 = 6_000_000;

type Lie<T> = fn(&mut T);

const PARTY_LIES: [Lie<Party>; 6] = [
    |party| party.revocation_basepoint = derive_point("thief"),
    |party| party.payment_basepoint = derive_point("thief"),
    |party| party.delayed_payment_basepoint = derive_point("thief"),
    |party| party.htlc_basepoint = derive_point("thief"),
    |party| party.to_self_delay += 1,
    |party| party.dust_limit_sat += 1,
];

async fn open_channel(fixture: &Fixture) -> Channel {
    let channel = Channel::new(5);
    fixture.update_channel(&channel, 0, BALANCE_SAT).await;
    channel
}

fn request_commitment(channel: &Channel, commitment: Commitment) -> ApproveRequest {
    channel.build_request(DescribedTransaction::Commitment(commitment))
}

#[tokio::test]
async fn description_that_lies_about_the_message_is_refused() {
    let fixture = Fixture::start();
    let channel = open_channel(&fixture).await;
    let lies: [Lie<Commitment>; _] = [
        |commitment| commitment.is_local ^= true,
        |commitment| commitment.number += 1,
        |commitment| commitment.number += 1 << 48,
        |commitment| commitment.per_commitment_point = derive_point("thief"),
        |commitment| commitment.per_commitment_point.truncate(32),
        |commitment| commitment.feerate_per_kw += 1,
        |commitment| commitment.local_balance_msat += 1,
        |commitment| commitment.remote_balance_msat = u64::MAX,
        |commitment| {
            commitment.local_balance_msat += 1_000;
            commitment.remote_balance_msat -= 1_000;
        },
        |commitment| commitment.local_balance_msat += commitment.htlcs.remove(0).amount_msat,
        |commitment| commitment.htlcs[0].is_outgoing ^= true,
        |commitment| {
            commitment.htlcs[0].amount_msat -= 1_000;
            commitment.htlcs[1].amount_msat += 1_000;
        },
        |commitment| commitment.htlcs[0].payment_hash[0] ^= 1,
        |commitment| commitment.htlcs[0].payment_hash.push(0),
        |commitment| commitment.htlcs.iter_mut().for_each(|htlc| htlc.cltv_expiry += 1),
    ];
    let parameter_lies: [Lie<ChannelParameters>; _] = [
        |parameters| parameters.funding_txid[0] ^= 1,
        |parameters| parameters.funding_txid.clear(),
        |parameters| parameters.funding_output_index += 1,
        |parameters| parameters.capacity_sat += 1,
        |parameters| parameters.capacity_sat = u64::MAX,
        |parameters| parameters.is_opener ^= true,
        |parameters| std::mem::swap(&mut parameters.local, &mut parameters.remote),
        |parameters| parameters.local = None,
        |parameters| parameters.remote = None,
    ];
    let request_lies: [Lie<ApproveRequest>; _] = [
        |request| request.tree_key = create_tree("other").key().to_bytes().to_vec().into(),
        |request| request.channel = Some(6),
        |request| request.channel = None,
        |request| request.taproot = Some(Taproot { merkle_root: Some(vec![1; 32].into()) }),
        |request| request.counterparty_key = Some(derive_point("thief").into()),
        |request| request.counterparty_key = None,
        |request| request.message = vec![1; 32].into(),
        |request| request.policy_data.truncate(100),
        |request| request.policy_data.truncate(5),
        |request| request.policy_data.clear(),
    ];
    for is_local in [false, true] {
        let htlcs = vec![create_htlc(0, true, 2_000), create_htlc(1, false, 5_000)];
        let commitment = channel.create_commitment(is_local, 1, BALANCE_SAT - 2_000, htlcs);
        let request = request_commitment(&channel, commitment.clone());
        let describe_lie = |parameters, commitment| {
            let description =
                Description::new(parameters, DescribedTransaction::Commitment(commitment));
            ApproveRequest {
                policy_data: description.encode_policy_data().into(),
                ..request.clone()
            }
        };
        let mut requests = Vec::new();
        requests.extend(
            lies.map(|lie| describe_lie(channel.parameters.clone(), apply_lie(&commitment, lie))),
        );
        requests.extend(
            parameter_lies
                .map(|lie| describe_lie(apply_lie(&channel.parameters, lie), commitment.clone())),
        );
        requests.extend(request_lies.map(|lie| apply_lie(&request, lie)));
        for (index, lie) in requests.iter().enumerate() {
            assert!(fixture.decide_request(lie).await.is_err(), "lie {index}");
        }
        fixture.assert_approved(&request).await;
    }
    assert_eq!(fixture.read_used_amount("channels"), 2_000);
    assert_eq!(fixture.read_usage()["funding_count"], 1);
}

fn apply_lie<T: Clone>(value: &T, lie: impl Fn(&mut T)) -> T {
    let mut value = value.clone();
    lie(&mut value);
    value
}

#[tokio::test]
async fn registered_parameters_cannot_change() {
    let mut fixture = Fixture::start();
    let channel = open_channel(&fixture).await;
    fixture.restart_approver();
    let mut lies = vec![
        apply_lie(&channel, |channel| channel.parameters.is_opener = true),
        apply_lie(&channel, |channel| channel.parameters.capacity_sat += 1),
    ];
    for lie in PARTY_LIES {
        lies.push(apply_lie(&channel, |channel| lie(channel.parameters.local.as_mut().unwrap())));
        lies.push(apply_lie(&channel, |channel| lie(channel.parameters.remote.as_mut().unwrap())));
    }
    for (lie, is_local) in lies.iter().flat_map(|lie| [(lie, false), (lie, true)]) {
        fixture
            .assert_refused(&lie.request_commitment(is_local, 1, BALANCE_SAT), "other parameters")
            .await;
    }
}

#[tokio::test]
async fn registration_needs_listed_basepoints_and_allowed_delays() {
    let fixture = Fixture::start();
    let request_lie = |is_local: bool, lie: Lie<Party>| {
        let mut channel = Channel::new(5);
        let ChannelParameters { local, remote, .. } = &mut channel.parameters;
        lie(if is_local { local } else { remote }.as_mut().unwrap());
        channel.request_commitment(false, 0, BALANCE_SAT)
    };
    for lie in &PARTY_LIES[..4] {
        fixture.assert_refused(&request_lie(true, *lie), "basepoints_file").await;
    }
    fixture
        .assert_refused(&request_lie(true, |party| party.to_self_delay = 143), "min_to_self_delay")
        .await;
    fixture
        .assert_refused(
            &request_lie(false, |party| party.to_self_delay = 2_017),
            "max_to_self_delay",
        )
        .await;
    let dust_lies: [Lie<Party>; _] =
        [|party| party.dust_limit_sat = 353, |party| party.dust_limit_sat = 10_001];
    for (is_local, lie) in dust_lies.into_iter().flat_map(|lie| [(false, lie), (true, lie)]) {
        fixture.assert_refused(&request_lie(is_local, lie), "dust_limit_sat").await;
    }
    fixture.assert_approved(&request_lie(false, |party| party.to_self_delay = 2_016)).await;

    fixture.edit_config("new_channels", "max_funding_count = 1\nnew_channels");
    fixture.reload_policy();
    fixture
        .assert_refused(&Channel::new(6).request_commitment(false, 0, 0), "max_funding_count")
        .await;
}

#[tokio::test]
async fn existing_channel_starts_from_the_balance_in_the_owners_list() {
    let (fixture, channel) = (Fixture::start(), Channel::new(4));
    fixture.assert_refused(&channel.request_commitment(false, 0, 0), "new_channels").await;
    let outpoint = channel.parameters.get_outpoint().unwrap();
    fixture.write_file("existing.txt", &format!("# Ours\r\n\r\n4\t{outpoint} {BALANCE_SAT}\r\n"));
    fixture.reload_policy();
    fixture.assert_refused(&channel.request_commitment(false, 0, 0), "daily_limit_sat").await;
    fixture
        .assert_refused(
            &channel.request_close(vec![create_output(THIEF, CAPACITY_SAT)]),
            "close_destinations",
        )
        .await;
    fixture.update_channel(&channel, 700, BALANCE_SAT - 300).await;
    assert_eq!(fixture.read_used_amount("channels"), 300);
}

#[tokio::test]
async fn mistyped_line_does_not_make_an_existing_channel_a_new_one() {
    let (fixture, mut channel) = (Fixture::start(), Channel::new(5));
    channel.parameters.funding_txid[0] = 1;
    let (outpoint, txid) =
        (channel.parameters.get_outpoint().unwrap(), hex::encode(&channel.parameters.funding_txid));
    for (entry, expected) in
        [(outpoint.to_string(), "key index 5"), (format!("{txid}:0"), "byte order")]
    {
        fixture.write_file("existing.txt", &format!("# Ours\r4 {entry} {BALANCE_SAT}\r"));
        fixture.reload_policy();
        fixture.assert_refused(&channel.request_commitment(false, 0, 0), expected).await;
    }
}

#[tokio::test]
async fn second_equal_htlc_counts_although_income_hides_it() {
    let fixture = Fixture::start();
    let channel = open_channel(&fixture).await;
    for count in 1..=3 {
        let htlcs = vec![create_htlc(0, true, 7_000); count as usize];
        let commitment = channel.create_commitment(false, count, BALANCE_SAT, htlcs);
        fixture.assert_approved(&request_commitment(&channel, commitment)).await;
        assert_eq!(fixture.read_used_amount("channels"), 7_000 * count);
    }
    // A close shows that they were never sent.
    let close = channel.request_close(vec![
        create_output(COLD_STORAGE, BALANCE_SAT),
        create_output(THIEF, CAPACITY_SAT - BALANCE_SAT),
    ]);
    fixture.assert_refused(&close, "expected our balance of 6021000 sat").await;
}

#[tokio::test]
async fn commitment_number_only_increases() {
    let mut fixture = Fixture::start();
    let channel = open_channel(&fixture).await;
    fixture.update_channel(&channel, 1, BALANCE_SAT + 1_000).await;
    fixture.restart_approver();
    for is_local in [false, true] {
        fixture
            .assert_refused(
                &channel.request_commitment(is_local, 0, BALANCE_SAT),
                "number: expected at least 1",
            )
            .await;
        let mut commitment = channel.create_commitment(is_local, 1, BALANCE_SAT + 1_000, vec![]);
        fixture.assert_approved(&request_commitment(&channel, commitment.clone())).await;
        commitment.per_commitment_point = derive_point("unrevoked");
        // The peer's anchor and `to_local` or ours depend on the point.
        fixture
            .assert_refused(&request_commitment(&channel, commitment), "per_commitment_point")
            .await;
    }
    // Each version of one number stays valid, so the lowest counts.
    for balance_sat in [BALANCE_SAT + 400, BALANCE_SAT + 900, BALANCE_SAT + 400] {
        fixture.update_channel(&channel, 1, balance_sat).await;
    }
    assert_eq!(fixture.read_used_amount("channels"), 600);
}

#[tokio::test]
async fn every_way_of_lowering_our_output_counts() {
    let fixture = Fixture::start();
    let mut channel = Channel::new(5);
    channel.parameters.is_opener = true;
    fixture.update_channel(&channel, 0, BALANCE_SAT).await;
    let excess_sat = CHANNEL_LIMIT_SAT + 1;
    let create_commitment =
        |htlcs| channel.create_commitment(false, 1, BALANCE_SAT - excess_sat, htlcs);
    let trimmed = (0..300).map(|index| create_htlc(index, true, 333)).collect();
    // The weight of outgoing HTLCs raises the fee, which we pay.
    let htlcs = (0..100).map(|index| create_htlc(index, true, 400)).collect();
    let mut expensive = channel.create_commitment(false, 1, BALANCE_SAT - 40_000, htlcs);
    expensive.feerate_per_kw = 5_000;
    for commitment in [
        create_commitment(vec![]),
        create_commitment(vec![create_htlc(0, true, excess_sat)]),
        create_commitment(trimmed),
        expensive,
    ] {
        fixture
            .assert_refused(&request_commitment(&channel, commitment), "channels.daily_limit_sat")
            .await;
    }
    let mut commitment = channel.create_commitment(false, 1, BALANCE_SAT, vec![]);
    commitment.feerate_per_kw = 5_001;
    fixture
        .assert_refused(&request_commitment(&channel, commitment), "channels.max_fee_rate")
        .await;

    // A payment counts once for both sides, and income refunds nothing.
    fixture.update_channel(&channel, 1, BALANCE_SAT - 60_000).await;
    fixture.update_channel(&channel, 2, BALANCE_SAT + 60_000).await;
    fixture.update_channel(&channel, 3, BALANCE_SAT + 20_000).await;
    assert_eq!(fixture.read_used_amount("channels"), CHANNEL_LIMIT_SAT);
    fixture
        .assert_refused(
            &channel.request_commitment(true, 4, BALANCE_SAT + 19_999),
            "0 of 100000 sat remain",
        )
        .await;
    fixture.update_channel(&channel, 4, BALANCE_SAT + 30_000).await;
}

#[tokio::test]
async fn commitment_takes_483_htlcs_each_way_and_no_more() {
    let fixture = Fixture::start();
    let channel = open_channel(&fixture).await;
    let request = channel.request_full_commitment(true, 1, BALANCE_SAT);
    fixture.assert_approved(&request).await;
    let entry = fixture.read_audit_log().pop().unwrap();
    assert_eq!((&entry["kind"], &entry["htlc_count"]), (&"local_commitment".into(), &966.into()));
    assert_eq!((&entry["outgoing_htlc_msat"], &entry["number"]), (&483_000_000.into(), &1.into()));

    let mut description = Description::decode_policy_data(&request.policy_data).unwrap().unwrap();
    let Some(DescribedTransaction::Commitment(commitment)) = &mut description.transaction else {
        panic!("expected a commitment")
    };
    commitment.htlcs[1].is_outgoing = true;
    // The longest encoding of each field.
    for htlc in &mut commitment.htlcs {
        (htlc.amount_msat, htlc.cltv_expiry) = (u64::MAX, u32::MAX);
    }
    let policy_data = description.encode_policy_data();
    assert!(policy_data.len() <= 56 << 10, "{}", policy_data.len());
    fixture
        .assert_refused(
            &ApproveRequest { policy_data: policy_data.into(), ..request },
            "at most 483 each way",
        )
        .await;
}

#[tokio::test]
async fn close_pays_the_latest_balance_to_an_allowed_script() {
    let fixture = Fixture::start();
    let channel = Channel::new(5);
    let request_close = |key, own_sat, fee_sat| {
        channel.request_close(vec![
            create_output(key, own_sat),
            create_output(THIEF, CAPACITY_SAT - own_sat - fee_sat),
        ])
    };
    fixture.assert_refused(&request_close(COLD_STORAGE, 0, 0), "a commitment of each side").await;
    fixture.update_channel(&channel, 0, BALANCE_SAT - 50_000).await;
    for is_local in [true, false] {
        let htlcs = vec![create_htlc(0, false, 50_000)];
        let pending = channel.create_commitment(is_local, 1, BALANCE_SAT - 50_000, htlcs);
        fixture.assert_approved(&request_commitment(&channel, pending)).await;
    }
    fixture
        .assert_refused(&request_close(COLD_STORAGE, BALANCE_SAT - 50_000, 0), "has HTLCs")
        .await;
    fixture.update_channel(&channel, 2, BALANCE_SAT).await;

    // The transaction has 154 vB.
    for (key, own_sat, fee_sat, expected) in [
        (THIEF, BALANCE_SAT, 500, "close_destinations"),
        (EXCHANGE, BALANCE_SAT, 500, "close_destinations"),
        (COLD_STORAGE, BALANCE_SAT - 50_000, 500, "close_destinations"),
        (COLD_STORAGE, BALANCE_SAT - 501, 500, "close_destinations"),
        (COLD_STORAGE, BALANCE_SAT - 3_081, 3_081, "max_fee_rate"),
    ] {
        fixture.assert_refused(&request_close(key, own_sat, fee_sat), expected).await;
    }
    let lie = ApproveRequest {
        message: request_close(THIEF, BALANCE_SAT, 0).message,
        ..request_close(COLD_STORAGE, BALANCE_SAT, 0)
    };
    fixture.assert_refused(&lie, "message is not the sighash").await;

    // The peer may pay any fee. Our fee bumps count once, with the highest.
    for (own_sat, fee_sat) in
        [(BALANCE_SAT, 900_000), (BALANCE_SAT - 3_080, 3_080), (BALANCE_SAT - 500, 500)]
    {
        fixture.assert_approved(&request_close(COLD_STORAGE, own_sat, fee_sat)).await;
    }
    assert_eq!(fixture.read_used_amount("channels"), 3_080);
    fixture.update_channel(&channel, 2, BALANCE_SAT).await;
    fixture.assert_refused(&channel.request_commitment(false, 3, BALANCE_SAT + 1), "closing").await;
}

#[tokio::test]
async fn close_may_omit_a_balance_below_the_dust_limit() {
    let (fixture, channel) = (Fixture::start(), Channel::new(5));
    fixture.edit_config("max_fee_rate = 20", "max_fee_rate = 0");
    fixture.reload_policy();
    fixture.update_channel(&channel, 0, 545).await;
    fixture
        .assert_approved(&channel.request_close(vec![create_output(THIEF, CAPACITY_SAT - 1_000)]))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn three_replicas_with_hedges_in_any_order_count_each_payment_once() {
    let (mut fixture, mut random) = (Fixture::start(), rand::rngs::StdRng::seed_from_u64(1));
    let (channels, mut late_requests) = (Vec::from_iter((5..25).map(Channel::new)), Vec::new());
    for number in 0..10 {
        let requests = Vec::from_iter(channels.iter().flat_map(|channel| {
            [false, true].map(|is_local| {
                channel.request_commitment(is_local, number, BALANCE_SAT - 7 * number)
            })
        }));
        let mut calls = Vec::from_iter(requests.iter().flat_map(|request| [(request, true); 5]));
        calls.extend(late_requests.iter().map(|request| (request, false)));
        calls.shuffle(&mut random);
        let results =
            futures::future::join_all(calls.iter().map(|call| fixture.decide_request(call.0)))
                .await;
        assert!(
            std::iter::zip(calls, results)
                .all(|((_, is_current), result)| !is_current || result.is_ok())
        );
        assert_eq!(fixture.read_used_amount("channels"), 20 * 7 * number);
        late_requests = requests;
        if number % 3 == 0 {
            fixture.restart_approver();
        }
    }
    let entries = fixture.read_audit_log();
    let counted = entries.iter().filter_map(|entry| entry["counted"]["channels_sat"].as_u64());
    assert_eq!(counted.sum::<u64>(), 20 * 7 * 9);
}
