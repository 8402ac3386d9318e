//! Takes a request through inspection, the state and the audit log.
//!
//! A signer's replicas, attempts and hedges ask the same question several times. Those calls share
//! one inspection and one line of the log, which only saves work: the state is exact without it.
//!
//! A repeat gets another line only after a restart, a reload or with another result. A line has these fields:
//!
//! | Field | Meaning |
//! |---|---|
//! | `time`, `signer`, `tree`, `channel`, `message`, `message_id` | The request |
//! | `decision`, `reason` | `approved` or `refused`, and the rule with its values |
//! | `kind` | `wallet`, `local_commitment`, `remote_commitment`, `close` or `splice`. It and the following are absent unless the message matches `policy_data`. |
//! | `txid`, `fee_sat`, `outputs` | Except for a commitment. `txid` needs a PSBT with only native segwit inputs. Each output has `destination`, `amount_sat` and `is_own`. |
//! | `funding_outpoint`, `number`, `local_balance_msat`, `remote_balance_msat`, `outgoing_htlc_msat`, `incoming_htlc_msat`, `htlc_count` | A commitment |
//! | `counted` | What the approval added to `wallet_sat`, `channels_sat` and `funding_sat` of `status` |

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bitcoin::hashes::{Hash, sha256};
use nestsig_host::audit_log::{AuditLog, encode_line};
use nestsig_host::process::count_cores;
use nestsig_proto::v1::{ApproveRequest, ApproveResponse};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::inspection::{Details, Inspection, inspect_request};
use crate::recent::RecentEntries;
use crate::state::{Amounts, Verdict, Writer};
use crate::{Config, Policy};

/// Up to this size, `policy_data` takes about a millisecond. That is a commitment with 32 HTLCs.
const MAX_SMALL_BYTES: usize = 2048;
const MAX_SMALL_CALL_COUNT: usize = 16_384;
const MAX_LARGE_CALL_COUNT: usize = 1024;
/// The memory of an inspection is at most this, and a small multiple of the size of `policy_data`.
const INSPECTION_BYTES: usize = 512;
const MESSAGE_ID_BYTES: usize = 16;

/// Decides the requests of one signer's replicas.
pub struct Approver {
    rules: Mutex<Rules>,
    state: Writer,
    audit_log: Arc<AuditLog>,
    small_calls: Arc<Semaphore>,
    large_calls: Arc<Semaphore>,
    /// Large requests get half of the cores, so that they never delay the others.
    large_inspections: Semaphore,
}

struct Rules {
    policy: Arc<Policy>,
    /// Inspected under `policy`, by the request's ID without its salt.
    questions: RecentEntries<tokio::sync::Mutex<Question>>,
}

#[derive(Default)]
struct Question {
    inspection: Option<Inspection>,
    /// The latest verdict, and when it was complete with its line in the log.
    answer: Option<(Verdict, Instant)>,
}

#[derive(Serialize)]
struct AuditEntry<'a> {
    signer: &'a str,
    tree: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    channel: Option<u32>,
    #[serde(with = "hex")]
    message: &'a [u8],
    /// The start of the message's SHA-256 hash.
    #[serde(with = "hex")]
    message_id: &'a [u8],
    decision: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a String>,
    #[serde(flatten)]
    details: &'a Details,
    #[serde(skip_serializing_if = "Option::is_none")]
    counted: Option<&'a Amounts>,
}

impl Approver {
    /// Loads the policy, and opens the state and the audit log.
    pub fn open(config: &Config) -> Result<Arc<Self>> {
        let policy = Policy::load(config)?.into();
        Ok(Arc::new(Self {
            rules: Mutex::new(Rules { policy, questions: RecentEntries::new() }),
            state: Writer::open(&config.state_file)?,
            audit_log: AuditLog::open(&config.audit_log)?,
            small_calls: Semaphore::new(MAX_SMALL_CALL_COUNT).into(),
            large_calls: Semaphore::new(MAX_LARGE_CALL_COUNT).into(),
            large_inspections: Semaphore::new((count_cores() / 2).max(1)),
        }))
    }

    /// Returns the policy in force.
    pub fn get_policy(&self) -> Arc<Policy> {
        self.rules.lock().policy.clone()
    }

    /// Applies `policy` to the calls that arrive from now on.
    pub fn set_policy(&self, policy: Policy) {
        let rules = Rules { policy: policy.into(), questions: RecentEntries::new() };
        // Freed after the lock is released.
        let _previous = std::mem::replace(&mut *self.rules.lock(), rules);
    }

    pub(crate) fn is_signer_allowed(&self, name: &str) -> bool {
        self.rules.lock().policy.signers.iter().any(|signer| signer.as_str() == name)
    }

    /// Decides `request` of the signer `signer`. An error is no decision.
    pub async fn decide_request(
        self: &Arc<Self>,
        signer: Arc<str>,
        request: ApproveRequest,
    ) -> Result<ApproveResponse> {
        let is_large = request.policy_data.len() > MAX_SMALL_BYTES;
        let calls = if is_large { &self.large_calls } else { &self.small_calls };
        let permit = calls.clone().try_acquire_owned().context("too many calls are in progress")?;
        let (approver, request_id) = (self.clone(), request.compute_request_id());
        let (sender, receiver) = tokio::sync::oneshot::channel();
        // The task outlasts a cancelled call, so that each change of the state gets its line.
        tokio::spawn(async move {
            let verdict = approver.find_verdict(&signer, request, || sender.is_closed()).await;
            drop((approver, permit));
            drop(sender.send(verdict));
        });
        let verdict = receiver.await??;
        Ok(ApproveResponse {
            is_approved: verdict.is_ok(),
            reason: verdict.err().unwrap_or_default(),
            request_id,
        })
    }

    async fn find_verdict(
        &self,
        signer: &str,
        request: ApproveRequest,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Verdict> {
        let (received_at, size_bytes) = (Instant::now(), request.policy_data.len());
        let request = ApproveRequest { salt: Default::default(), ..request };
        let key = request.compute_request_id()[..].try_into()?;
        let (policy, question) = {
            let Rules { policy, questions } = &mut *self.rules.lock();
            (policy.clone(), questions.get_or_insert(key, INSPECTION_BYTES + size_bytes))
        };
        let Question { inspection, answer } = &mut *question.lock().await;
        if let Some((verdict, _)) =
            answer.as_ref().filter(|(_, answered_at)| *answered_at > received_at)
        {
            return Ok(verdict.clone());
        }
        let Inspection { details, operation } = match inspection {
            Some(inspection) => inspection,
            None if size_bytes <= MAX_SMALL_BYTES => {
                inspection.insert(inspect_request(&policy, &request))
            }
            None => {
                let _permit = self.large_inspections.acquire().await?;
                ensure!(!is_cancelled(), "the call is cancelled");
                let (policy, request) = (policy.clone(), request.clone());
                inspection.insert(
                    tokio::task::spawn_blocking(move || inspect_request(&policy, &request)).await?,
                )
            }
        };
        let verdict = match operation {
            Ok(operation) => {
                self.state.apply_operation(operation.clone(), policy.get_limits()).await?
            }
            Err(reason) => Err(reason.clone()),
        };
        let is_repeat = match (answer.take(), &verdict) {
            (Some((Ok(_), _)), Ok(counted)) => *counted == Amounts::default(),
            (previous, _) => previous.is_some_and(|(previous, _)| previous == verdict),
        };
        if !is_repeat {
            let line = encode_line(&AuditEntry {
                signer,
                tree: &request.tree,
                channel: request.channel,
                message: &request.message,
                message_id: &sha256::Hash::hash(&request.message)[..MESSAGE_ID_BYTES],
                decision: if verdict.is_ok() { "approved" } else { "refused" },
                reason: verdict.as_ref().err(),
                details,
                counted: verdict.as_ref().ok(),
            })?;
            ensure!(self.audit_log.append_lines(vec![line]).await, "cannot write the audit log");
        }
        *answer = Some((verdict.clone(), Instant::now()));
        Ok(verdict)
    }
}
