//! `nestsig store backup` and `nestsig store restore` on a running cluster.

use std::process::Command;

use nestsig_config::{CoordinatorConfig, StoreConfig, files};
use nestsig_harness::run_command;
use nestsig_proto::v1::ErrorCode;
use nestsig_store_postgres::testing::PostgresServer;

use crate::store_rollback::accept_loss;
use crate::support::{
    BINARY, SMALL_TOPOLOGY, build_request, sign_and_verify, start_cluster, wait_until_signing,
};
use crate::workspace::Workspace;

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
    sign_and_verify(&client, &later_request).await;

    cluster.kill_process("coordinator", 0).await.unwrap();
    let restore_arguments = "restore --input records.backup --directory store";
    let error = run_store_command(restore_arguments).unwrap_err();
    assert!(error.to_string().contains("never overwritten"), "{error}");
    std::fs::remove_dir_all(data_directory.join("store")).unwrap();
    run_store_command(restore_arguments).unwrap();
    accept_loss(&cluster);
    cluster.start_process("coordinator", 0).unwrap();
    cluster.wait_until_ready("coordinator", 0).await.unwrap();

    let client = cluster.connect_client().await.unwrap();
    let repeated_session = sign_and_verify(&client, &earlier_request).await;
    assert_eq!(repeated_session.signature(), earlier_session.signature());
    assert_eq!(client.sign(later_request).await.unwrap_err().code(), ErrorCode::Expired);
}

#[tokio::test]
async fn coordinator_migrates_to_postgres_and_survives_its_crash() {
    let mut server = PostgresServer::start_primary().await;
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let client = cluster.connect_client().await.unwrap();
    let requests = [build_request("main"), build_request("main")];
    let migrated_session = sign_and_verify(&client, &requests[0]).await;

    cluster.kill_process("coordinator", 0).await.unwrap();
    let data_directory = &cluster.get_process("coordinator", 0).unwrap().data_dir;
    let [config_path, url_file] = ["config.toml", "url"].map(|name| data_directory.join(name));
    files::create_secret_file(&url_file, server.get_config().url + "\r\n").unwrap();
    let script = format!(
        "cd {data_directory:?}
        nestsig store backup --config config.toml --output records.backup
        nestsig store restore --input records.backup --postgres-url-file url"
    );
    Workspace::new().run_script(".", &script).unwrap();
    let mut config = CoordinatorConfig::load(&config_path).unwrap();
    config.store = StoreConfig::Postgres {
        url_file,
        ca_certificate: None,
        connection_count: Some(2),
        member_name: None,
        name: None,
        repeated_erasures: None,
        witnesses: config.store.get_witnesses().into(),
        retention_s: None,
    };
    std::fs::write(config_path, files::encode_toml(&config).unwrap()).unwrap();
    std::fs::remove_dir_all(data_directory.join("store")).unwrap();
    crate::store_rollback::run_store_command(
        &cluster,
        "recover --config config.toml --accept-data-loss",
    );
    cluster.restart_process("coordinator", 0).await.unwrap();
    let sessions = [migrated_session, sign_and_verify(&client, &requests[1]).await];

    server.crash_process();
    let unrecordable =
        nestsig_client::SignRequest { timeout_ms: Some(500), ..build_request("main") };
    let error = client.sign(unrecordable).await.unwrap_err();
    assert!(matches!(error.code(), ErrorCode::Overloaded | ErrorCode::OutcomeUnknown), "{error}");
    server.start_process().await;
    wait_until_signing(&client, "main").await;
    for (request, expected) in std::iter::zip(&requests, sessions) {
        assert_eq!(sign_and_verify(&client, request).await, expected);
    }
}
