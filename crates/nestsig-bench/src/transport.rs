//! The interfaces through which a run can send its sessions.

use std::time::Duration;

use anyhow::{Result, bail};
use http_body_util::BodyExt;
use nestsig_client::{
    Client, ClientOptions, ClusterFile, Error, ErrorCode, Request, Response, Session, parse_target,
};
use nestsig_proto::v1::coordinator_client::CoordinatorClient;
use tokio::runtime::Handle;
use tonic::transport::Channel;
use tower::ServiceExt;

use crate::{Options, TransportKind};

/// How long after a session's timeout a single call is abandoned.
const TIMEOUT_GRACE: Duration = Duration::from_secs(1);

pub(crate) struct Transport {
    kind: TransportKind,
    pub(crate) client: Client,
    /// One HTTP/2 connection per coordinator, for the kinds that bypass `client`.
    channels: Vec<Channel>,
    timeout: Duration,
    pub(crate) runtime: Handle,
}

#[derive(serde::Deserialize)]
struct ErrorBody {
    error: Error,
}

impl Transport {
    pub(crate) async fn connect(cluster: &ClusterFile, options: &Options) -> Result<Self> {
        let kind = options.transport;
        // `verifier` checks every answer after the run, independently of the client.
        let client_options = ClientOptions { verifies_replies: false, ..ClientOptions::default() };
        let client = Client::connect_with_options(cluster, &client_options).await?;
        let credentials = cluster.client_tls.load_credentials()?;
        let channels = cluster.coordinators.iter().map(|urls| {
            let url = if kind == TransportKind::Http { &urls.http_url } else { &urls.grpc_url };
            Ok(nestsig_tls::create_channel(
                &credentials,
                parse_target(url)?,
                nestsig_tls::create_endpoint(),
            ))
        });
        let timeout = Duration::from_millis(options.timeout_ms.into()) + TIMEOUT_GRACE;
        Ok(Self {
            kind,
            client,
            channels: channels.collect::<Result<_>>()?,
            timeout,
            runtime: Handle::current(),
        })
    }

    /// Starts the session at `index`, without blocking.
    pub(crate) fn submit_session(
        &self,
        index: usize,
        request: Request,
        callback: impl FnOnce(Result<Response, Error>) + Send + 'static,
    ) {
        if self.kind == TransportKind::Grpc {
            return self.client.submit_call(request, callback);
        }
        let (kind, timeout) = (self.kind, self.timeout);
        let channel = self.channels[index % self.channels.len()].clone();
        self.runtime.spawn(async move {
            let result = match kind {
                TransportKind::Http => {
                    tokio::time::timeout(timeout, call_http(channel, request)).await
                }
                _ => tokio::time::timeout(timeout, call_unary(channel, request)).await,
            };
            let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
            callback(result.map(Response::Session).map_err(|error| {
                error.downcast().unwrap_or_else(|error| {
                    Error::new(ErrorCode::OutcomeUnknown, format!("{error:#}"))
                })
            }));
        });
    }
}

async fn call_unary(channel: Channel, request: Request) -> Result<Session> {
    let mut client = CoordinatorClient::new(nestsig_tls::remove_status_details(channel));
    let result = match request {
        Request::Sign(request) => client.sign(request).await,
        Request::SignWithCounterparty(request) => client.sign_with_counterparty(request).await,
        request => bail!("expected a signing request, got {request:?}"),
    };
    result
        .map(tonic::Response::into_inner)
        .map_err(|status| Error::from_status(&status).map_or_else(|| status.into(), Into::into))
}

async fn call_http(channel: Channel, request: Request) -> Result<Session> {
    let (path, body) = match &request {
        Request::Sign(request) => {
            (format!("/v1/sessions/{}", request.session_id), serde_json::to_string(request)?)
        }
        Request::SignWithCounterparty(request) => (
            format!("/v1/counterparty-sessions/{}", request.session_id),
            serde_json::to_string(request)?,
        ),
        request => bail!("expected a signing request, got {request:?}"),
    };
    let response =
        channel.oneshot(http::Request::put(path).body(tonic::body::Body::new(body))?).await?;
    let is_success = response.status().is_success();
    let body = response.into_body().collect().await?.to_bytes();
    if is_success {
        Ok(serde_json::from_slice(&body)?)
    } else {
        Err(serde_json::from_slice::<ErrorBody>(&body)?.error.into())
    }
}
