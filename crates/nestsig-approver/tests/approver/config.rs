//! Invalid files, and a state that is missing, foreign or in use.

use std::fs;

use bitcoin::bip32::Xpriv;
use nestsig_approver::{Approver, create_state};

use crate::fixture::Fixture;
use crate::requests::{create_party, create_tree, format_basepoints};

fn assert_start_fails(fixture: &Fixture, expected: &str) -> String {
    let result = fixture.load_config().and_then(|config| Approver::open(&config));
    let error = format!("{:#}", result.err().expect(expected));
    assert!(error.contains(expected), "expected {expected:?}, got {error:?}");
    error
}

#[test]
fn invalid_field_is_named() {
    let xpub = create_tree("main").to_xpub();
    let xpriv = Xpriv::new_master(bitcoin::Network::Bitcoin, &[1; 32]).unwrap().to_string();
    for entry in [
        "tb1qw508d6qejxtdg4y5r3zarvary0c5xw7kxpjzsx",
        "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t5",
        "*",
        &format!("tr({xpub}/*h)"),
        &format!("tr({xpub}/<0;1h>/*)"),
        &format!("tr({xpub}/*)#00000000"),
        &format!("tr({xpriv}/*)"),
        &xpriv,
        &format!("tr(musig({xpub}/0,{xpub}/1))#00000000"),
        &format!("tr(musig({xpub}/0,{xpub}/1)/0/*)"),
        &format!("tr(musig({xpub}/<0;1>,{xpub}/<2;3;4>))"),
        &format!("tr(musig({xpub}/0,{xpriv}/1))"),
    ] {
        let fixture = Fixture::create_files();
        fixture.edit_config(
            "allowed_destinations = [",
            &format!("allowed_destinations = ['{entry}', "),
        );
        assert!(!assert_start_fails(&fixture, "wallet.allowed_destinations[0]").contains(&xpriv));
    }
    for (old, new, expected) in [
        ("max_fee_rate = 10", "max_feerate = 10", "unknown field `max_feerate`"),
        ("new_channels", "# ", "missing field `new_channels`"),
        ("new_channels", "min_to_self_delay = 3000\nnew_channels", "min_to_self_delay <="),
        ("derivation_count = 10", "derivation_count = 1_000_001", "derivation_count: expected"),
        ("first = 900", "first = 901", "joint_channels"),
        ("['a']", "[]", "signers"),
    ] {
        let fixture = Fixture::create_files();
        fixture.edit_config(old, new);
        assert_start_fails(&fixture, expected);
    }
}

#[test]
fn invalid_line_is_named() {
    let (line, outpoint) =
        (format_basepoints(&create_party("node")), format!("{}:0", "07".repeat(32)));
    for (name, text, expected) in [
        (
            "basepoints.txt",
            format!("\u{feff}{}\r\n\r\n{}", line.to_uppercase(), &line[67..]),
            "line 3: expected 4 basepoints, got 3",
        ),
        ("basepoints.txt", line[2..].into(), "line 1: expected 33 bytes"),
        ("existing.txt", format!("1 {outpoint} -5"), "line 1: OUR_BALANCE_SAT"),
        ("existing.txt", format!("5 {outpoint} 5"), "remove it from channels.new_channels"),
        ("existing.txt", format!("1 {outpoint} 5\n1 {outpoint} 6"), "appears twice"),
    ] {
        let fixture = Fixture::create_files();
        fixture.write_file(name, &text);
        assert_start_fails(&fixture, expected);
    }
}

#[tokio::test]
async fn copy_of_an_open_state_is_refused_without_its_log() {
    let (original, mut copy) = (Fixture::start(), Fixture::create_files());
    let copy_file = |name| fs::copy(original.get_path(name), copy.get_path(name)).unwrap();
    original.update_channel(&crate::requests::Channel::new(5), 0, 1_000_000).await;
    copy_file("state.db");
    assert_start_fails(&copy, "state.db-wal");
    // A reader leaves an empty log.
    copy.read_usage();
    assert_start_fails(&copy, "state.db-wal");
    copy_file("state.db-wal");
    assert_start_fails(&copy, "state.db-watermark");
    copy_file("state.db-watermark");
    copy.restart_approver();
    assert_eq!(copy.read_usage()["funding_count"], 1);
}

#[test]
fn state_is_never_created_replaced_or_shared_implicitly() {
    let mut fixture = Fixture::start();
    let (path, link) = (fixture.get_path("state.db"), fixture.get_path("link.db"));
    create_state(&path).unwrap_err();
    std::os::unix::fs::symlink(&path, &link).unwrap();
    fixture.edit_config("listen", "state_file = 'link.db'\nlisten");
    assert_start_fails(&fixture, "it is in use");

    fixture.approver = None;
    fs::remove_file(&link).unwrap();
    assert_start_fails(&fixture, "needs `nestsig-approver init`");
    fs::hard_link(&path, &link).unwrap();
    assert_start_fails(&fixture, "2 hard links");
    fs::remove_file(&link).unwrap();
    fixture.write_file("link.db", "");
    assert_start_fails(&fixture, "not an approver's state");
}
