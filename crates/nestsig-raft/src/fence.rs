//! Commits that only append a link.
//!
//! The store's witnesses know nothing but the chain. Once they have confirmed such a link, they refuse every disk
//! from before it, and the commits of a member that has missed it.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use nestsig_store::{Entry, Horizon, INTENT_KEY_PREFIX};

use crate::batcher::{CALL_TIMEOUT, CallParameters};
use crate::member::Member;
use crate::replica::Replica;
use crate::runtime::generate_random_number;
use crate::types::{Command, build_head_only_bound};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the deletion of a random key that has no record, so that no other history gets the same link.
pub(crate) fn build_fence_command() -> Command {
    let key = [INTENT_KEY_PREFIX, &generate_random_number().to_be_bytes()].concat();
    let records = vec![Entry::new(key, Bytes::new())].into();
    Command::Expire { horizon: Horizon::default(), records }
}

/// Commits a link if `replica` has rejoined without a member, which may hold a commit that this side has lost.
pub(crate) async fn fence_missing_members(member: &Member, replica: &Replica) -> Infallible {
    while replica.needs_fence.load(Ordering::Relaxed) {
        let branch = replica.state_machine.get_head_state().get_checkpoint().branch;
        let parameters =
            CallParameters { branch, since: build_head_only_bound(), ..CallParameters::default() };
        let operation = parameters.build_write(build_fence_command());
        match member.router.execute_operation(operation, CALL_TIMEOUT).await {
            Ok(outcome) if outcome.log_id.is_some() => {
                replica.needs_fence.store(false, Ordering::Relaxed)
            }
            _ => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
    std::future::pending().await
}
