//! The runbook's commands, from each state that an interruption can leave, and with wrong input.

use crate::deployment_guide::{Deployment, GUIDE};

const MOVE: &str = "nestsig store move --config coordinator/config.toml --to";
const REVERT: &str = "nestsig store revert --config coordinator/config.toml --accept-data-loss \
    --input backup/coordinator.backup --identity-file backup.key";
const SAVE: &str = "nestsig backup save --output-dir backup --identity-file backup.key";
const SIGN: &str = "nestsig sign --cluster client/cluster.json --tree custody --timeout-ms 20000 \
    --session-id payment --message";

/// Returns a deployment whose stopped coordinator has recorded the session `payment`.
fn create_deployment() -> Deployment {
    let mut deployment = Deployment::new();
    deployment.run_blocks(GUIDE, "The ceremony");
    run_as_operator(&deployment, &format!("{SIGN} 01; nestsig process stop coordinator"));
    deployment
}

fn run_as_operator(deployment: &Deployment, script: &str) -> String {
    deployment.workspace.run_script("operator", script).unwrap()
}

fn assert_failure(deployment: &Deployment, owner: &str, command: &str, expected: &str) {
    let script = format!("{command} 2>&1 || echo failed");
    let output = deployment.workspace.run_script(owner, &script).unwrap();
    assert!(output.contains(expected) && output.ends_with("failed\n"), "{expected}: {output}");
}

fn assert_record_in_store(deployment: &Deployment) {
    let records = run_as_operator(deployment, "nestsig store export --directory coordinator/store");
    assert!(records.contains(r#""id":"payment""#), "{records}");
}

/// Removes the files that mark a key as used, and hold no secret, from an archive's `listing`.
fn remove_key_markers(listing: &str) -> String {
    let markers = ["coordinator/backup.key.used", "coordinator/other.key.used"];
    Vec::from_iter(listing.lines().filter(|line| !markers.contains(line))).join("\n")
}

#[test]
fn move_continues_from_each_step_and_deletes_no_only_copy() {
    let deployment = create_deployment();
    let copy = "cp -a original volume/store
        printf %s \"$(pwd -P)/coordinator/store\" > volume/store/NESTSIG_MOVED_FROM";
    let states = [
        "cp -a original coordinator/store; mkdir volume/store.incomplete".into(),
        format!("{copy}; cp -a original coordinator/store"),
        format!("{copy}; cp -a original coordinator/store.moved"),
        format!("{copy}; mkdir coordinator/store.moved"),
        format!("{copy}; mkdir coordinator/store.moved; ln -s ../volume/store coordinator/store"),
        format!("{copy}; ln -s ../volume/store coordinator/store"),
    ];
    run_as_operator(&deployment, "mv coordinator/store original");
    for state in states {
        let script = format!(
            "rm -rf volume coordinator/store; mkdir volume\n{state}\n{MOVE} volume
            [ -L coordinator/store ]; [ ! -e volume/store/NESTSIG_MOVED_FROM ]; ls -d coordinator/store*"
        );
        assert!(
            run_as_operator(&deployment, &script).ends_with(".\ncoordinator/store\n"),
            "{state}"
        );
        assert_record_in_store(&deployment);
    }

    // An earlier copy that differs, and a directory that is no copy, stay as they are.
    let script = format!(
        "rm -r volume/store coordinator/store; {copy}; echo 1 > volume/store/IDENTITY
        cp -a original coordinator/store; cp -a original volume/store.2; {MOVE} volume; {MOVE} volume
        cat volume/store/IDENTITY; diff -r original volume/store.2; basename $(readlink coordinator/store)
        rm -r volume/store volume/store.2; mv volume/store.3 volume/store
        ln -sfn ../volume/store coordinator/store"
    );
    assert!(run_as_operator(&deployment, &script).ends_with("\n1\nstore.3\n"));

    // A second move leaves no records on the first volume.
    run_as_operator(&deployment, &format!("{MOVE} second-volume; rmdir volume/store"));
    assert_failure(&deployment, "operator", &format!("{MOVE} coordinator/store"), "to be apart");

    run_as_operator(
        &deployment,
        "mv coordinator/store coordinator/store.moved; cp -a original volume/store",
    );
    assert_failure(&deployment, "operator", &format!("{MOVE} volume"), "is no copy of");
    run_as_operator(&deployment, "mv coordinator/store.moved coordinator/store");
    assert_record_in_store(&deployment);
    run_as_operator(&deployment, &format!("nestsig process start coordinator; {SIGN} 01"));
    assert_failure(&deployment, "operator", &format!("{MOVE} volume"), "in use");
}

#[test]
fn revert_continues_from_each_step() {
    let deployment = create_deployment();
    run_as_operator(&deployment, &format!("{SAVE} coordinator; mv coordinator/store original"));
    let restore = "nestsig store restore --input backup/coordinator.backup --identity-file backup.key \
        --directory";
    let recovered = format!("{REVERT}; mv coordinator/store coordinator/store.restored");
    // Release ceed05a4 left this marker from the end of its restore until the end of its recovery.
    let marker = "touch coordinator/store.unrecovered";
    let installed = format!("mkdir coordinator/store.lost; {restore} coordinator/store; {marker}");
    let states = [
        String::new(),
        installed.clone(),
        format!("mkdir coordinator/store; {restore} coordinator/store.restored; {marker}"),
        format!("mkdir coordinator/store.lost; {restore} coordinator/store.restored; {marker}"),
        "mkdir coordinator/store coordinator/store.restored; touch coordinator/store.restored/x"
            .into(),
        format!("mkdir coordinator/store; {restore} coordinator/store.restored"),
        format!("mkdir coordinator/store.lost; {restore} coordinator/store.restored"),
        format!("{recovered}; mv coordinator/store.lost coordinator/store"),
        recovered,
    ];
    for state in states {
        run_as_operator(&deployment, &format!("rm -rf coordinator/store*\n{state}"));
        if state == installed {
            // Nothing shows which copy this is, so the operator must follow the error's advice.
            assert_failure(&deployment, "operator", REVERT, "for a new loss, move that elsewhere");
            assert_record_in_store(&deployment);
            run_as_operator(&deployment, "rmdir coordinator/store.lost");
        }
        let script = format!("{REVERT}; ls -d coordinator/store*");
        let output = run_as_operator(&deployment, &script);
        let marker_line =
            if state.ends_with(marker) { "coordinator/store.unrecovered\n" } else { "" };
        let expected = format!(".\ncoordinator/store\ncoordinator/store.lost\n{marker_line}");
        assert!(output.contains("Start the coordinators"), "{state}: {output}");
        assert!(!output.contains("Closed"), "{state}: {output}");
        assert!(output.ends_with(&expected), "{output}");
        assert_record_in_store(&deployment);
    }
    assert!(
        run_as_operator(&deployment, &format!("{REVERT} 2>&1")).contains("nothing has changed")
    );

    let command = format!("{REVERT} --id-prefix new-");
    assert_failure(&deployment, "operator", &command, "not the result of this --input");

    let sign = SIGN.replace("payment", "later");
    let script = format!(
        "cp -a coordinator/store older; nestsig process start coordinator; {sign} 01
        nestsig process stop coordinator; mv coordinator/store current; mv older coordinator/store"
    );
    run_as_operator(&deployment, &script);
    assert_failure(&deployment, "operator", REVERT, "lacks the commits");
    run_as_operator(&deployment, "rm -r coordinator/store");
    assert_failure(&deployment, "operator", REVERT, "for a new loss");
    let script = "mv current coordinator/store; rmdir coordinator/store.lost";
    run_as_operator(&deployment, script);
    let command = REVERT.replace("backup/coordinator.backup", "backup/coordinator.tar");
    assert_failure(&deployment, "operator", &command, "coordinator.tar");
    assert_record_in_store(&deployment);
}

#[test]
fn save_keeps_earlier_backups_and_omits_what_must_not_be_restored() {
    let deployment = create_deployment();
    let script = "mkdir state coordinator/store.lost; mv coordinator/trees.store.bookmark state/
        sed -i '1i tree_history_file = \"../state/trees.store.bookmark\"' coordinator/config.toml
        nestsig backup save --output-dir backup coordinator
        touch backup/coordinator.tar.incomplete
        nestsig backup save --output-dir backup coordinator/ > /dev/null
        [ -s coordinator/backup.key ]; nestsig store verify --input backup/coordinator.backup.~1~
        stat -c '%a %n' backup/*; tar -tf backup/coordinator.tar";
    let output = run_as_operator(&deployment, script);
    for expected in [
        "600 backup/coordinator.tar.~1~\n",
        "\ncoordinator/audit.key\n",
        "\ncoordinator.external/trees.store.bookmark\n",
    ] {
        assert!(output.contains(expected), "{expected}: {output}");
    }
    let output = remove_key_markers(&output);
    for omitted in ["coordinator/store", "backup.key", "incomplete"] {
        assert!(!output.contains(omitted), "{omitted}: {output}");
    }
    // The default key still opens the earlier backups.
    for options in ["--identity-file coordinator/other.key", "--unencrypted"] {
        let script = format!(
            "nestsig backup save --output-dir other {options} coordinator; tar -tf other/coordinator.tar
            rm -f coordinator/other.key"
        );
        let output = remove_key_markers(&run_as_operator(&deployment, &script));
        assert!(!output.contains("backup.key") && !output.contains("other.key"), "{output}");
    }
    // Neither another path nor another output directory leads to a second key.
    let command = format!("{SAVE} coordinator");
    assert_failure(&deployment, "operator", &command, "the secret of the earlier");
    let command =
        "nestsig backup save --output-dir new --identity-file coordinator/other.key coordinator";
    assert_failure(&deployment, "operator", command, "an earlier backup has used it");
    run_as_operator(&deployment, "[ ! -e backup.key ]; [ ! -e coordinator/other.key ]");
    let script =
        format!("[ -s witness/config.checkpoints ]; {SAVE} witness; tar -tf backup/witness.tar");
    let output = deployment.workspace.run_script("store-witness-1", &script).unwrap();
    assert!(output.contains("config.signers") && !output.contains("checkpoints"), "{output}");

    assert_failure(
        &deployment,
        "operator",
        &format!("{SAVE} missing client"),
        "Wrote backup/client.tar",
    );
    assert_failure(&deployment, "operator", &format!("{SAVE} client ./client"), "two directories");
    let command = "nestsig backup save --output-dir client/backup client";
    assert_failure(&deployment, "operator", command, "outside this directory");
    assert_failure(&deployment, "alice", &format!("{SAVE} signer"), "--backup-passphrase-file");
    for (owner, name) in [("alice", "signer"), ("store-witness-1", "witness")] {
        let script = format!("mv {name}/config.toml {name}/other.toml; {SAVE} {name}");
        assert_failure(&deployment, owner, &script, "belongs to a node");
    }
}

#[test]
fn save_archives_a_postgres_coordinator_without_its_database() {
    let deployment = create_deployment();
    let script = format!(
        "(umask 077; echo postgresql://nestsig@127.0.0.1:1/nestsig > coordinator/postgres.url)
        sed -i 's/\"embedded\"/\"postgres\"/; s/^directory = .*/url_file = \"postgres.url\"/' coordinator/config.toml
        {SAVE} coordinator client 2>&1; ls backup"
    );
    let output = run_as_operator(&deployment, &script);
    assert!(output.contains("back them up with its own tools"), "{output}");
    assert!(output.ends_with(".\nclient.tar\ncoordinator.tar\n"), "{output}");
}

#[test]
fn replica_and_process_commands_leave_other_directories_and_processes_alone() {
    let deployment = create_deployment();
    let command = "nestsig init replica --identity-file identity.key --from signer \
        --witness ../public/alice-witness.toml --address 127.0.0.1:1 --dir";
    for directory in ["signer", "../bob/signer"] {
        let script = format!("{command} {directory}");
        assert_failure(&deployment, "alice", &script, "is not a further replica");
    }

    // The PID file names this shell, as after the reuse of a process ID.
    let script = "echo $$ > coordinator.pid; nestsig process stop --kill coordinator";
    assert_eq!(run_as_operator(&deployment, script), "coordinator: not running\n");
    assert_failure(
        &deployment,
        "operator",
        "nestsig process reload coordinator",
        "expected a running",
    );
    let output = run_as_operator(&deployment, "nestsig process start coordinator coordinator/");
    assert!(output.contains("started process") && output.contains("already runs"), "{output}");
}
