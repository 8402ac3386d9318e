//! The commands `key`, `sign`, `verify`, `session`, `nonce`, `status` and `bench`.

use std::collections::HashSet;
use std::process::Command;

use nestsig_harness::{Cluster, run_command, wait_until};
use serde_json::{Value, json};

use crate::support::{BINARY, SMALL_TOPOLOGY, start_cluster};

/// Runs an idempotent command with `--json`. It is repeated after a timeout on a loaded machine.
async fn run_json(cluster: &Cluster, command_line: &str) -> Value {
    let arguments: Vec<_> = command_line.split(' ').chain(["--json"]).collect();
    let mut result = cluster.run_cli(&arguments).await;
    for _ in 0..10 {
        if result.as_ref().is_err_and(|error| format!("{error:#}").contains("outcome_unknown")) {
            result = cluster.run_cli(&arguments).await;
        }
    }
    serde_json::from_str(&result.unwrap()).unwrap()
}

#[tokio::test]
async fn signature_verifies_offline_and_can_be_read_and_erased() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let selector = "--tree main --channel 7 --taproot bip86";
    let key = run_json(&cluster, &format!("key {selector}")).await;
    let sign = format!("sign {selector} --session-id a --message-text hi --timeout-ms 30000");
    let signature = run_json(&cluster, &sign).await["signature"].take();
    let verify_message = |message| {
        let mut command = Command::new(BINARY);
        command.args(["verify", "--public-key", key["public_key"].as_str().unwrap()]);
        run_command(command.args([
            "--signature",
            signature.as_str().unwrap(),
            "--message",
            message,
        ]))
    };
    assert_eq!(verify_message("6869").unwrap().trim(), "valid");
    verify_message("6868").unwrap_err();

    assert_eq!(run_json(&cluster, "session get a").await["signature"], signature);
    assert_eq!(run_json(&cluster, "session erase a").await, json!({"erased": true}));
    let error = cluster.run_cli(&sign.split(' ').collect::<Vec<_>>()).await.unwrap_err();
    assert!(format!("{error:#}").contains("erased"), "{error:#}");
}

#[tokio::test]
async fn pin_migrates_a_cluster_file_and_then_derives_the_same_keys_offline() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    let path = cluster.get_cluster_path();
    let mut document: Value = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    let top_keys = document["trees"]["main"].take();
    let read_keys = async || {
        [
            run_json(&cluster, "key --tree main --channel 7 --funding").await,
            run_json(&cluster, "key --tree main --channel 7 --taproot bip86").await,
        ]
    };
    let coordinator_keys = read_keys().await;
    let key = coordinator_keys[1]["public_key"].as_str().unwrap();
    let sign = "sign --tree main --channel 7 --taproot bip86 --message 00 --timeout-ms 30000";
    for has_empty_trees in [true, false] {
        document["trees"] = json!({});
        document.as_object_mut().unwrap().retain(|name, _| has_empty_trees || name != "trees");
        std::fs::write(&path, document.to_string()).unwrap();
        for command in [sign, "key --tree main", "nonce reserve --tree main --channel 7"] {
            let error = cluster.run_cli(&command.split(' ').collect::<Vec<_>>()).await.unwrap_err();
            assert!(format!("{error:#}").contains("see `nestsig pin`"), "{command}: {error:#}");
        }
        let session = run_json(&cluster, &format!("{sign} --expected-public-key {key}")).await;
        assert_eq!(session["verified"], true);
    }

    let pin_keys = async |keys: Value| {
        let (path, audit_key) = (cluster.directory().join("invitation"), "11".repeat(32));
        let fields = format!("audit_public_key = '{audit_key}'\nkey_path = [{keys}]");
        std::fs::write(&path, format!("version = 1\ntree = 'main'\nparent = 'c'\n{fields}"))
            .unwrap();
        cluster.run_cli(&["pin", "--invitation", path.to_str().unwrap()]).await
    };
    pin_keys(top_keys).await.unwrap();
    let other_keys = json!([document["signer_keys"]["alice"], document["signer_keys"]["bob"]]);
    let error = pin_keys(other_keys).await.unwrap_err();
    assert!(format!("{error:#}").contains("existing pin"), "{error:#}");

    let sign = "sign --tree main --id-prefix p: --message 00 --timeout-ms 30000";
    let mut session = run_json(&cluster, sign).await;
    assert_eq!(session["verified"], true);
    let session_id = session["session_id"].take();
    let nonce_id =
        run_json(&cluster, "nonce reserve --tree main --channel 7").await["nonce_id"].take();
    for id in [session_id.as_str().unwrap().strip_prefix("p:").unwrap(), nonce_id.as_str().unwrap()]
    {
        assert_eq!((id.len(), &id[13..15]), (36, "-7"));
    }
    cluster.kill_process("coordinator", 0).await.unwrap();
    assert_eq!(read_keys().await, coordinator_keys);
}

#[tokio::test]
async fn status_and_nonce_watch_report_a_restarted_signer() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    let reservation = run_json(&cluster, "nonce reserve --tree main --channel 7 n").await;
    let key = run_json(&cluster, "key --tree main --channel 7 --funding").await;
    assert_eq!(reservation["funding_key"], key["funding_key"]);

    cluster.kill_process("carol", 0).await.unwrap();
    let shows_disconnection = || async {
        let status = run_json(&cluster, "status").await;
        let pair = &status["trees"][0]["children"][1]["children"];
        [0, 1].map(|index| &pair[index]["replicas"][0]["state"]) == ["healthy", "disconnected"]
    };
    wait_until("status shows carol as disconnected", shows_disconnection).await.unwrap();

    cluster.start_process("carol", 0).unwrap();
    let loss = run_json(&cluster, "nonce watch --tree main n").await;
    assert_eq!(loss, json!({"nonce_id": "n", "state": "lost"}));
    assert_eq!(run_json(&cluster, "nonce release n").await["state"], "lost");
}

#[tokio::test]
async fn bench_verifies_and_records_every_session_in_each_mode() {
    let topology = SMALL_TOPOLOGY.replace("main =", r#"second = ["alice", "bob"], main ="#);
    let cluster = start_cluster(&topology, &["--allow-counterparty"]).await;
    let history_path = cluster.directory().join("history.jsonl");
    for mode in [
        "--tree main",
        "--all-trees --zipf-exponent 0 --burst-size 2",
        "--tree main --transport grpc-unary",
        "--tree main --transport http --counterparty",
        "--tree main --counterparty --reservations 150",
    ] {
        let options =
            "--rate 250 --duration-s 0.2 --channels 50 --timeout-ms 30000 --peer-signers 0";
        let history_option = format!("--history {}", history_path.display());
        let report = run_json(&cluster, &format!("bench {mode} {options} {history_option}")).await;
        let history = std::fs::read_to_string(&history_path).unwrap();
        let lines: Vec<Value> = history.lines().map(|line| line.parse().unwrap()).collect();
        let session_ids: HashSet<_> = lines.iter().map(|line| &line["session_id"]).collect();
        for count in [&report["sent"], &report["signed"], &report["seconds"][0]["signed"]] {
            assert_eq!(*count, session_ids.len(), "{mode}: {report}");
        }
        let latencies = lines.iter().map(|line| line["latency_ms"].as_f64().unwrap());
        assert_eq!(latencies.reduce(f64::max), report["max_ms"].as_f64());
        assert!(report["cpu_ms_per_session"].as_f64() > Some(0.0), "{report}");

        let session_id = lines[0]["session_id"].as_str().unwrap();
        let recorded = run_json(&cluster, &format!("session get {session_id}")).await;
        for (field, value) in recorded.as_object().unwrap() {
            assert_eq!(lines[0][field], *value, "{mode}: {field}");
        }
    }
}
