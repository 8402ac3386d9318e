//! The rules of the topology file.

use nestsig_config::Topology;

const CUSTODY: &str = include_str!("../../../topologies/custody.toml");

fn parse_topology(groups: &str, trees: &str) -> Result<Topology, String> {
    let text = format!("signers = ['a', 'b', 'c']\n[groups]\n{groups}\n[trees]\n{trees}");
    text.parse::<Topology>().map_err(|error| error.to_string())
}

#[test]
fn errors_name_their_cause() {
    for (groups, trees, expected) in [
        ("", "t = ['a', 'x']", "tree `t`: unknown child `x`"),
        ("g = ['x']", "t = ['a', 'b']", "group `g`: unknown child `x`"),
        ("", "t = ['a', 'b']\nu = ['t', 'c']", "tree `u`: unknown child `t`"),
        ("g = []", "t = ['a', 'g']", "group `g` is empty"),
        ("", "t = ['a']", "tree `t`: expected at least 2 children, got 1"),
        ("", "t = ['a', 'a']", "tree `t`: signer `a` appears twice"),
        ("g = ['a', 'b']", "t = ['a', 'g']", "tree `t`: signer `a` appears twice"),
        ("g = ['b', 'b']\nh = ['g']", "t = ['a', 'h']", "group `g` of tree `t`: signer `b`"),
        ("g = ['g']", "t = ['a', 'b']", "cycle: g -> g"),
        ("f = ['g']\ng = ['h']\nh = ['a', 'g']", "t = ['a', 'b']", "cycle: g -> h -> g"),
        ("a = ['b']", "t = ['a', 'c']", "`a` is both a signer and a group"),
        ("'g 1' = ['a']", "t = ['a', 'b']", "invalid name \"g 1\""),
        ("", "t = ['a', 'b']\n[group]", "unknown field `group`"),
        ("", "t = ['a', b]", "invalid TOML at line 5, column 11"),
        ("", "", "trees: expected at least 1"),
    ] {
        let actual = parse_topology(groups, trees).unwrap_err();
        assert!(actual.contains(expected), "expected {expected:?} in {actual:?}");
    }
}

#[test]
fn depth_is_limited_to_8() {
    let parse_chain = |depth: usize| {
        let groups: String =
            (2..depth).map(|level| format!("g{} = ['g{level}']\n", level - 1)).collect();
        parse_topology(&format!("{groups}g{} = ['b']", depth - 1), "t = ['a', 'g1']")
    };
    parse_chain(8).unwrap();
    assert_eq!(parse_chain(9).unwrap_err(), "tree `t`: expected a depth of at most 8, got 9");
    assert!(parse_chain(50_000).unwrap_err().contains("a depth of at most 8"));
}

#[test]
fn signers_per_tree_are_limited_to_256() {
    let parse_flat_tree = |signer_count: usize| {
        let names: Vec<_> = (0..signer_count).map(|index| format!("s{index}")).collect();
        format!("signers = {names:?}\ntrees.t = {names:?}").parse::<Topology>()
    };
    parse_flat_tree(256).unwrap();
    assert!(parse_flat_tree(257).unwrap_err().to_string().contains("at most 256 signers, got 257"));
}

#[test]
fn encoding_and_order_have_no_meaning() {
    let expected: Topology = CUSTODY.parse().unwrap();
    for variant in [
        CUSTODY.replace('\n', " \r\n\r\n"),
        format!("\u{feff}{CUSTODY}"),
        CUSTODY.replace(r#""ops-1", "ops-2""#, "'ops-2', 'ops-1'"),
    ] {
        assert_eq!(variant.parse::<Topology>().unwrap(), expected);
    }
}
