//! The rules of role configurations, checked on the examples in `docs/configuration.md`.

use std::fs;
use std::path::Path;

use nestsig_config::{CoordinatorConfig, GroupConfig, Result, SignerConfig, WitnessConfig};

const MANUAL: &str = include_str!("../../../docs/configuration.md");

/// Returns the first TOML block below `heading`, followed by the common tables.
fn read_example(heading: &str) -> String {
    let find_block = |heading| {
        MANUAL.split_once(&format!("\n## {heading}\n"))?.1.split("```").nth(1)?.strip_prefix("toml")
    };
    [heading, "Common tables"].map(|heading| find_block(heading).expect(heading)).concat()
}

fn load_text<T>(text: &str, load_config: fn(&Path) -> Result<T>) -> Result<T> {
    let file = tempfile::NamedTempFile::new().expect("temporary file");
    fs::write(&file, text).expect("temporary file");
    load_config(file.path())
}

fn assert_errors<T>(
    heading: &str,
    load_config: fn(&Path) -> Result<T>,
    cases: &[(&str, &str, &str)],
) {
    for (original, replacement, expected) in cases {
        let text = read_example(heading).replacen(original, replacement, 1);
        let actual = load_text(&text, load_config).err().expect(expected).to_string();
        assert!(actual.contains(expected), "expected {expected:?} in {actual:?}");
    }
}

#[test]
fn examples_load_with_paths_relative_to_the_file() {
    load_text(&read_example("Witness"), WitnessConfig::load).unwrap();
    load_text(&read_example("Group"), GroupConfig::load).unwrap();
    load_text(&read_example("Coordinator"), CoordinatorConfig::load).unwrap();
    let signer = load_text(&read_example("Signer"), SignerConfig::load).unwrap();
    assert_eq!(signer.key.file, std::env::temp_dir().join("signer.key.age"));
    assert_eq!(signer.tls.ca, std::env::temp_dir().join("ca.crt"));
}

#[test]
fn line_endings_and_hex_case_have_no_meaning() {
    let example = read_example("Signer");
    let variant = format!("\u{feff}{}", example.replace('\n', "\r\n").replace("abcdef", "ABCDEF"));
    assert_eq!(
        load_text(&variant, SignerConfig::load).unwrap(),
        load_text(&example, SignerConfig::load).unwrap()
    );
}

#[test]
fn signer_errors_name_their_cause() {
    assert_errors(
        "Signer",
        SignerConfig::load,
        &[
            ("[policy]\nkind = \"allow-all\"", "", "missing field `policy`"),
            ("\"allow-all\"", "\"allow-all\"\ntrees = []", "unknown field `trees`"),
            ("\"allow-all\"", "\"rules\"\nname = 'a'", "unknown field `name`"),
            ("\"allow-all\"", "\"approver\"\nname = 'a'", "`name` and `address`"),
            ("\"allow-all\"", "\"rules\"\nfreeze = true", "unknown field `freeze`"),
            ("\"allow-all\"", "\"rules\"\nchannels = [{first = 2, last = 1}]", "got 2 and 1"),
            ("version = 1", "version = 2", "expected 1, got 2"),
            ("abcdef", "", "expected 32 bytes in hex"),
            (":7100", "", "expected host:port"),
            ("[policy]", "[nonces]\npooled = 0\n[policy]", "nonces.pooled"),
        ],
    );
}

#[test]
fn replication_errors_name_their_cause() {
    const SIBLING_WITNESS: &str =
        "[[witnesses]]\nname = 'alice-witness-2'\naddress = 'w.example.com:7100'
pin = '0000000000000000000000000000000000000000000000000000000000000002'\n[replication]";
    let block = MANUAL.split_once("### Replication").and_then(|(_, text)| text.split("```").nth(1));
    let example = read_example("Signer") + block.unwrap().strip_prefix("toml").unwrap();
    let replication = load_text(&example, SignerConfig::load).unwrap().replication.unwrap();
    let peers = Vec::from_iter(replication.iter_peers().map(|peer| peer.address.as_str()));
    assert_eq!(peers, ["alice-2.example.com:7101", "alice-3.example.com:7101"]);
    for (original, replacement, expected) in [
        ("index = 0", "index = 3", "replication.index: expected 0, 1 or 2, got 3"),
        ("index = 0", "index = 1", "expected `alice-witness-2` first"),
        ("index = 0", "", "missing field `index`"),
        ("  { address = \"alice-3", "# ", "replication.replicas: expected 3 entries, got 2"),
        ("alice-witness-3", "alice-witness-2", "`alice-witness-2` appears twice"),
        ("alice-3.example", "alice-2.example", "`alice-2.example.com:7101` appears twice"),
        ("alice-3.example.com:7101", "witness.example.com:7100", "7100` appears twice"),
        ("alice-3.example.com", "127.0.0.1", "127.0.0.1:7101 as another replica"),
        ("[replication]", SIBLING_WITNESS, "`alice-witness-2` also serves the replica at alice-2"),
    ] {
        let text = example.replacen(original, replacement, 1);
        let actual = load_text(&text, SignerConfig::load).expect_err(expected).to_string();
        assert!(actual.contains(expected), "expected {expected:?} in {actual:?}");
    }
}

#[test]
fn coordinator_errors_name_their_cause() {
    assert_errors(
        "Coordinator",
        CoordinatorConfig::load,
        &[
            ("\"alice\", \"compliance\"]", "\"alice\"]", "expected at least 2 children, got 1"),
            ("\"compliance\"]", "\"legal\"]", "tree `custody`: unknown child `legal`"),
            ("\"compliance\"]", "\"alice\"]", "appears twice"),
            ("[\"custody\"]", "[\"other\"]", "client `payments`: unknown tree `other`"),
            ("custody-0", "custody", "has `custody`, which is in [trees]"),
            ("\"sign\"", "\"everything\"", "unknown variant `everything`"),
            (
                "[trees]",
                "[trees]\ncold = ['compliance', 'alice']",
                "`trees` has `custody` but not `cold`, which has the same key",
            ),
            ("first = 0", "first = 120000", "client `payments`: channels: expected first <="),
            ("\"pay:\"", "\"pay/\"", "client `payments`: id_prefix: expected 1 to 92"),
        ],
    );
}

#[test]
fn store_settings_are_checked_without_opening_the_store() {
    let embedded = "\"embedded\"\ndirectory = \"store\"";
    let replicated =
        "'replicated'\ndirectory = 'store'\nmember_id = 0\nlisten = '127.0.0.1:1'\nmembers = []";
    let postgres = "'postgres'\nurl_file = 'url'";
    let members: Vec<_> =
        (1..=10).map(|id| format!("{{ id = {id}, address = '127.0.0.1:{id}' }}")).collect();
    let oversized = replicated.replace("[]", &format!("[{}]", members.join(",")));
    for (store, field, expected) in [
        (&*oversized, "", "number of store.members: expected at most 9, got 10"),
        (replicated, "cache_mib = 0", "store.cache_mib: expected at least 1"),
        (replicated, "election_timeout_ms = 99", "expected 100 to 3600000, got 99"),
        (replicated, "log_retention_s = 0", "store.log_retention_s: expected at least 1"),
        (postgres, "connection_count = 257", "store.connection_count: expected 2 to 256"),
    ] {
        let case = (embedded, &*format!("{store}\n{field}"), expected);
        assert_errors("Coordinator", CoordinatorConfig::load, &[case]);
    }
}

#[test]
fn witness_rejects_a_name_in_both_lists() {
    let case = ("[\"coordinator\"]", "[\"alice\"]", "coordinators: `alice` appears twice");
    assert_errors("Witness", WitnessConfig::load, &[case]);
}

#[test]
fn store_needs_four_witnesses_on_distinct_hosts() {
    let last_entry = "{ name = \"witness-4\", address = \"w4.example.com:7100\" },";
    let add_entries = |first: &str, second: &str| {
        format!("{{ name = 'a', address = '{first}' }}, {{ name = 'b', address = '{second}' }},")
    };
    let too_many: String =
        (0..14).map(|index| format!("{{ name = 'n{index}', address = 'h{index}:1' }},")).collect();
    assert_errors(
        "Coordinator",
        CoordinatorConfig::load,
        &[
            (last_entry, "", "number of store.witnesses: expected 4 to 16, got 3"),
            (last_entry, &too_many, "expected 4 to 16, got 17"),
            ("witness-4", "witness-1", "names of store.witnesses: `witness-1` appears twice"),
            ("w4.example.com:7100", "W1.example.com.:1", "`w1.example.com` appears twice"),
            (
                last_entry,
                &add_entries("192.0.2.1:1", "[::ffff:192.0.2.1]:2"),
                "`192.0.2.1` appears",
            ),
            (last_entry, &add_entries("localhost:1", "127.0.0.2:1"), "loopback address, got 2"),
            (last_entry, &add_entries("[::1]:1", "0.0.0.0:1"), "loopback address, got 2"),
            ("[store]", "[store]\nrepeated_erasures = 'ab'", "expected 8 bytes in hex"),
        ],
    );
}

#[test]
fn test_cluster_may_have_all_store_witnesses_on_loopback() {
    let mut text = read_example("Coordinator");
    for index in 1..=4 {
        text = text.replace(&format!("w{index}.example.com:7100"), &format!("127.0.0.1:{index}"));
    }
    assert!(load_text(&text, CoordinatorConfig::load).is_err());
    let text = text.replace("[node]", "[node]\ntest_cluster = true");
    let store = load_text(&text, CoordinatorConfig::load).unwrap().store;
    assert_eq!((store.get_name(), store.get_witnesses().len()), ("default", 4));
}

#[test]
fn configuration_without_store_witnesses_names_the_upgrade_step() {
    let example = read_example("Coordinator");
    let start = example.find("witnesses = [").unwrap();
    let list = &example[start..start + example[start..].find("\n]").unwrap() + 2];
    let step = "run `nestsig store upgrade --config FILE --witness NAME=ADDRESS...`";
    assert_errors(
        "Coordinator",
        CoordinatorConfig::load,
        &[
            (list, "", step),
            ("version = 1", "bookmark_file = 'bookmark'", step),
            ("[store]", "[store]\nfailover_is_fenced = false", step),
        ],
    );
}

#[test]
fn state_file_settings_cannot_name_a_key() {
    let create_case = |default_name| (default_name, "tls.key", "expected a file name that matches");
    assert_errors("Witness", WitnessConfig::load, &[create_case("config.checkpoints")]);
    assert_errors("Coordinator", CoordinatorConfig::load, &[create_case("trees.store.bookmark")]);
}
