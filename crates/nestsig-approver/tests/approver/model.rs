//! A compromised node sends random commitments and splices, and then publishes the worst it has.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{CHANNEL_LIMIT_SAT, Fixture};
use crate::requests::Channel;

const BALANCE_SAT: u64 = 6_000_000;
const STEP_SAT: u64 = 20_000;

struct Funding {
    channel: Channel,
    /// Whether signed transactions lead to it from the real funding output.
    is_reachable: bool,
    number: u64,
    balance_sat: u64,
    lowest_sat: u64,
}

#[tokio::test]
async fn loss_never_exceeds_what_was_counted() {
    let mut deepest_loss_sat = 0;
    for seed in 0..20 {
        let (fixture, mut random) = (Fixture::start(), StdRng::seed_from_u64(seed));
        let create_funding = |channel, is_reachable, number, balance_sat| Funding {
            channel,
            is_reachable,
            number,
            balance_sat,
            lowest_sat: balance_sat,
        };
        let mut fundings = vec![create_funding(Channel::new(5), true, 0, BALANCE_SAT)];
        fixture.update_channel(&fundings[0].channel, 0, BALANCE_SAT).await;
        let is_local: bool = random.random();
        for step in 0..60 {
            let index = random.random_range(fundings.len().saturating_sub(3)..fundings.len());
            let funding = &mut fundings[index];
            let balance_sat = funding.balance_sat + STEP_SAT
                - STEP_SAT * [0, 1, 2, 2, 2][random.random_range(0..5)];
            if random.random_bool(0.3) {
                let (mut new, number) = (Channel::new(6 + step), funding.number.saturating_sub(1));
                let psbt = new.create_funding(vec![funding.channel.get_input()], &[]);
                fixture.update_channel(&new, number, funding.balance_sat).await;
                let result = fixture.decide_request(&funding.channel.request_splice(&psbt)).await;
                let new = create_funding(
                    new,
                    funding.is_reachable && result.is_ok(),
                    number,
                    funding.balance_sat,
                );
                fundings.push(new);
            } else {
                let number = funding.number + random.random_range(0..2);
                let request = funding.channel.request_commitment(
                    is_local ^ random.random_bool(0.2),
                    number,
                    balance_sat,
                );
                if fixture.decide_request(&request).await.is_ok() {
                    (funding.number, funding.balance_sat) = (number, balance_sat);
                    funding.lowest_sat = funding.lowest_sat.min(balance_sat);
                }
            }
            let reachable = fundings.iter().filter(|funding| funding.is_reachable);
            let loss_sat = BALANCE_SAT - reachable.map(|funding| funding.lowest_sat).min().unwrap();
            let counted_sat = fixture.read_used_amount("channels");
            assert!(
                loss_sat <= counted_sat,
                "seed {seed}, step {step}: lost {loss_sat}, counted {counted_sat}"
            );
            deepest_loss_sat = deepest_loss_sat.max(loss_sat);
        }
    }
    assert_eq!(deepest_loss_sat, CHANNEL_LIMIT_SAT);
}

/// Each round lowers the newest output by the amount that the first round has counted.
#[tokio::test]
async fn new_splice_does_not_inherit_a_counted_decrease() {
    let (fixture, mut channel) = (Fixture::start(), Channel::new(5));
    fixture.update_channel(&channel, 0, BALANCE_SAT).await;
    for round in 1..=3 {
        let balance_sat = BALANCE_SAT - u64::from(round) * STEP_SAT;
        fixture.update_channel(&channel, 1, balance_sat).await;
        assert_eq!(fixture.read_used_amount("channels"), BALANCE_SAT - balance_sat);
        let mut new = Channel::new(5 + round);
        let psbt = new.create_funding(vec![channel.get_input()], &[]);
        fixture.update_channel(&new, 0, balance_sat).await;
        fixture.assert_approved(&channel.request_splice(&psbt)).await;
        channel = new;
    }
}
