//! `nestsig store backup` and `nestsig store restore` on a running cluster.

use std::process::Command;

use nestsig_harness::run_command;

use crate::support::{BINARY, SMALL_TOPOLOGY, build_request, sign_and_verify, start_cluster};

#[tokio::test]
async fn restored_store_repeats_only_sessions_in_the_backup() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let data_directory = &cluster.get_process("coordinator", 0).unwrap().data_dir;
    let run_store_command = |arguments: &str| {
        run_command(
            Command::new(BINARY)
                .current_dir(data_directory)
                .arg("store")
                .args(arguments.split(' ')),
        )
    };
    let client = cluster.connect_client().await.unwrap();
    let (earlier_request, later_request) = (build_request("main"), build_request("main"));
    let earlier_session = sign_and_verify(&client, &earlier_request).await;
    run_store_command("backup --directory store --output records.backup").unwrap();
    let later_session = sign_and_verify(&client, &later_request).await;

    cluster.kill_process("coordinator", 0).await.unwrap();
    let restore_arguments = "restore --input records.backup --directory store";
    let error = run_store_command(restore_arguments).unwrap_err();
    assert!(error.to_string().contains("never overwritten"), "{error}");
    std::fs::remove_dir_all(data_directory.join("store")).unwrap();
    run_store_command(restore_arguments).unwrap();
    cluster.start_process("coordinator", 0).unwrap();
    cluster.wait_until_ready("coordinator", 0).await.unwrap();

    let client = cluster.connect_client().await.unwrap();
    let repeated_session = sign_and_verify(&client, &earlier_request).await;
    assert_eq!(repeated_session.signature(), earlier_session.signature());
    let repeated_session = sign_and_verify(&client, &later_request).await;
    assert_ne!(repeated_session.signature(), later_session.signature());
}
