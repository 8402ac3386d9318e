//! `nestsig conformance` against the built-in signer and the Python signer.
//!
//! `NESTSIG_PYTHON` names an interpreter with `examples/python-signer/requirements.txt` installed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use futures::{StreamExt, stream};
use nestsig_config::SignerConfig;
use nestsig_harness::run_command;
use nestsig_musig::{PublicKey, SecretKey};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::support::{BINARY, SMALL_TOPOLOGY, build_request, sign_and_verify, start_cluster};

const PYTHON_SIGNER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/python-signer");

const ANNOUNCEMENT_CONDITION: &str = "ANNOUNCEMENT_REQUEST_KEY in parent_keys";

/// Starts the Python signer in `source_directory` and returns its process and port.
async fn start_python_signer(
    source_directory: &Path,
    secret_key: &[u8; 32],
    configure: impl FnOnce(&mut Command) -> &mut Command,
) -> (Child, u16) {
    let key_file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&key_file, hex::encode(secret_key)).unwrap();
    let mut command = Command::new(std::env::var_os("NESTSIG_PYTHON").unwrap_or("python3".into()));
    command
        .arg("-B")
        .arg(source_directory.join("signer.py"))
        .arg("--key-file")
        .arg(key_file.path());
    let mut process =
        configure(&mut command).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let line = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await.unwrap();
    let line = line.expect("the Python signer exited: does NESTSIG_PYTHON have its requirements?");
    (process, line.rsplit(' ').next().unwrap().parse().unwrap())
}

fn write_test_files(parent_directory: &Path, key: PublicKey) -> PathBuf {
    let directory = parent_directory.join("conformance");
    let mut command = std::process::Command::new(BINARY);
    command.args(["conformance", "init", "--key", &key.to_string(), "--output-dir"]);
    run_command(command.arg(&directory)).unwrap();
    directory
}

/// Returns the lines that report failed checks.
async fn run_checks(
    key: PublicKey,
    name: &str,
    port: u16,
    tls_directory: &Path,
    unlisted_directory: &Path,
) -> Vec<String> {
    let arguments = format!(
        "conformance run --counterparty --key {key} --name {name} --address 127.0.0.1:{port}"
    );
    let output = Command::new(BINARY)
        .args(arguments.split(' '))
        .arg("--tls-dir")
        .arg(tls_directory)
        .arg("--unlisted-tls-dir")
        .arg(unlisted_directory)
        .output()
        .await
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    let failures: Vec<_> =
        text.lines().filter(|line| line.starts_with("FAIL")).map(String::from).collect();
    assert_eq!(output.status.success(), failures.is_empty(), "{output:?}");
    failures
}

async fn check_python_signer(source_directory: &Path) -> Vec<String> {
    let (secret_key, temporary_directory) = ([7; 32], TempDir::new().unwrap());
    let key = SecretKey::from_bytes(&secret_key).unwrap().public_key();
    let directory = write_test_files(temporary_directory.path(), key);
    let arguments = "--listen 127.0.0.1:0 --enrollments enrollments.jsonl --tls-dir device";
    let (_process, port) = start_python_signer(source_directory, &secret_key, |command| {
        command
            .current_dir(&directory)
            .args(arguments.split(' '))
            .arg("--parent=parent.nestsig.internal")
    })
    .await;
    run_checks(key, "device", port, &directory.join("parent"), &directory.join("unlisted")).await
}

#[tokio::test]
async fn built_in_signer_conforms() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let config =
        SignerConfig::load(&cluster.get_process("bob", 0).unwrap().data_dir.join("config.toml"))
            .unwrap();
    let key = SecretKey::from_bytes(&config.key.read_secret_key().unwrap()).unwrap().public_key();
    let directory = write_test_files(cluster.directory(), key);
    fs::copy(directory.join("enrollments.jsonl"), &config.enrollments).unwrap();
    cluster.restart_process("bob", 0).await.unwrap();
    let parent_directory = &cluster.get_process("pair", 0).unwrap().data_dir;
    let unlisted_directory = &cluster.get_process("coordinator", 0).unwrap().data_dir;
    let failures =
        run_checks(key, "bob", config.listen.port(), parent_directory, unlisted_directory).await;
    assert_eq!(failures, [""; 0]);
}

#[tokio::test]
async fn python_signer_conforms() {
    assert_eq!(check_python_signer(Path::new(PYTHON_SIGNER)).await, [""; 0]);
}

/// Returns a copy of the Python signer with `original` replaced.
fn edit_python_signer(original: &str, replacement: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    for path in fs::read_dir(PYTHON_SIGNER).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some_and(|extension| extension == "py") {
            let source = fs::read_to_string(&path).unwrap().replace(original, replacement);
            fs::write(directory.path().join(path.file_name().unwrap()), source).unwrap();
        }
    }
    directory
}

#[tokio::test]
async fn signer_without_an_announcement_conforms() {
    let directory = edit_python_signer(ANNOUNCEMENT_CONDITION, "False");
    assert_eq!(check_python_signer(directory.path()).await, [""; 0]);
}

#[tokio::test]
async fn checks_find_planted_defects() {
    let defects = [
        ("self.pooled.pop(", "self.pooled.get(", "signs once per nonce"),
        ("if data[offset : offset + 32] != digest", "if False", "refuses an altered nonce path"),
        ("public_key + secrets", "secrets.token_bytes(32) + secrets", "with dummy slots"),
        ("not enrollment.allow_counterparty", "False", "refuses a counterparty"),
        (ANNOUNCEMENT_CONDITION, "True", "announces itself only on request"),
        ("timeout_us, record)", "timeout_us, record[:-8] + bytes(8))", "byte for byte"),
        (
            "= ReleasedReplies()",
            "= vars(signer).setdefault('replies', ReleasedReplies())",
            "another link",
        ),
        ("HELLO if self.has_hello", "HELLO if False", "a second hello"),
        ("if not self.has_hello", "if False", "a record before the hello"),
        ("> max_size", "> 2 * max_size", "oversized message"),
        (r#"max_ping_strikes", 0"#, r#"max_ping_strikes", 1"#, "keeps an idle link open"),
        ("self.parent_name in parents", "parents", "enrolled for another parent"),
        ("parent_names & ", "", "not a parent"),
        (
            "return nonce_id in self.reserved",
            "return nonce_id in self.reserved or nonce_id in self.pooled",
            "query of a pooled nonce",
        ),
        ("if any(part)", "if True", "sum contains infinity"),
        ("reservation.binding == binding", "True", "only for an identical request"),
        (" or GENERATOR", " or own_key", "negates the tree's nonce"),
        ("return attempt_id in self._cancellations", "return False", "cancelled attempt"),
        ("is_family or member_id == attempt_id", "True", "another attempt"),
        (
            "self.handle_sign(reader.read_sign_request())",
            "self.handle_sign(reader.read_sign_request()); __import__('time').sleep(0.003)",
            "ahead of queued work",
        ),
        ("self._labels.pop(nonce_id, None)", "pass", "in pages"),
        ("last_id = entries[-1][0]", "pass", "in pages"),
        ("if not is_family:", "if not __import__('time').sleep(5e-5):", "after many Cancels"),
    ];
    let check_defect = async |(original, replacement, expected)| {
        let directory = edit_python_signer(original, replacement);
        let failures = check_python_signer(directory.path()).await;
        assert!(failures.iter().any(|line| line.contains(expected)), "{expected}: {failures:?}");
    };
    // A run mostly waits on an idle link.
    stream::iter(defects).for_each_concurrent(6, check_defect).await;
}

#[tokio::test]
async fn python_signer_joins_a_running_tree() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let directory = &cluster.get_process("bob", 0).unwrap().data_dir;
    let config = SignerConfig::load(&directory.join("config.toml")).unwrap();
    cluster.kill_process("bob", 0).await.unwrap();
    let secret_key = config.key.read_secret_key().unwrap();
    let _process = start_python_signer(Path::new(PYTHON_SIGNER), &secret_key, |command| {
        command.args(["--listen", &config.listen.to_string(), "--parent=pair.nestsig.internal"]);
        command.arg("--enrollments").arg(&config.enrollments).arg("--tls-dir").arg(directory)
    })
    .await;

    let client = cluster.connect_client().await.unwrap();
    for channel in 0..20 {
        let request =
            nestsig_client::SignRequest { channel: Some(channel), ..build_request("main") };
        sign_and_verify(&client, &request).await;
    }
}
