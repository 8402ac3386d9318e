//! An example approver. It reads `policy_data` as a PSBT or its summary, checks that the message
//! is a Taproot sighash of that transaction, and enforces a spending limit. See `docs/policy.md`.

mod limit;
mod own_script;
mod spend;
mod summary;
mod tls;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use bitcoin::Amount;
use nestsig_proto::v1::approver_server::{Approver, ApproverServer};
use nestsig_proto::v1::{ApproveRequest, ApproveResponse};
use nestsig_tls::{Identity, Listener};
use tonic::transport::{Error, Server};
use tonic::{Request, Response, Status};

use crate::limit::DailyLimit;
use crate::spend::verify_spend;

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
}

struct SpendingApprover {
    signer_name: String,
    limit: Mutex<DailyLimit>,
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
        let decision = verify_spend(request.get_ref()).and_then(|spend| {
            self.limit
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
                .record_spend(Instant::now(), spend)
        });
        let reason = decision.err().map(|error| format!("{error:#}"));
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
    let credentials = tls::watch_credentials(arguments.tls_dir)?;
    let listener = Listener::bind(arguments.listen, &credentials)?;
    let limit = Mutex::new(DailyLimit::new(Amount::from_sat(arguments.daily_limit_sat)));
    let service = ApproverServer::new(SpendingApprover { signer_name: arguments.signer, limit });
    // After a pause it reads every call that timed out. h2's default closes the connection at 21.
    let router =
        Server::builder().http2_max_pending_accept_reset_streams(Some(16_384)).add_service(service);
    Ok((listener.get_local_address(), router.serve_with_incoming(listener.into_stream())))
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
        let limit = Mutex::new(DailyLimit::new(Amount::ZERO));
        let approver = SpendingApprover { signer_name: "a".into(), limit };
        assert_eq!(approver.approve(request).await.unwrap().get_ref().request_id, expected);
    }
}
