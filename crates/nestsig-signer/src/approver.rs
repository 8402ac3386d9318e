//! A signer's gRPC client for its external approver.

use std::error::Error;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use nestsig_config::{Address, Name, PolicyConfig};
use nestsig_musig::Taproot;
use nestsig_node::signer::{Approval, ApprovalRequest, Signer};
use nestsig_proto::v1::approver_client::ApproverClient;
use nestsig_proto::v1::{self, ApproveRequest};
use nestsig_runtime::{Dependency, Handle};
use nestsig_tls::{
    Credentials, FilteredChannel, Target, create_channel, create_endpoint, remove_status_details,
};
use nestsig_wire::machine::Metric;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

const MAX_RESPONSE_BYTES: usize = 1 << 20;
const MAX_LOGGED_REASON_BYTES: usize = 1024;
/// How often a call is sent again that a closing connection did not deliver.
const MAX_RESEND_COUNT: usize = 3;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The connection to the approver that the current policy names. After a failed reload that names
/// another one, both must approve.
pub(crate) struct Approver {
    credentials: Credentials,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    channels: Vec<(Name, Address, FilteredChannel)>,
    added_channel_count: u64,
    is_up: bool,
    /// Indexed by [`Approval`].
    call_counts: [u64; 3],
    total_call_duration: Duration,
}

impl State {
    /// Changes with each decision and each new approver.
    fn get_progress(&self) -> [u64; 3] {
        let [approved, denied, _] = self.call_counts;
        [approved, denied, self.added_channel_count]
    }
}

impl Approver {
    pub(crate) fn new(credentials: Credentials) -> Arc<Self> {
        Arc::new(Self { credentials, state: Mutex::default() })
    }

    /// Directs later calls to the approver in `policy`. The connection runs on the calling thread,
    /// which should be the signer's, so that a call needs no thread switch. Returns whether the
    /// approver is a new one.
    pub(crate) fn set_policy(&self, policy: &PolicyConfig) -> bool {
        let approver = policy.get_approver();
        self.lock_state().channels.retain(|(name, address, _)| Some((name, address)) == approver);
        self.add_policy(policy)
    }

    /// Like [`set_policy`](Self::set_policy), but keeps consulting the current approver too.
    pub(crate) fn add_policy(&self, policy: &PolicyConfig) -> bool {
        let Some(approver @ (name, address)) = policy.get_approver() else { return false };
        let State { channels, added_channel_count, .. } = &mut *self.lock_state();
        let is_new = channels.iter().all(|(name, address, _)| (name, address) != approver);
        if is_new {
            let channel = create_channel(
                &self.credentials,
                Target::for_node(name, address),
                create_endpoint(),
            );
            *added_channel_count += 1;
            channels.push((name.clone(), address.clone(), remove_status_details(channel)));
        }
        is_new
    }

    /// Keeps the connection open, and the health metric and `signer` current while nothing is signed. An approver
    /// need not implement the gRPC health service.
    pub(crate) async fn probe_periodically(self: Arc<Self>, signer: Handle<Signer>) {
        loop {
            let progress = self.lock_state().get_progress();
            let results = join_all(self.list_channels().into_iter().map(check_health)).await;
            let has_failed = results.contains(&false);
            self.lock_state().is_up = !results.is_empty() && !has_failed;
            let approver = self.clone();
            signer.apply_update(Box::new(move |signer, _| {
                // An overloaded approver can fail a probe while it decides requests.
                signer.set_approver_down(
                    has_failed && approver.lock_state().get_progress() == progress,
                )
            }));
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    /// Starts a call and passes its result to `signer`. The calls per nonce are bounded, so the nonce
    /// quotas bound their number.
    pub(crate) fn request_approval(
        self: &Arc<Self>,
        request: ApprovalRequest,
        signer: &Handle<Signer>,
    ) {
        let (approver, signer) = (self.clone(), signer.clone());
        tokio::spawn(async move {
            let started_at = Instant::now();
            let (approval, reason) = match approver.call_approver(&request).await {
                Ok(response) if response.is_approved => (Approval::Approved, None),
                Ok(response) => (Approval::Denied, Some(response.reason)),
                Err(error) => (Approval::Unavailable, Some(error.to_string())),
            };
            if let Some(reason) = reason {
                let reason = &reason[..reason.floor_char_boundary(MAX_LOGGED_REASON_BYTES)];
                let (tree, channel) = (&request.enrollment.tree_name, request.selector.channel);
                tracing::warn!(tree, channel, ?approval, ?reason, "the approver did not approve");
            }
            signer.apply_update(Box::new(move |signer, now| {
                signer.handle_approval(now, request.id, approval)
            }));
            let mut state = approver.lock_state();
            state.call_counts[approval as usize] += 1;
            state.total_call_duration += started_at.elapsed();
        });
    }

    async fn call_approver(&self, request: &ApprovalRequest) -> Result<v1::ApproveResponse> {
        let ask_all = async {
            let mut approval = None;
            for channel in self.list_channels() {
                let response = send_request(channel, request).await?;
                if !response.is_approved {
                    return Ok(response);
                }
                approval = Some(response);
            }
            approval.context("the policy names no approver")
        };
        tokio::time::timeout(request.timeout, ask_all).await?
    }

    fn list_channels(&self) -> Vec<FilteredChannel> {
        self.lock_state().channels.iter().map(|(.., channel)| channel.clone()).collect()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Dependency for Approver {
    fn get_name(&self) -> &str {
        "approver"
    }

    /// A signer without its approver still answers, with refusals.
    fn is_ready(&self) -> bool {
        true
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let state = self.lock_state();
        let is_up = state.is_up || state.channels.is_empty();
        metrics.extend([
            Metric::new(
                "signer_approver_up",
                "0 if the policy's approver does not answer",
                is_up.into(),
            ),
            Metric::new(
                "signer_approver_call_seconds_total",
                "Duration of approver calls",
                state.total_call_duration.as_secs_f64(),
            ),
        ]);
        for (approval, label) in [
            (Approval::Approved, "approved"),
            (Approval::Denied, "denied"),
            (Approval::Unavailable, "failed"),
        ] {
            let count = state.call_counts[approval as usize] as f64;
            metrics.push(
                Metric::new("signer_approver_calls_total", "Finished approver calls", count)
                    .with_label("result", label),
            );
        }
    }
}

async fn check_health(channel: FilteredChannel) -> bool {
    let mut client = HealthClient::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES);
    match tokio::time::timeout(PROBE_TIMEOUT, client.check(HealthCheckRequest::default())).await {
        Ok(Ok(response)) => response.get_ref().status() == ServingStatus::Serving,
        Ok(Err(status)) => status.code() == tonic::Code::Unimplemented,
        Err(_) => false,
    }
}

async fn send_request(
    channel: FilteredChannel,
    request: &ApprovalRequest,
) -> Result<v1::ApproveResponse> {
    let mut client = ApproverClient::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES);
    let message = encode_request(request);
    let request_id = message.compute_request_id();
    let mut resend_count = 0;
    let response = loop {
        match client.approve(message.clone()).await {
            Err(status) if resend_count < MAX_RESEND_COUNT && is_unprocessed(&status) => {
                resend_count += 1
            }
            result => break result?.into_inner(),
        }
    };
    ensure!(
        !response.is_approved || response.request_id == request_id,
        "request_id: expected {} as computed from the request's fields, got {}",
        hex::encode(&request_id),
        if response.request_id.is_empty() {
            "none; an approver must compute it, not copy it"
        } else {
            "that of another request"
        }
    );
    Ok(response)
}

/// Returns whether the approver cannot have received the call (RFC 9113, section 8.7).
fn is_unprocessed(status: &tonic::Status) -> bool {
    std::iter::successors(status.source(), |&error| error.source()).any(|error| {
        error.downcast_ref().is_some_and(hyper::Error::is_canceled)
            || error.downcast_ref::<h2::Error>().is_some_and(|error| {
                error.is_remote()
                    && (error.is_go_away() || error.reason() == Some(h2::Reason::REFUSED_STREAM))
            })
    })
}

fn encode_request(request: &ApprovalRequest) -> ApproveRequest {
    let ApprovalRequest { enrollment, selector, message, policy_data, .. } = request;
    ApproveRequest {
        tree: enrollment.tree_name.clone(),
        tree_key: Bytes::from_owner(enrollment.key_path.tree_key().to_bytes()),
        channel: selector.channel,
        taproot: selector.taproot.map(|taproot| v1::Taproot {
            merkle_root: match taproot {
                Taproot::Bip86 => None,
                Taproot::MerkleRoot(root) => Some(Bytes::from_owner(root)),
            },
        }),
        counterparty_key: selector
            .counterparty
            .map(|other| Bytes::from_owner(other.key.to_bytes())),
        message: message.clone(),
        policy_data: policy_data.clone(),
        request_id: Bytes::new(),
        salt: Bytes::from_owner(request.id.salt),
    }
}
