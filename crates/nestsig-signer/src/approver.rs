//! A signer's gRPC client for its external approver.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_config::PolicyConfig;
use nestsig_musig::Taproot;
use nestsig_node::signer::{Approval, ApprovalRequest, Signer};
use nestsig_proto::v1::approver_client::ApproverClient;
use nestsig_proto::v1::{self, ApproveRequest};
use nestsig_runtime::Handle;
use nestsig_tls::{
    Credentials, FilteredChannel, Target, create_channel, create_endpoint, remove_status_details,
};

/// Refusals are logged at most this often. The metric `signer_refusals_total` counts all of them.
const LOG_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RESPONSE_BYTES: usize = 4096;

/// The connection to the approver that the current policy names. Clones share it.
#[derive(Clone)]
pub(super) struct Approver {
    credentials: Credentials,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    client: Option<ApproverClient<FilteredChannel>>,
    logged_at: Option<Instant>,
}

impl Approver {
    pub(super) fn new(credentials: Credentials, policy: &PolicyConfig) -> Self {
        let approver = Self { credentials, state: Arc::default() };
        approver.set_policy(policy);
        approver
    }

    /// Directs later calls to the approver in `policy`.
    pub(super) fn set_policy(&self, policy: &PolicyConfig) {
        self.lock_state().client = match policy {
            PolicyConfig::Approver { name, address, .. } => {
                let target = Target::for_node(name, address);
                let channel = create_channel(&self.credentials, target, create_endpoint());
                Some(
                    ApproverClient::new(remove_status_details(channel))
                        .max_decoding_message_size(MAX_RESPONSE_BYTES),
                )
            }
            _ => None,
        };
    }

    /// Starts a call and passes its result to `signer`. Each call belongs to one nonce, so the nonce
    /// quotas bound their number.
    pub(super) fn request_approval(&self, request: ApprovalRequest, signer: &Handle<Signer>) {
        let (approver, signer) = (self.clone(), signer.clone());
        tokio::spawn(async move {
            let (approval, reason) = match approver.call_approver(&request).await {
                Ok(response) if response.is_approved => (Approval::Approved, None),
                Ok(response) => (Approval::Denied, Some(response.reason)),
                Err(error) => (Approval::Unavailable, Some(error.to_string())),
            };
            if let Some(reason) = reason
                && approver.acquire_log_permit()
            {
                let (tree, channel) = (&request.enrollment.tree_name, request.selector.channel);
                tracing::warn!(tree, channel, ?approval, ?reason, "refusing to sign");
            }
            signer.apply_update(Box::new(move |signer, _| {
                signer.handle_approval(request.id, approval)
            }));
        });
    }

    async fn call_approver(
        &self,
        request: &ApprovalRequest,
    ) -> anyhow::Result<v1::ApproveResponse> {
        let Some(mut client) = self.lock_state().client.clone() else {
            anyhow::bail!("the policy names no approver");
        };
        let call = client.approve(encode_request(request));
        Ok(tokio::time::timeout(request.timeout, call).await??.into_inner())
    }

    fn acquire_log_permit(&self) -> bool {
        let logged_at = &mut self.lock_state().logged_at;
        let is_due = logged_at.is_none_or(|time| time.elapsed() >= LOG_INTERVAL);
        if is_due {
            *logged_at = Some(Instant::now());
        }
        is_due
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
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
    }
}
