//! Functions that several topics share.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use nestsig_client::{Client, Culprit, Error, ErrorCode, Session, SignRequest};
use nestsig_harness::{Cluster, Signal, wait_until};
use nestsig_store::testing::wait_for_value;

pub(crate) const BINARY: &str = env!("CARGO_BIN_EXE_nestsig");

/// The smallest nested tree, `main`.
pub(crate) const SMALL_TOPOLOGY: &str = r#"
signers = ["alice", "bob", "carol"]
groups = { pair = ["bob", "carol"] }
trees = { main = ["alice", "pair"] }
"#;

/// `main` has the leaf `deep` at depth 4, below the depth-3 group `region`. `other` lacks that group.
pub(crate) const DEEP_TOPOLOGY: &str = r#"
signers = ["alice", "bob", "carol", "deep", "sibling"]
groups = { pair = ["bob", "carol"], region = ["desk"], desk = ["team"], team = ["deep", "sibling"] }
trees = { main = ["alice", "pair", "region"], other = ["alice", "pair"] }
"#;
pub(crate) const DEEP_PATH: &str = "region/desk/team/deep";

/// Starts `dev up` on the TOML text `topology` with further `arguments`.
pub(crate) async fn start_cluster(topology: &str, arguments: &[&str]) -> Cluster {
    Cluster::start(BINARY, topology, arguments).await.unwrap()
}

/// Returns a request with a new session ID and message, and a timeout that a loaded machine meets.
pub(crate) fn build_request(tree: &str) -> SignRequest {
    static NEXT_INDEX: AtomicU64 = AtomicU64::new(0);
    let index = NEXT_INDEX.fetch_add(1, Ordering::Relaxed);
    SignRequest {
        session_id: format!("session-{index}"),
        tree: tree.into(),
        message: format!("message {index}").into(),
        timeout_ms: Some(30_000),
        ..SignRequest::default()
    }
}

/// Signs `request` and asserts that the signature verifies under the returned key.
pub(crate) async fn sign_and_verify(client: &Client, request: &SignRequest) -> Session {
    let session = client.sign(request.clone()).await.unwrap();
    let public_key = session.public_key[..].try_into().unwrap();
    let signature = session.signature()[..].try_into().unwrap();
    nestsig_musig::verify_signature(public_key, &request.message, signature).unwrap();
    session
}

/// Submits new sessions until one is signed, as is needed after a fault.
pub(crate) async fn wait_until_signing(client: &Client, tree: &str) {
    let is_signing = || async { client.sign(build_request(tree)).await.is_ok() };
    wait_until("signing resumes", is_signing).await.unwrap();
}

/// Returns the error of a session on `tree` with a timeout of 2 s. That leaves 200 ms for recording
/// the verdict `timeout`. After a slower sync, the error comes from a lookup.
pub(crate) async fn sign_expecting_failure(client: &Client, tree: &str) -> Error {
    let request = SignRequest { timeout_ms: Some(2000), ..build_request(tree) };
    let error = client.sign(request.clone()).await.unwrap_err();
    let has_verdict = error.culprits.iter().any(|culprit| culprit.reason == "timeout");
    if error.code() != ErrorCode::OutcomeUnknown || !has_verdict {
        return error;
    }
    let recorded = wait_for_value("the verdict is recorded", async || {
        let error = client.get_session(&request.session_id).await.unwrap_err();
        (error.code() == ErrorCode::Failed).then_some(error)
    })
    .await;
    let list_paths =
        |error: &Error| Vec::from_iter(error.culprits.iter().map(|culprit| culprit.path.clone()));
    assert_eq!(list_paths(&recorded), list_paths(&error));
    recorded
}

/// Asserts that `error` is a recorded failure with one culprit.
pub(crate) fn assert_culprit(error: &Error, path: &str, reason: &str) {
    let culprit = Culprit {
        path: path.split('/').map(String::from).collect(),
        reason: reason.into(),
        sealed_report: None,
    };
    assert_eq!((error.code(), &error.culprits), (ErrorCode::Failed, &vec![culprit]), "{error}");
}

/// Asserts that `request` gets no signature because a dependency of the signer at `path` fails.
pub(crate) async fn assert_unavailable(client: &Client, request: SignRequest, path: &str) {
    // The coordinator may retry until the deadline.
    let error = client.sign(SignRequest { timeout_ms: Some(8000), ..request }).await.unwrap_err();
    let culprits = Vec::from_iter(error.culprits.iter().map(ToString::to_string));
    assert_eq!(culprits, [format!("{path}: unavailable")], "{error}");
}

/// Sends SIGHUP, and returns whether the reload succeeded.
pub(crate) async fn reload_process(cluster: &Cluster, name: &str, replica: usize) -> bool {
    let read_metric = async |metric| cluster.read_metric(name, replica, metric, &[]).await.unwrap();
    let reload_count = read_metric("nestsig_config_reloads_total").await;
    cluster.send_signal(name, replica, Signal::SIGHUP).unwrap();
    let has_reloaded =
        || async { read_metric("nestsig_config_reloads_total").await > reload_count };
    wait_until("the reload finishes", has_reloaded).await.unwrap();
    read_metric("nestsig_config_reload_failed").await == 0.0
}

/// Replaces the first `old_text` in the file at `path`, which must contain it.
pub(crate) fn replace_text(path: &Path, old_text: &str, new_text: &str) {
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains(old_text), "expected {old_text:?} in {text}");
    fs::write(path, text.replacen(old_text, new_text, 1)).unwrap();
}
