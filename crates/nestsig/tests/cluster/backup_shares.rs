//! `nestsig backup` with shares, from the runbook.

use crate::deployment_guide::{Deployment, GUIDE, connect_client};
use crate::support::wait_until_signing;

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");
const RESTORE: &str = "nestsig backup restore --identity-file identity.key --dir other --file";

#[tokio::test]
async fn two_shares_restore_a_signer_and_nothing_less_does() {
    let mut deployment = Deployment::new();
    deployment.run_blocks(GUIDE, "The ceremony");
    deployment.run_blocks(RUNBOOK, "Backups with shares");
    let run_script = |script: &str| deployment.workspace.run_script("alice", script).unwrap();
    run_script(
        "umask 077; echo words > passphrase
        nestsig backup create --dir signer --file other.backup --shares 2-of-2 --share-dir other-shares
        sed 's/^share = \"01/share = \"04/' shares/share-1.toml > mistyped.toml
        sed 's/^share = \"/share = /' shares/share-1.toml > malformed.toml",
    );
    let secret = run_script("sed -n 's/^share = \"..\\(.*\\)\"/\\1/p' shares/share-1.toml");
    let create = "nestsig backup create --dir signer --file";
    let [first, second] = [1, 2].map(|index| format!("--share-file shares/share-{index}.toml"));
    for (command, expected) in [
        (format!("{RESTORE} first.backup {first}"), "expected 2 different shares, got 1"),
        (format!("{RESTORE} first.backup {first} {first}"), "expected 2 different shares, got 1"),
        (
            format!("{RESTORE} first.backup {first} --share-file other-shares/share-2.toml"),
            "expected the set",
        ),
        (
            format!("{RESTORE} first.backup {second} --share-file mistyped.toml"),
            "mistyped.toml: the checksum",
        ),
        (
            format!("{RESTORE} first.backup {second} --share-file malformed.toml"),
            "expected a share with",
        ),
        (format!("{RESTORE} other.backup {first} {second}"), "cannot decrypt with these shares"),
        (format!("{RESTORE} first.backup --backup-passphrase-file passphrase"), "cannot decrypt"),
        (format!("{RESTORE} first.backup"), "--share-file"),
        (format!("{create} new.backup --shares 2-of-3 --share-dir shares"), "cannot create shares"),
        (format!("{create} first.backup --shares 2-of-3 --share-dir other"), "first.backup exists"),
        (format!("{create} new.backup --shares 1-of-3 --share-dir other"), "2 <= K"),
        (
            format!("{create} new.backup --recipient-file shares/share-1.toml"),
            "expected the recipient.txt",
        ),
        (format!("{create} new.backup"), "--recipient-file"),
    ] {
        let output = run_script(&format!(
            "! {command} 2>&1 && [ ! -e other ] && [ ! -e new.backup ] && echo refused"
        ));
        assert!(output.contains(expected) && output.ends_with("refused\n"), "{command}: {output}");
        assert!(!output.contains(secret.trim()), "{output}");
    }

    // A share as it is typed from paper.
    run_script(&format!(
        "umask 077; sed -E '/^share/s/[0-9a-f]{{8}}/\\U& /g; s/$/\\r/' shares/share-3.toml > typed.toml
        {RESTORE} first.backup {second} --share-file typed.toml
        kill -KILL $(cat signer.pid)
        while ps -L -o stat= $(cat signer.pid) | grep -qv Z; do sleep 0.1; done
        nestsig signer --config restored/config.toml > restored.log 2>&1 &"
    ));
    let client = connect_client(&deployment.workspace, "operator/client/cluster.json").await;
    wait_until_signing(&client, "custody").await;
}
