//! The order of the upgrade in `docs/operations.md`, with channels that reconnect whenever they lose a reservation.

use std::process::Command;

use nestsig_client::{Client, NonceState, Process, Role};
use nestsig_config::SignerConfig;
use nestsig_harness::{Cluster, Signal, run_command, wait_until};

use super::fixture::{TREE, connect_client, get_nonce_state};
use crate::support::{BINARY, SMALL_TOPOLOGY, start_cluster};

const CHANNEL_COUNT: usize = 24;

/// Waits until every node has a link to each replica of its children, and to each of its witnesses.
async fn wait_for_links(cluster: &Cluster) {
    for process in &cluster.file().processes {
        let is_connected = || async {
            let metrics = nestsig_harness::fetch_text(&process.metrics_url).await.unwrap();
            !metrics.lines().any(|line| line.contains("_connected{") && line.ends_with(" 0"))
        };
        wait_until("all links are open", is_connected).await.unwrap();
    }
}

/// Replaces each lost reservation, and increments its channel's count.
async fn reconnect_channels(client: &Client, reconnection_counts: &mut [u32]) {
    for (channel, count) in std::iter::zip(0.., reconnection_counts) {
        let nonce_id = format!("{channel}-{count}");
        let is_known = || async { get_nonce_state(client, &nonce_id).await != NonceState::Unknown };
        wait_until("the reservation's state is known", is_known).await.unwrap();
        if get_nonce_state(client, &nonce_id).await == NonceState::Lost {
            *count += 1;
            client.reserve_nonce(&format!("{channel}-{count}"), TREE, channel).await.unwrap();
        }
    }
}

fn list_side(cluster: &Cluster, replica: usize) -> Vec<&Process> {
    let processes = cluster.file().processes.iter().filter(|process| process.replica == replica);
    processes.filter(|process| matches!(process.role, Role::Group | Role::Signer)).collect()
}

/// Runs `cordon` or `uncordon` for `processes`.
fn change_cordons(command: &str, processes: &[&Process]) {
    let config_paths = processes.iter().map(|process| process.data_dir.join("config.toml"));
    run_command(Command::new(BINARY).args([command, "--config"]).args(config_paths)).unwrap();
}

#[tokio::test]
async fn upgrade_with_cordons_costs_each_channel_at_most_two_reconnections() {
    let arguments = ["--allow-counterparty", "--signer-replicas", "2", "--group-replicas", "2"];
    let cluster = start_cluster(SMALL_TOPOLOGY, &arguments).await;
    let client = connect_client(cluster.file()).await;
    let mut reconnection_counts = [0; CHANNEL_COUNT];
    // In the worst case, a reservation starts on the side that is upgraded first.
    change_cordons("cordon", &list_side(&cluster, 1));
    for channel in 0..CHANNEL_COUNT as u32 {
        client.reserve_nonce(&format!("{channel}-0"), TREE, channel).await.unwrap();
    }
    change_cordons("uncordon", &list_side(&cluster, 1));
    cluster.restart_process("coordinator", 0).await.unwrap();
    let mut restart_count = 1;
    for witness in cluster.file().processes.iter().filter(|process| process.is_store_witness()) {
        cluster.restart_process(&witness.name, 0).await.unwrap();
        restart_count += 1;
        reconnect_channels(&client, &mut reconnection_counts).await;
    }
    for replica in 0..2 {
        let side = list_side(&cluster, replica);
        let signer_config =
            cluster.get_process("alice", replica).unwrap().data_dir.join("config.toml");
        let witnesses = SignerConfig::load(&signer_config).unwrap().witnesses;
        let witnesses = witnesses.iter().map(|witness| (witness.name.as_str(), 0));

        change_cordons("cordon", &side);
        for (name, replica) in witnesses.chain(side.iter().map(|process| (&*process.name, replica)))
        {
            cluster.stop_process(name, replica, Signal::SIGTERM).await.unwrap();
            cluster.restart_process(name, replica).await.unwrap();
            restart_count += 1;
            wait_for_links(&cluster).await;
            reconnect_channels(&client, &mut reconnection_counts).await;
        }
        change_cordons("uncordon", &side);
    }
    assert_eq!(restart_count, cluster.file().processes.len());
    assert_eq!(reconnection_counts, [2; CHANNEL_COUNT]);
}
