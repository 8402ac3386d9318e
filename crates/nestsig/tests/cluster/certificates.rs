//! The certificate commands agree with the node and its peers.

use std::os::unix::fs::MetadataExt;

use nestsig_client::ClusterFile;
use nestsig_config::{HexBytes, SignerConfig};

use crate::ceremony::{assert_refusals, prepare_workspace};

const OPENSSL_EXTENSIONS: &str = include_str!("../../../../deploy/openssl-extensions.cnf");

/// Returns a command that issues `OUTPUT.crt` to the signer `a` with OpenSSL.
fn build_issue_command(output: &str, extension: &str, options: &str) -> String {
    format!(
        "printf 'subjectAltName=DNS:a.nestsig.internal\n{extension}\n' > extensions
        openssl x509 -req -in a/tls.csr -extfile extensions -days 365 -out {output}.crt \
            -CA ca/ca.crt -CAkey ca/ca.key {options}\n"
    )
}

#[test]
fn guides_openssl_command_ignores_the_requested_identity_and_extensions() {
    let commands = OPENSSL_EXTENSIONS.split("\n#\n").find(|text| text.contains("openssl x509"));
    let commands = format!("\n{}", commands.unwrap()).replace("\n#", "\n");
    let script = format!(
        "cp ca/* .
        openssl req -new -key a/tls.key -out tls.csr -subj /CN=top \
            -addext subjectAltName=DNS:top.nestsig.internal -addext basicConstraints=CA:TRUE
        {commands}
        openssl x509 -in tls.crt -noout -subject -ext subjectAltName,basicConstraints
        mkdir approver; cp a/tls.key approver/
        nestsig certificate install --dir approver --certificate tls.crt --ca ca.crt"
    );
    let workspace = prepare_workspace();
    std::fs::write(workspace.join("openssl-extensions.cnf"), OPENSSL_EXTENSIONS).unwrap();
    let text = workspace.run_script(".", &script).unwrap();
    assert!(
        text.contains("CA:FALSE") && text.contains("DNS:alice.") && !text.contains("top"),
        "{text}"
    );
}

#[test]
fn certificates_that_peers_reject_are_refused() {
    let workspace = prepare_workspace();
    let script = [
        "openssl req -new -key b/tls.key -subj /CN=issuer -days 365 -CA ca/ca.crt -CAkey ca/ca.key -out issuer.crt\n".into(),
        build_issue_command("server", "extendedKeyUsage=serverAuth", ""),
        build_issue_command("authority", "basicConstraints=CA:TRUE", ""),
        build_issue_command("sha1", "", "-sha1"),
        build_issue_command("leaf", "", "-CA issuer.crt -CAkey b/tls.key"),
        "cp -a a manual; cp server.crt manual/tls.crt".into(),
    ];
    workspace.run_script(".", &script.concat()).unwrap();
    let install = "nestsig certificate install --dir a --certificate";
    assert_refusals(
        &workspace,
        &[
            (&format!("{install} server.crt"), "lacks serverAuth or clientAuth"),
            ("nestsig config check manual/config.toml", "lacks serverAuth or clientAuth"),
            (&format!("{install} authority.crt"), "got CA:TRUE"),
            (&format!("{install} sha1.crt"), "expected the issuer to sign with"),
            (&format!("{install} leaf.crt"), "intermediate certificate is missing"),
            ("nestsig certificate revoke --dir a --certificate a.crt", "new key first"),
            ("nestsig certificate request --dir a --host b.nestsig.internal", "--host"),
        ],
    );
    let script = format!(
        "{install} leaf.crt --peer-ca issuer.crt
        nestsig config check a/config.toml 2>&1 | grep 'warning: .*unknown issuer'
        nestsig init approver --dir p --name a; cp a/tls.key p
        nestsig certificate install --dir p --certificate server.crt --ca ca/ca.crt
        for name in b c; do nestsig certificate revoke --dir p --certificate $name.crt; done > pins
        cmp pins p/revoked-keys.txt
        cat leaf.crt issuer.crt > chain.crt; {install} chain.crt"
    );
    workspace.run_script(".", &script).unwrap();
}

#[test]
fn every_key_format_is_renewed_at_the_configured_paths() {
    let script = r#"mkdir secrets; rm a/tls.key a/tls.crt; umask 077
        sed -i 's|"tls\.|"../secrets/node.|' a/config.toml
        for options in 'ecparam -genkey -name prime256v1' 'ecparam -genkey -name secp384r1' \
            'genrsa -traditional 2048' 'genpkey -algorithm ed25519'; do
            { printf '\357\273\277'; openssl $options; } > secrets/node.key
            nestsig certificate request --dir a
            openssl req -in a/tls.csr -noout -subject | grep 'a.nestsig.internal$'
            rm a.crt; nestsig ca issue --dir ca --name a --request a/tls.csr --output a.crt
            nestsig certificate install --dir a --certificate a.crt
            cmp a.crt secrets/node.crt
            nestsig config check a/config.toml
        done
        cat a.crt >> secrets/node.key; sed -i s/node.crt/node.key/ a/config.toml"#;
    let workspace = prepare_workspace();
    workspace.run_script(".", script).unwrap();
    let install = "nestsig certificate install --dir a --certificate a.crt";
    assert_refusals(&workspace, &[(install, "also contains a private key")]);
}

#[test]
fn rotation_keeps_hosts_owner_and_mode_and_warns_about_expiry() {
    let script = "nestsig ca issue --dir ca --name top --request top/tls.csr --output 1.crt --host h --host ::1
        nestsig certificate install --dir top --certificate 1.crt --ca ca/ca.crt
        chmod 640 top/tls.key; [ $(id -u) != 0 ] || chown -R 54321:54321 top
        nestsig config check top/config.toml 2>&1
        nestsig certificate request --dir top --new-key
        openssl req -in top/tls.csr -noout -text | grep -q 'DNS:h, IP Address:0:0:0:0:0:0:0:1'
        nestsig ca issue --dir ca --name top --request top/tls.csr --output 2.crt --host h --validity-days 20
        if nestsig certificate install --dir top --certificate 2.crt 2> error; then exit 1; fi
        grep -q 'issued with `--host ::1`' error
        nestsig certificate request --dir top --host h
        nestsig certificate install --dir top --certificate 2.crt 2>&1
        nestsig config check top/config.toml 2>&1";
    let workspace = prepare_workspace();
    let output = workspace.run_script(".", script).unwrap();
    let warnings = Vec::from_iter(
        output.lines().filter(|line| line.starts_with("warning: ") && !line.contains("checklist")),
    );
    let expected =
        ["2.crt: a certificate expires", "lacks the host ::1", "tls.crt: a certificate expires"];
    assert_eq!(warnings.len(), expected.len(), "{output}");
    assert!(warnings.iter().zip(expected).all(|(line, text)| line.contains(text)), "{output}");
    let [directory, key] =
        ["top", "top/tls.key"].map(|path| workspace.join(path).metadata().unwrap());
    assert_eq!((key.uid(), key.mode() & 0o777), (directory.uid(), 0o640));
}

#[test]
fn longest_name_gets_a_certificate_without_a_common_name() {
    let name = "N".repeat(64);
    let script = format!(
        "nestsig init witness --dir long --name {name} --address 127.0.0.1:7100 --signer a > /dev/null
        nestsig ca issue --dir ca --name {name} --request long/tls.csr --output long.crt
        nestsig certificate install --dir long --certificate long.crt --ca ca/ca.crt
        openssl verify -x509_strict -CAfile ca/ca.crt long.crt > /dev/null
        openssl req -in long/tls.csr -noout -subject"
    );
    assert_eq!(prepare_workspace().run_script(".", &script).unwrap().trim(), "subject=");
}

#[test]
fn rotation_neither_reuses_a_pending_key_nor_keeps_the_previous_one() {
    let workspace = prepare_workspace();
    let request = "nestsig certificate request --dir a --new-key";
    let script = format!(
        "{request}; nestsig ca issue --dir ca --name a --request a/tls.csr --output new.crt
        cp -a a unwritable; ln -sf missing/ca.crt unwritable/ca.crt"
    );
    workspace.run_script(".", &script).unwrap();
    let install = "nestsig certificate install --certificate new.crt --ca ca/ca.crt --dir";
    assert_refusals(
        &workspace,
        &[
            (request, "tls.next.key is pending"),
            (&format!("{install} unwritable"), "missing/ca.crt"),
        ],
    );
    let output = workspace.run_script(".", &format!("{install} a; ls a/*.key")).unwrap();
    let old_pin = hex::encode(nestsig_tls::read_identity(&workspace.join("a.crt")).unwrap().pin);
    let (notice, key_files) = output.split_once('\n').unwrap();
    assert!(notice.contains(&old_pin), "{output}");
    assert_eq!(key_files, "a/tls.key\n");
}

#[test]
fn revocation_reaches_every_configuration_and_covers_every_node_of_a_bundle() {
    let script = "mv a/config.toml a/first.toml; cp a/first.toml a/second.toml
        cat b.crt ca/ca.crt c.crt > bundle.pem
        nestsig certificate revoke --dir a --certificate bundle.pem
        mv b/config.toml elsewhere.toml; echo '[' > c/second.toml
        ! nestsig certificate revoke --dir c --certificate a.crt";
    let workspace = prepare_workspace();
    workspace.run_script(".", script).unwrap();
    let read_pin = |path| HexBytes(nestsig_tls::read_identity(&workspace.join(path)).unwrap().pin);
    for path in ["a/first.toml", "a/second.toml"] {
        let config = SignerConfig::load(&workspace.join(path)).unwrap();
        assert_eq!(config.tls.revoked_keys, ["b.crt", "c.crt"].map(read_pin));
    }
    let config = SignerConfig::load(&workspace.join("c/config.toml")).unwrap();
    assert_eq!(config.tls.revoked_keys, [read_pin("a.crt")]);
    assert_refusals(
        &workspace,
        &[
            ("nestsig certificate revoke --dir b --certificate a.crt", "expected a node's"),
            ("nestsig certificate revoke --dir c --certificate a.crt", "second.toml: invalid"),
            ("nestsig enroll --dir a --invitation t.toml --tree-key $(cat t.hex)", "a/config.toml"),
        ],
    );
}

#[test]
fn concurrent_pins_and_revocations_through_a_link_all_last() {
    let script =
        "nestsig init client --dir client --name client --grpc-address h:1 --http-address h:2
        mkdir managed; mv client/cluster.json managed; ln -s ../managed/cluster.json client
        for index in $(seq 16); do
            sed \"s/^tree = .*/tree = 't$index'/\" t.toml > $index.toml
            nestsig pin --cluster managed/cluster.json --invitation $index.toml &
            nestsig certificate revoke --dir client --pin $(printf %064d $index) &
        done
        wait";
    let workspace = prepare_workspace();
    workspace.run_script(".", script).unwrap();
    let cluster = ClusterFile::load(workspace.join("client/cluster.json")).unwrap();
    assert_eq!(cluster.client_tls.revoked_keys.len(), 16);
    let pins = cluster.trees.unwrap();
    assert!((1..=16).all(|index| pins.get_top_node(&format!("t{index}")).is_ok()), "{pins:?}");
}
