//! Seeded properties of a failed reload, for each role: it grants nothing, and a mistake in one line
//! blocks no restriction in another.
#![allow(clippy::unwrap_used, reason = "test support")]

use std::collections::BTreeSet;
use std::fs;

use nestsig_config::{
    ChannelRange, CoordinatorConfig, GroupConfig, Name, RoleConfig, SignerConfig, ValidSettings,
    WitnessConfig,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CASE_COUNT: u64 = 1000;
const NAME_LINE: &str = "node.name = 'node'";

// `|` separates the variants of a line, and `@` stands for 31 bytes in hex.
const COMMON_LINES: &str = "tls = { ca = 'ca.crt', certificate = 'tls.crt', key = 'tls.key' }";
const WITNESS_LINES: &str = "listen = '127.0.0.1:1'
    signers = ['a', 'b'] | signers = ['a'] | signers = []
    coordinators = ['c', 'd'] | coordinators = ['c'] | # no coordinator";
const CHILD_LINES: &str = "listen = '127.0.0.1:1'
    enrollments = 'enrollments.jsonl'
    parents = ['a', 'b'] | parents = ['a'] | parents = []
    cordoned = false | cordoned = true";
const CHILDREN_LINES: &str = "[[children]]
    name = 'a'
    key = '02@0a'
    addresses = ['a:1']
    [[children]]
    name = 'b'
    key = '02@0b'
    addresses = ['b:1']
    [[children]]
    name = 'c'
    key = '02@0c'
    addresses = ['c:1']";
const SIGNER_LINES: &str = "key = { file = 'key', protection = { passphrase_file = 'words' } }
    [policy]
    kind = 'approver'
    name = 'approver'
    address = 'approver:1'
    frozen = false | frozen = true
    channels = [{ first = 0, last = 9 }] | channels = [{ first = 5, last = 20 }] | # any channel
    max_signatures_per_second = 5 | max_signatures_per_second = 15 | # any rate
    [[witnesses]]
    name = 'first'
    address = 'first:1'
    pin = '@01' | pin = '@02'
    [[witnesses]]
    name = 'second'
    address = 'second:1'
    pin = '@03' | pin = '@04'";
const COORDINATOR_LINES: &str = "grpc_listen = '127.0.0.1:1'
    http_listen = '127.0.0.1:2'
    audit_secret_key = 'audit.key'
    store = { kind = 'embedded', directory = 'store', witnesses = [{ name = 'w', address = 'w:1' }] }
    node.test_cluster = true
    [[clients]]
    name = 'first' | name = 'second'
    calls = ['sign', 'erase'] | calls = ['sign'] | calls = []
    trees = ['t'] | trees = [] | # any tree
    channels = [{ first = 0, last = 9 }] | channels = [{ first = 5, last = 20 }] | # any channel
    id_prefix = 'a' | id_prefix = 'ab' | id_prefix = 'b' | # any ID
    read_records_of = ['other'] | # only its own
    [[clients]]
    name = 'third' | name = 'fourth'
    calls = ['sign', 'erase'] | calls = ['erase']
    [trees]
    t = ['a', 'b']
    u = ['a', 'c'] | u = ['b', 'c'] | # removed";

type Permissions = BTreeSet<String>;

fn list_names<'a>(setting: &str, names: impl IntoIterator<Item = &'a Name>) -> Permissions {
    names.into_iter().map(|name| format!("{setting} {name}")).collect()
}

fn list_channels(ranges: &Option<Vec<ChannelRange>>) -> Vec<u32> {
    let is_allowed = |channel: &u32| {
        let contains = |range: &ChannelRange| (range.first..=range.last).contains(channel);
        ranges.as_ref().is_none_or(|ranges| ranges.iter().any(contains))
    };
    [0, 7, 15, 30].into_iter().filter(is_allowed).collect()
}

/// Returns `line` with a mistake, and whether that leaves the rest of the file readable as before.
fn corrupt_line(line: &str, rng: &mut ChaCha8Rng) -> (String, bool) {
    let Some((key, value)) = line.split_once(" = ") else {
        return (line[..rng.random_range(0..line.len())].into(), false);
    };
    let corruptions = [
        format!("{key}s = {value}"),
        format!("{key} = 0.5"),
        format!("{key} {value}"),
        format!("{key} = {}", &value[..rng.random_range(0..value.len())]),
        format!("{line}\n{line}"),
        format!("{line}\nunknown = 1"),
        format!("{line}\n\u{0}"),
    ];
    (corruptions.choose(rng).unwrap().clone(), line != NAME_LINE)
}

fn check_failed_reloads<C: RoleConfig>(parts: &[&str], list_permissions: fn(&C) -> Permissions) {
    let template =
        [&[NAME_LINE, COMMON_LINES], parts].concat().join("\n").replace('@', &"00".repeat(31));
    let file = tempfile::NamedTempFile::new().unwrap();
    let load_text = |text: &str| {
        fs::write(&file, text).unwrap();
        C::load_file(file.path())
    };
    let mut restriction_count = 0;
    for seed in 0..CASE_COUNT {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let [old_lines, new_lines] = [(); 2].map(|()| {
            let variants = template.lines().map(|line| Vec::from_iter(line.trim().split(" | ")));
            Vec::from_iter(variants.map(|variants| *variants.choose(&mut rng).unwrap()))
        });
        let mut config = load_text(&old_lines.join("\n")).unwrap();
        let before = list_permissions(&config);
        let intended = list_permissions(&load_text(&new_lines.join("\n")).unwrap());

        let index = rng.random_range(0..new_lines.len());
        let mut lines = Vec::from_iter(new_lines.iter().map(ToString::to_string));
        let mut keeps_restrictions = false;
        match seed % 5 {
            0 => lines.truncate(index),
            1 => lines[0] = "node.name = 'another'".into(),
            2 if lines[index].contains("= [") => {
                lines[index] = lines[index].replace("= [", "= [0.5, ");
                // The entry of a tree is the whole list, and an invalid one keeps its tree.
                keeps_restrictions = !lines[index].starts_with("u = ");
            }
            _ => {
                (lines[index], keeps_restrictions) = corrupt_line(new_lines[index], &mut rng);
                keeps_restrictions &= old_lines[index] == new_lines[index];
            }
        }
        let text = lines.join("\n");
        fs::write(&file, &text).unwrap();
        config.restrict_access(&mut ValidSettings::read(file.path(), &"node".parse().unwrap()));

        let after = list_permissions(&config);
        assert!(after.is_subset(&before), "seed {seed} grants {:?}:\n{text}", &after - &before);
        assert!(seed % 5 != 1 || after == before, "seed {seed} applies another node's file");
        if keeps_restrictions {
            let excess = &after - &intended;
            assert!(excess.is_empty(), "seed {seed} keeps {excess:?}:\n{text}");
            restriction_count += u64::from(after != before);
        }
    }
    assert!(
        restriction_count > CASE_COUNT / 20,
        "only {restriction_count} cases restrict anything"
    );
}

#[test]
fn failed_reload_only_restricts_a_witness() {
    check_failed_reloads(&[WITNESS_LINES], |config: &WitnessConfig| {
        &list_names("signer", &config.signers) | &list_names("coordinator", &config.coordinators)
    });
}

#[test]
fn failed_reload_only_restricts_a_group() {
    check_failed_reloads(&[CHILD_LINES, CHILDREN_LINES], |config: &GroupConfig| {
        let mut permissions = list_names("parent", &config.parents);
        permissions.extend((!config.cordoned).then(|| "reserve".into()));
        permissions
    });
}

#[test]
fn failed_reload_only_restricts_a_signer() {
    check_failed_reloads(&[CHILD_LINES, SIGNER_LINES], |config: &SignerConfig| {
        let (policy, mut permissions) = (&config.policy, list_names("parent", &config.parents));
        permissions.extend((!config.cordoned).then(|| "reserve".into()));
        permissions.extend((!policy.frozen).then(|| "sign".into()));
        permissions.extend(policy.get_approver_timeout().is_none().then(|| "unapproved".into()));
        permissions.extend(config.witnesses.iter().map(|witness| format!("pin {}", witness.pin)));
        permissions
            .extend(list_channels(&policy.channels).iter().map(|id| format!("channel {id}")));
        let max_rate = policy.max_signatures_per_second.map_or(20, |rate| rate.get());
        permissions.extend((1..=max_rate).map(|rate| format!("rate {rate}")));
        permissions
    });
}

#[test]
fn failed_reload_only_restricts_a_coordinator() {
    check_failed_reloads(&[COORDINATOR_LINES, CHILDREN_LINES], |config: &CoordinatorConfig| {
        let mut permissions: Permissions =
            config.trees.values().map(|children| format!("tree of {children:?}")).collect();
        for client in &config.clients {
            let prefix = client.id_prefix.as_deref().unwrap_or_default();
            let mut grants = list_names("records of", &client.read_records_of);
            grants.extend(
                client.trees.as_ref().map_or(["t", "u"].map(Into::into).into(), |trees| {
                    Vec::from_iter(trees.iter().map(ToString::to_string))
                }),
            );
            grants.extend(list_channels(&client.channels).iter().map(|id| format!("channel {id}")));
            for id in ["a", "ab", "b", "c"].into_iter().filter(|id| id.starts_with(prefix)) {
                grants.extend(client.calls.iter().map(|call| format!("{call:?} {id}")));
            }
            permissions.extend(grants.iter().map(|grant| format!("{}: {grant}", client.name)));
        }
        permissions
    });
}

#[test]
fn failed_reload_that_swaps_two_trees_leaves_a_client_only_a_key_that_both_files_grant() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let write_config = |client_trees: &str, tree_lines: &str| {
        let header = COORDINATOR_LINES.split("[[clients]]").next().unwrap();
        let client =
            format!("[[clients]]\nname = 'first'\ncalls = ['sign']\ntrees = {client_trees}");
        let parts =
            [NAME_LINE, COMMON_LINES, header, &client, "[trees]", tree_lines, CHILDREN_LINES];
        fs::write(&file, parts.join("\n").replace('@', &"00".repeat(31))).unwrap();
    };
    for (client_trees, expected_count) in [("['t']", 0), ("['t', 'u']", 1)] {
        write_config("['t']", "t = ['a', 'b']\nu = ['a', 'c']");
        let mut config = CoordinatorConfig::load(file.path()).unwrap();
        write_config(client_trees, "t = ['a', 'c']\nu = ['a', 'b']");
        config.restrict_access(&mut ValidSettings::read(file.path(), &"node".parse().unwrap()));
        assert_eq!(config.clients[0].trees.as_ref().map(Vec::len), Some(expected_count));
        assert_eq!(config.trees.len(), 2);
    }
}
