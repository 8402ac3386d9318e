//! The state that `ceed05a4` wrote.

use crate::fixture::{COLD_STORAGE, Fixture, THIEF, create_output};
use crate::requests::{CAPACITY_SAT, Channel};

const BALANCE_SAT: u64 = 6_000_000;

/// Each channel started with `BALANCE_SAT`, and 24,000 sat have been counted.
///
/// | Key index | History |
/// |---|---|
/// | 4 | Listed as existing. Only the peer's commitment 700 was signed, with 1,000 sat less. |
/// | 5 | We opened it, and paid 2,000 sat in commitment 1. |
/// | 6 | The peer's commitment 1, with an outgoing HTLC of 20,000 sat, was never sent. |
/// | 7 | A close with a fee of 1,000 sat was signed. |
/// | 8, 9 | A splice from 8 to 9 was signed. |
const STATE: &[u8] = include_bytes!("../fixtures/ceed05a4/state.db");

#[tokio::test]
async fn state_of_format_1_keeps_its_usage_and_channels() {
    let mut fixture = Fixture::create_files();
    std::fs::write(fixture.get_path("state.db"), STATE).unwrap();
    assert_eq!(fixture.read_used_amount("channels"), 24_000);
    fixture.restart_approver();
    fixture.restart_approver();
    assert_eq!(fixture.read_usage()["funding_count"], 6);
    let [listed, mut opened, unsent, closing, old, mut new] = [4, 5, 6, 7, 8, 9].map(Channel::new);
    opened.parameters.is_opener = true;
    let splice = new.create_funding(vec![old.get_input()], &[]);
    let request_close = |channel: &Channel, own_sat, fee_sat| {
        let other_sat = CAPACITY_SAT - own_sat - fee_sat;
        channel.request_close(vec![
            create_output(COLD_STORAGE, own_sat),
            create_output(THIEF, other_sat),
        ])
    };

    for (request, expected) in [
        (listed.request_commitment(false, 701, 0), "daily_limit_sat"),
        (listed.request_commitment(true, 701, 0), "daily_limit_sat"),
        (request_close(&listed, BALANCE_SAT - 1_001, 0), "close_destinations"),
        (opened.request_commitment(false, 0, BALANCE_SAT), "number: expected at least 1"),
        (opened.request_commitment(false, 2, 0), "daily_limit_sat"),
        (closing.request_commitment(false, 1, BALANCE_SAT), "closing"),
    ] {
        fixture.assert_refused(&request, expected).await;
    }
    fixture.update_channel(&opened, 1, BALANCE_SAT - 2_000).await;
    fixture.update_channel(&new, 0, BALANCE_SAT).await;
    for request in [
        request_close(&listed, BALANCE_SAT - 1_000, 0),
        request_close(&unsent, BALANCE_SAT, 0),
        request_close(&closing, BALANCE_SAT - 1_000, 1_000),
        old.request_splice(&splice),
    ] {
        fixture.assert_approved(&request).await;
    }
    assert_eq!(["channels", "funding"].map(|limit| fixture.read_used_amount(limit)), [24_000, 0]);

    fixture.update_channel(&opened, 2, BALANCE_SAT - 2_300).await;
    for channel in [&old, &new] {
        fixture.update_channel(channel, 1, BALANCE_SAT - 50).await;
    }
    assert_eq!(fixture.read_used_amount("channels"), 24_350);
}
