//! Mistakes in the key ceremony are refused and change nothing.

use nestsig_ceremony::WitnessDescriptor;
use nestsig_config::WitnessConfig;
use nestsig_config::files::read_toml;

use crate::workspace::Workspace;

const INIT_SIGNER: &str = "nestsig init signer --address 127.0.0.1:7101 --witness w/descriptor.toml \
    --policy allow-all";

/// Creates the signers `a`, `b` and `c`, and the coordinator `top` with the tree `t = [a, b]`.
pub(crate) fn prepare_workspace() -> Workspace {
    let workspace = Workspace::new();
    let script = format!(
        "nestsig ca create --dir ca
        nestsig init witness --dir w --name w --address 127.0.0.1:7100 --signer a
        nestsig init coordinator --dir top --name top --grpc-listen 127.0.0.1:7103 --http-listen 127.0.0.1:7104 \
            --witness w/descriptor.toml --test-cluster
        for name in a b c; do
            {INIT_SIGNER} --dir $name --name $name --identity-file $name.identity
            nestsig ca issue --dir ca --name $name --request $name/tls.csr --output $name.crt
            nestsig certificate install --dir $name --certificate $name.crt --ca ca/ca.crt
        done
        cp -r top other
        nestsig tree create --dir top --name t --child a/descriptor.toml --child b/descriptor.toml --output t.toml > t.hex"
    );
    workspace.run_script(".", &script).unwrap();
    workspace
}

pub(crate) fn assert_refusals(workspace: &Workspace, cases: &[(&str, &str)]) {
    let hash_files =
        || workspace.run_script(".", "find . -type f -exec cksum {} + | sort").unwrap();
    let expected_files = hash_files();
    for (command, expected) in cases {
        let actual = workspace.run_script(".", &format!("! {command} 2>&1")).unwrap();
        assert!(actual.contains(expected), "{command}: expected {expected:?} in {actual:?}");
        assert_eq!(hash_files(), expected_files, "{command}");
    }
}

#[test]
fn no_command_overwrites_a_key() {
    let workspace = prepare_workspace();
    let backup = "--backup-passphrase-file passphrase --file";
    let script =
        format!("umask 077; echo words > passphrase; nestsig backup create --dir a {backup} a.age");
    workspace.run_script(".", &script).unwrap();
    assert_refusals(
        &workspace,
        &[
            ("nestsig ca create --dir ca", "ca.key: File exists"),
            (
                "nestsig bench --cluster c.json --tree t --rate 1 --duration-s 1 --history ca/ca.key",
                "ca.key: expected a new file or a history",
            ),
            (
                &format!("{INIT_SIGNER} --dir a --name a --identity-file a.identity"),
                "cannot create a",
            ),
            (
                "nestsig ca issue --dir ca --name a --request a/tls.csr --output a/tls.key",
                "File exists",
            ),
            (&format!("nestsig backup create --dir a {backup} b/signer.key.age"), "File exists"),
            (
                &format!(
                    "nestsig backup restore --dir b {backup} a.age --identity-file b.identity"
                ),
                "cannot create b",
            ),
        ],
    );
}

#[test]
fn certificate_is_bound_to_its_name_and_key() {
    let workspace = prepare_workspace();
    let script = "nestsig init witness --dir b2 --name b --address 127.0.0.1:7100 --signer a";
    workspace.run_script(".", script).unwrap();
    assert_refusals(
        &workspace,
        &[
            (
                "nestsig ca issue --dir ca --name b --request a/tls.csr --output x.crt",
                "is not for `b`",
            ),
            ("nestsig certificate install --dir a --certificate b.crt", "for `a`, got one for `b`"),
            ("nestsig certificate install --dir w --certificate b.crt", "--ca is required"),
            ("nestsig certificate install --dir w --certificate b.crt --ca ca/ca.crt", "for `w`"),
            (
                "nestsig certificate install --dir b2 --certificate b.crt --ca ca/ca.crt",
                "b2/tls.key",
            ),
        ],
    );
}

#[test]
fn enrollment_requires_membership_and_the_confirmed_key() {
    let workspace = prepare_workspace();
    let create_tree = "nestsig tree create --name t --child a/descriptor.toml --child c/descriptor.toml --output u.toml";
    let script = format!(
        "echo '# A comment.' >> a/config.toml
        nestsig enroll --dir a --invitation t.toml --tree-key $(cat t.hex)
        nestsig enroll --dir a --invitation t.toml --tree-key $(cat t.hex) --allow-counterparty
        grep 'A comment' a/config.toml
        nestsig config check a/config.toml | grep 'trees: 1'
        nestsig enroll --dir b --invitation t.toml
        {create_tree} --dir other > u.hex
        sed \"s/key_path = ./&[$(sed -n 's/^key = //p' c/descriptor.toml), '$(cat u.hex)'],/\" t.toml > disconnected.toml"
    );
    workspace.run_script(".", &script).unwrap();
    assert!(workspace.read_file("b/enrollments.jsonl").is_empty());
    assert_refusals(
        &workspace,
        &[
            (
                "nestsig enroll --dir c --invitation t.toml --tree-key $(cat t.hex)",
                "is not a child of `top`",
            ),
            (
                "nestsig enroll --dir b --invitation t.toml --tree-key $(cat u.hex)",
                "key of tree `t`: expected",
            ),
            (
                "nestsig enroll --dir a --invitation u.toml --tree-key $(cat u.hex)",
                "already enrolled with another key",
            ),
            ("nestsig enroll --dir b --invitation disconnected.toml", "invalid path"),
            (&format!("{create_tree} --dir top"), "tree `t` already exists with children a, b"),
        ],
    );
}

#[test]
fn repeated_enrollment_keeps_the_owners_settings_and_names_other_changes() {
    let script = "nestsig audit create --dir auditor > auditor.hex
        enroll=\"nestsig enroll --tree-key $(cat t.hex) --invitation\"
        $enroll t.toml --dir a --allow-counterparty --audit-key $(cat auditor.hex)
        $enroll t.toml --dir b
        cp a/enrollments.jsonl expected.jsonl
        rm other/audit.key; nestsig audit create --dir other > other.hex
        nestsig tree create --dir other --name t --child a/descriptor.toml --child b/descriptor.toml --output new.toml
        $enroll new.toml --dir a; cmp a/enrollments.jsonl expected.jsonl
        $enroll new.toml --dir b 2>&1 | grep 'warning: the invitation replaces the audit key'
        grep $(cat other.hex) b/enrollments.jsonl
        $enroll new.toml --dir a --allow-counterparty=false
        grep \"$(cat auditor.hex).*allow_counterparty.:false\" a/enrollments.jsonl
        sed -i s/:7101/:7201/ b/descriptor.toml
        nestsig tree create --dir top --name t --child a/descriptor.toml --child b/descriptor.toml --output t.toml 2>&1 \\
            | grep 'warning: .*127.0.0.1:7101'";
    prepare_workspace().run_script(".", script).unwrap();
}

#[test]
fn enrollment_changes_the_settings_of_all_trees_with_one_key() {
    let script = "enroll=\"nestsig enroll --dir a --tree-key $(cat t.hex) --invitation\"
        nestsig tree create --dir top --name u --child a/descriptor.toml --child b/descriptor.toml --output u.toml
        for tree in t u; do $enroll $tree.toml --allow-counterparty; done
        nestsig audit create --dir auditor > auditor.hex
        $enroll u.toml --allow-counterparty=false --audit-key $(cat auditor.hex)
        [ $(grep -c \"$(cat auditor.hex).*allow_counterparty.:false\" a/enrollments.jsonl) = 2 ]";
    prepare_workspace().run_script(".", script).unwrap();
}

#[test]
fn enrollment_that_cannot_take_effect_is_refused() {
    let init = "nestsig init group --address 127.0.0.1:7102 --child b/descriptor.toml";
    let script = format!(
        "{init} --dir g --name g; sed 's/\"top\"/\"a\"/' t.toml > own-name.toml
        nestsig tree create --dir top --name u --child a/descriptor.toml --child g/descriptor.toml --output u.toml"
    );
    let workspace = prepare_workspace();
    workspace.run_script(".", &script).unwrap();
    assert_refusals(
        &workspace,
        &[
            (&format!("{init} --dir h --name b"), "expected another name"),
            (
                "nestsig enroll --dir a --invitation own-name.toml --tree-key $(cat t.hex)",
                "expected another name",
            ),
            (
                "nestsig enroll --dir g --invitation u.toml --allow-counterparty=false",
                "got a group",
            ),
        ],
    );
}

#[test]
fn device_joins_a_tree_with_only_its_public_key() {
    let init = "nestsig init device --dir d --name d --address 127.0.0.1:7105 --public-key";
    let workspace = prepare_workspace();
    assert_refusals(&workspace, &[(&format!("{init} 02{}", "00".repeat(32)), "invalid key")]);
    let script = format!(
        "{init} 0279BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798
        nestsig ca issue --dir ca --name d --request d/tls.csr --output d.crt
        nestsig certificate install --dir d --certificate d.crt --ca ca/ca.crt
        nestsig tree create --dir top --name u --child a/descriptor.toml --child d/descriptor.toml --output u.toml > u.hex
        for name in a d; do nestsig enroll --dir $name --invitation u.toml --tree-key $(cat u.hex); done
        cmp a/enrollments.jsonl d/enrollments.jsonl"
    );
    workspace.run_script(".", &script).unwrap();
    assert_refusals(
        &workspace,
        &[("nestsig enroll --dir d --invitation t.toml", "is not a child")],
    );
}

#[test]
fn replica_from_a_backup_stays_frozen_and_is_in_its_descriptor() {
    let script = "umask 077; echo words > passphrase; touch a/frozen
        printf \"[audit_log]\\nfile = '$PWD/audit.jsonl'\" >> a/config.toml
        options='--backup-passphrase-file passphrase --file a.age'
        nestsig backup create --dir a $options
        nestsig backup replicate --dir a2 $options --identity-file a.identity \\
            --witness w/descriptor.toml --listen 127.0.0.1:7111 --address host-2:7111
        if cmp a/tls.key a2/tls.key; then exit 1; fi
        grep '^file = \"audit.jsonl' a2/config.toml
        test -e a2/frozen; test ! -e a2/cordoned
        grep '127.0.0.1:7101.*host-2:7111' a2/descriptor.toml
        nestsig backup restore --dir moved $options --identity-file a.identity --address host-3:7101
        grep '127.0.0.1:7101.*host-3:7101' moved/descriptor.toml
        options=\"$options --dir replaced --identity-file a.identity --address host-3:7101\"
        if nestsig backup restore $options --lost-address unknown:7101; then exit 1; fi
        nestsig backup restore $options --lost-address 127.0.0.1:7101
        grep -F '[\"host-3:7101\"]' replaced/descriptor.toml";
    prepare_workspace().run_script(".", script).unwrap();
}

#[test]
fn passphrase_protects_the_signer_key() {
    let workspace = prepare_workspace();
    let script = format!(
        "umask 077; printf 'some words\\r\\n' > passphrase
        {INIT_SIGNER} --dir d --name d --passphrase-file passphrase
        printf 'some words' > passphrase
        nestsig tree create --dir top --name u --child a/descriptor.toml --child d/descriptor.toml --output u.toml
        nestsig enroll --dir d --invitation u.toml
        echo other words > passphrase
        chmod 644 a.identity"
    );
    workspace.run_script(".", &script).unwrap();
    assert_refusals(
        &workspace,
        &[
            ("nestsig enroll --dir d --invitation u.toml", "d/signer.key.age: cannot decrypt"),
            ("nestsig config check a/config.toml", "expected mode 600, got 644"),
        ],
    );
}

#[test]
fn secret_file_given_as_toml_is_not_quoted_in_the_error() {
    let workspace = prepare_workspace();
    for path in ["top/audit.key", "a.identity"] {
        let secret = String::from_utf8(workspace.read_file(path)).unwrap();
        for command in
            ["config check", "tree export --invitation", "dev up --data-dir d --topology"]
        {
            let actual =
                workspace.run_script(".", &format!("! nestsig {command} {path} 2>&1")).unwrap();
            assert!(!actual.contains(&secret), "{actual}");
            assert!(actual.contains(&format!("{path}: invalid TOML at line 1")), "{actual}");
        }
    }
}

#[test]
fn command_that_cannot_write_its_output_changes_nothing() {
    let workspace = prepare_workspace();
    let script = "nestsig init group --dir g --name g --address 127.0.0.1:7102 --child b/descriptor.toml
        nestsig tree create --dir top --name u --child a/descriptor.toml --child g/descriptor.toml --output u.toml > u.hex";
    workspace.run_script(".", script).unwrap();
    assert_refusals(
        &workspace,
        &[
            (
                "nestsig tree create --dir top --name v --child a/descriptor.toml --child c/descriptor.toml --output t.toml",
                "t.toml: File exists",
            ),
            (
                "nestsig enroll --dir g --invitation u.toml --tree-key $(cat u.hex) --output t.toml",
                "t.toml: File exists",
            ),
            ("nestsig ca create --dir a", "a/ca.crt"),
            (
                "(nestsig enroll --dir a --invitation t.toml > /dev/full)",
                "error: cannot write to standard output",
            ),
        ],
    );
}

#[test]
fn outputs_are_written_through_links_and_pipes_and_an_audit_log_needs_a_file() {
    let script = "mkdir managed; mv a/config.toml a/tls.key managed
        ln -s ../managed/config.toml ../managed/tls.key a
        nestsig certificate revoke --dir a --certificate b.crt
        grep revoked_keys managed/config.toml
        nestsig certificate request --dir a --new-key
        nestsig ca issue --dir ca --name a --request a/tls.csr --output /dev/stdout | cat > new.crt
        nestsig certificate install --dir a --certificate new.crt
        test -L a/config.toml; test -L a/tls.key
        mkfifo pipe; cat pipe > copy.toml &
        nestsig tree create --dir top --name t --child a/descriptor.toml --child b/descriptor.toml --output pipe
        wait; cmp copy.toml t.toml
        ln -s managed/audit.jsonl link
        printf '[audit_log]\\nfile = \"../link\"\\n' >> managed/config.toml
        nestsig config check a/config.toml
        sed 's|../link|../pipe|' a/config.toml > a/pipe.toml
        sed 's|../link|/dev/stdout|' a/config.toml > a/stdout.toml";
    let workspace = prepare_workspace();
    workspace.run_script(".", script).unwrap();
    assert_refusals(
        &workspace,
        &[
            ("nestsig config check a/pipe.toml", "audit_log.file: a/../pipe: expected a regular"),
            ("nestsig config check a/stdout.toml", "audit_log.file: /dev/stdout: expected a"),
            ("nestsig signer --config a/stdout.toml", "audit_log.file: /dev/stdout: expected a"),
        ],
    );
}

#[test]
fn witness_descriptor_has_the_pin_of_a_rotated_key() {
    let script = "nestsig ca issue --dir ca --name w --request w/tls.csr --output w.crt
        nestsig certificate install --dir w --certificate w.crt --ca ca/ca.crt
        nestsig certificate request --dir w --new-key
        nestsig ca issue --dir ca --name w --request w/tls.csr --output w2.crt
        nestsig certificate install --dir w --certificate w2.crt
        nestsig config check w/config.toml";
    let workspace = prepare_workspace();
    let summary = workspace.run_script(".", script).unwrap();
    let descriptor: WitnessDescriptor = read_toml(&workspace.join("w/descriptor.toml")).unwrap();
    assert!(summary.contains(&format!("pin {}", descriptor.pin)), "{summary}");
}

#[test]
fn only_a_loopback_address_binds_loopback() {
    let workspace = Workspace::new();
    for (host, expected_ip) in [
        ("localhost", "127.0.0.1"),
        ("w.LocalHost.", "127.0.0.1"),
        ("127.0.0.2", "127.0.0.2"),
        ("[::1]", "[::1]"),
        ("localhost.invalid", "0.0.0.0"),
        ("[2001:db8::1]", "[::]"),
    ] {
        let script =
            format!("nestsig init witness --dir w --name w --signer a --address '{host}:7100'");
        workspace.run_script(host, &script).unwrap();
        let config = WitnessConfig::load(&workspace.join(host).join("w/config.toml")).unwrap();
        assert_eq!(config.listen.to_string(), format!("{expected_ip}:7100"), "{host}");
    }
}

#[test]
fn private_keys_in_a_bundle_are_not_installed() {
    let script = "cat a/tls.key a.crt > bundle.pem
        cat ca/ca.crt ca/ca.key | sed 's/$/\r/' > ca-bundle.pem
        nestsig certificate install --dir a --certificate bundle.pem --ca ca-bundle.pem
        cmp a/tls.crt a.crt
        cmp a/ca.crt ca/ca.crt
        nestsig config check a/config.toml";
    prepare_workspace().run_script(".", script).unwrap();
}

#[test]
fn layout_with_an_invalid_tuning_value_writes_nothing() {
    let workspace = Workspace::new();
    std::fs::write(workspace.join("t.toml"), "signers = ['a', 'b']\ntrees.t = ['a', 'b']").unwrap();
    let layout = "nestsig dev layout --topology t.toml --output-dir layout --hosts localhost \
        --allow-counterparty";
    for (option, max) in [
        ("--worker-threads", 1024),
        ("--max-batch-delay-us", 100_000),
        ("--reserved-nonces", 1 << 23),
    ] {
        assert_refusals(&workspace, &[(&format!("{layout} {option} {}", max + 1), option)]);
        let script = format!(
            "{layout} {option} {max}
            nestsig config check $(find layout -name config.toml)
            rm -r layout"
        );
        workspace.run_script(".", &script).unwrap();
    }
}

#[test]
fn every_network_exports_the_same_key() {
    let workspace = prepare_workspace();
    let export_key = |options: &str| {
        let script = format!("nestsig tree export --invitation t.toml --format {options}");
        workspace.run_script(".", &script).unwrap().trim().to_owned()
    };
    let refusal = export_key("xpub 2>&1 || echo refused");
    assert!(refusal.ends_with("use --channel FIRST-LAST\nrefused"), "{refusal}");
    let expected = export_key("descriptor --channel 0");
    for network in ["testnet", "signet", "regtest"] {
        assert_eq!(export_key(&format!("descriptor --channel 0 --network {network}")), expected);
    }
}

#[test]
fn config_check_warns_about_each_unmet_item_of_the_checklist() {
    let script = r#"nestsig ca issue --dir ca --name top --host h --request top/tls.csr --output top.crt
        nestsig certificate install --dir top --certificate top.crt --ca ca/ca.crt
        printf '[[clients]]\nname = "node"\ncalls = ["counterparty"]\n' >> top/config.toml
        sed -i '/^clients = /d' top/config.toml
        echo '{"coordinators": [], "client_tls": {"ca": "ca.crt", "certificate": "tls.crt", "key": "tls.key"}}' > c/cluster.json
        cp a.identity a; sed -i 's|^identity_file.*|identity_file = "a.identity"|' a/config.toml
        sed -i 's/"allow-all"/"rules"\ntrees = []/; s/127.0.0.1:7100/w1:7100/' b/config.toml
        printf '[[witnesses]]\nname = "w2"\naddress = "w2:7100"\npin = "%064d"\n' 0 >> b/config.toml
        printf '[audit_log]\nfile = "audit.jsonl"\n' >> b/config.toml
        nestsig config check a/config.toml b/config.toml top/config.toml c/cluster.json 2>&1"#;
    let output = prepare_workspace().run_script(".", script).unwrap();
    let signer = ["policy", "at least 2", "signer's host", "audit_log", "key.protection"];
    let coordinator = ["at least 3", "store.witnesses", "audit_log", "`erase`"];
    let expected =
        [&signer[..], &["signer `a`", "signer `b`"], &coordinator, &["`top`", "pin", "client"]]
            .concat();
    assert_eq!(output.lines().count(), expected.len(), "{output}");
    assert!(output.lines().zip(expected).all(|(line, text)| line.contains(text)), "{output}");
}

#[test]
fn config_check_warns_about_a_tree_without_an_approver() {
    let script = r#"printf 'signers = ["a", "b", "c"]\n[trees]\nfirst = ["a", "b"]\nsecond = ["b", "c"]\n' > topology.toml
        nestsig dev layout --topology topology.toml --output-dir layout --hosts localhost --signer-replicas 2 > /dev/null
        check_signers() {
            nestsig config check $(find layout -path '*/signer/*' -name config.toml) 2>&1 | grep 'nobody examines'
        }
        sed -i 's/"allow-all"/"rules"\ntrees = ["first", "second"]/' $(find layout -path '*/signer/b.*' -name config.toml)
        check_signers
        for replica in 0 1; do
            sed -i 's/"allow-all"/"approver"\nname = "x"\naddress = "x:1"/' $(find layout -path "*/signer/a.$replica/config.toml")
            check_signers
        done"#;
    let output = Workspace::new().run_script(".", script).unwrap();
    let expected = ["for `first`, `second`.", "for `first`, `second`.", "for `second`."];
    assert_eq!(output.lines().count(), expected.len(), "{output}");
    assert!(output.lines().zip(expected).all(|(line, text)| line.contains(text)), "{output}");
}

#[test]
fn config_check_reports_what_a_node_or_client_cannot_use() {
    let script = r#"nestsig ca issue --dir ca --name top --host h --request top/tls.csr --output top.crt
        nestsig certificate install --dir top --certificate top.crt --ca ca/ca.crt
        sed '1i tree_history_file = "missing/trees.jsonl"' top/config.toml > top/missing.toml
        sed '1i tree_history_file = "tls.key"' top/config.toml > top/key.toml
        write_file() {
            echo '{"coordinators": [], "client_tls": {"ca": "ca.crt", "certificate": "tls.crt", "key": "tls.key"},' "$2}" > c/$1.json
        }
        keys="[$(sed -n 's/^key = //p' a/descriptor.toml), \"02$(printf %064d 0)\"]"
        write_file field '"revoked_keys": []'
        write_file pin "\"trees\": {\"t\": $keys}"
        write_file name "\"trees\": {\"t\": $keys, \"t\": $keys}"
        sed -i 's/"allow-all"/"rules"\ntrees = ["typo"]/' a/config.toml
        nestsig config check a/config.toml 2>&1 | grep 'warning: policy.trees: .typo'"#;
    let workspace = prepare_workspace();
    workspace.run_script(".", script).unwrap();
    assert_refusals(
        &workspace,
        &[
            ("nestsig config check top/missing.toml", "tree_history_file: top/missing is not a"),
            ("nestsig config check top/key.toml", "tree_history_file: expected"),
            ("nestsig config check c/field.json", "unknown field `revoked_keys`"),
            ("nestsig config check c/pin.json", "pin.json: invalid_request"),
            ("nestsig config check c/name.json", "appears twice"),
        ],
    );
}
