//! `nestsig dev approver`.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use nestsig_ceremony::file_names::{CA_CERTIFICATE, TLS_CERTIFICATE, TLS_KEY};
use nestsig_proto::v1::approver_server::{Approver, ApproverServer};
use nestsig_proto::v1::{ApproveRequest, ApproveResponse};
use nestsig_runtime::fault::Fault;
use nestsig_tls::{CredentialFiles, Credentials, Listener};
use tonic::transport::Server;
use tonic::{Request, Response, Status};

use super::fault::Delay;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The directory with the approver's ca.crt, tls.crt and tls.key.
    #[arg(long, value_name = "DIR")]
    tls_dir: PathBuf,
    #[command(flatten)]
    delay: Delay,
}

struct LateApprover(Delay);

#[tonic::async_trait]
impl Approver for LateApprover {
    async fn approve(
        &self,
        request: Request<ApproveRequest>,
    ) -> Result<Response<ApproveResponse>, Status> {
        if rand::random_bool(self.0.probability) {
            tokio::time::sleep(Duration::from_millis(self.0.delay_ms)).await;
        }
        let request_id = request.get_ref().compute_request_id();
        Ok(Response::new(ApproveResponse { is_approved: true, reason: String::new(), request_id }))
    }
}

#[tokio::main(worker_threads = 4)]
pub(crate) async fn run(Arguments { tls_dir, delay }: Arguments) -> Result<()> {
    let Delay { probability, delay_ms } = delay;
    Fault::Slow { probability, delay_ms }.validate().map_err(anyhow::Error::msg)?;
    let [ca, certificate, key] =
        [CA_CERTIFICATE, TLS_CERTIFICATE, TLS_KEY].map(|file| tls_dir.join(file));
    let credentials = Credentials::load(&CredentialFiles { ca, certificate, key })?;
    let listener = Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), &credentials)?;
    println!("{}", listener.get_local_address());
    let router = Server::builder().add_service(ApproverServer::new(LateApprover(delay)));
    Ok(router.serve_with_incoming(listener.into_stream()).await?)
}
