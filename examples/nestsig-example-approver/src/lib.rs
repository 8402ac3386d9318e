//! An example approver. It reads `policy_data` as a PSBT or its summary, checks that the message
//! is a Taproot sighash of that transaction, and enforces a spending limit. See `docs/policy.md`.

mod ledger;
mod limit;
mod own_script;
mod spend;
mod summary;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bitcoin::Amount;
use nestsig_proto::v1::approver_server::{Approver, ApproverServer};
use nestsig_proto::v1::{ApproveRequest, ApproveResponse};
use nestsig_tls::{Identity, Listener};
use tonic::transport::{Error, Server};
use tonic::{Request, Response, Status};

use crate::ledger::Ledger;
use crate::spend::verify_spend;

/// A restart delays the expiry of approvals by its downtime, and by up to this interval.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// Approves Taproot key path spends up to a daily limit.
#[derive(Debug, clap::Parser)]
pub struct Arguments {
    /// The address on which signers connect.
    #[arg(long)]
    listen: SocketAddr,
    /// The directory with this approver's ca.crt, tls.crt and tls.key.
    #[arg(long)]
    tls_dir: PathBuf,
    /// The identity of the only signer that may call.
    #[arg(long)]
    signer: String,
    /// The most satoshis, fees included, to approve in any 24 hours.
    #[arg(long)]
    daily_limit_sat: u64,
    /// The file of the approved transactions [default: spends.json in --tls-dir]
    #[arg(long)]
    state_file: Option<PathBuf>,
}

struct SpendingApprover {
    signer_name: String,
    ledger: Arc<Ledger>,
}

#[tonic::async_trait]
impl Approver for SpendingApprover {
    async fn approve(
        &self,
        request: Request<ApproveRequest>,
    ) -> Result<Response<ApproveResponse>, Status> {
        // Any other holder of a certificate from the CA could use up the limit.
        let identity = request.extensions().get::<Identity>();
        if identity.is_none_or(|identity| *identity.name != self.signer_name) {
            return Err(Status::permission_denied(format!(
                "expected signer `{}`",
                self.signer_name
            )));
        }
        let refusal = match verify_spend(request.get_ref()) {
            Ok(spend) => {
                let ledger = self.ledger.clone();
                let task = tokio::task::spawn_blocking(move || ledger.record_spend(spend));
                let result = task.await.unwrap_or_else(|error| Err(error.into()));
                result.map_err(|error| Status::unavailable(format!("{error:#}")))?
            }
            Err(error) => Some(error),
        };
        let reason = refusal.map(|error| format!("{error:#}"));
        Ok(Response::new(ApproveResponse {
            is_approved: reason.is_none(),
            reason: reason.unwrap_or_default(),
            request_id: request.get_ref().compute_request_id(),
        }))
    }
}

/// Returns the bound address and the future that serves on it.
pub fn bind_server(
    arguments: Arguments,
) -> anyhow::Result<(SocketAddr, impl Future<Output = Result<(), Error>>)> {
    let state_path = arguments.state_file.unwrap_or_else(|| arguments.tls_dir.join("spends.json"));
    let credentials = nestsig_host::tls_directory::watch_credentials(arguments.tls_dir)?;
    let listener = Listener::bind(arguments.listen, &credentials)?;
    let ledger = Arc::new(Ledger::open(state_path, Amount::from_sat(arguments.daily_limit_sat))?);
    let weak_ledger = Arc::downgrade(&ledger);
    std::thread::spawn(move || save_periodically(&weak_ledger));
    let service = ApproverServer::new(SpendingApprover { signer_name: arguments.signer, ledger });
    // After a pause it reads every call that timed out. h2's default closes the connection at 21.
    let router =
        Server::builder().http2_max_pending_accept_reset_streams(Some(16_384)).add_service(service);
    Ok((listener.get_local_address(), router.serve_with_incoming(listener.into_stream())))
}

fn save_periodically(ledger: &Weak<Ledger>) {
    loop {
        std::thread::sleep(SAVE_INTERVAL);
        let Some(ledger) = ledger.upgrade() else { return };
        // A failure only delays spending, and the next decision reports its cause.
        let _ = ledger.save_remaining_times();
    }
}

#[cfg(test)]
mod tests {
    use nestsig_tls::testing::TestAuthority;

    use super::*;

    #[tokio::test]
    async fn response_does_not_echo_the_id_of_another_request() {
        let [received, other] = ["allowed", "forbidden"]
            .map(|message| ApproveRequest { message: message.into(), ..Default::default() });
        let (expected, request_id) = (received.compute_request_id(), other.compute_request_id());
        assert_ne!(request_id, expected);
        let mut request = Request::new(ApproveRequest { request_id, ..received });
        let identity = TestAuthority::generate().issue_credentials("a").get_identity();
        request.extensions_mut().insert(identity);
        let directory = tempfile::tempdir().unwrap();
        let ledger =
            Ledger::open(directory.path().join("spends.json"), Amount::ZERO).unwrap().into();
        let approver = SpendingApprover { signer_name: "a".into(), ledger };
        assert_eq!(approver.approve(request).await.unwrap().get_ref().request_id, expected);
    }
}
