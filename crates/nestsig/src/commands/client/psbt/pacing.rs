//! Runs a transaction's sessions within limits on the rate that the client does not know.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use nestsig_client::{Client, Error, ErrorCode, Request, Response, Session};
use nestsig_wire::report::Reason;

use crate::commands::client::SessionContext;

/// A signer's `max_signatures_per_second` is replenished in this time.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The command fails after this many consecutive rounds without a signature.
const MAX_FAILED_ROUND_COUNT: u32 = 5;

/// Returns the session of each request, which is paired with its input's index. A recorded failure is
/// repeated under a new ID.
pub(super) async fn run_sessions(
    client: &Client,
    requests: &mut [(usize, Request)],
    generate_id: impl Fn() -> String,
) -> Result<Vec<Session>> {
    let mut sessions = vec![None; requests.len()];
    let (mut round_size, mut failed_round_count) = (requests.len(), 0);
    while sessions.contains(&None) {
        let pending =
            requests.iter_mut().zip(&mut sessions).filter(|(_, session)| session.is_none());
        let round = Vec::from_iter(pending.take(round_size));
        let calls = round.iter().map(|((_, request), _)| request.clone());
        let results = client.execute_calls(calls.collect()).await;
        let signed_count = results.iter().flatten().count();
        let is_limited = signed_count < round.len();
        failed_round_count = if signed_count == 0 { failed_round_count + 1 } else { 0 };
        for (((index, request), session), result) in round.into_iter().zip(results) {
            match result {
                Ok(Response::Session(signed)) => *session = Some(signed),
                Ok(response) => bail!("expected a session, got {response:?}"),
                Err(error)
                    if is_over_limit(&error) && failed_round_count < MAX_FAILED_ROUND_COUNT =>
                {
                    if error.code() == ErrorCode::Failed {
                        *get_session_id(request) = generate_id();
                    }
                }
                Err(error) => {
                    return Err(error)
                        .context(SessionContext(get_session_id(request).clone()))
                        .with_context(|| format!("input {index}"));
                }
            }
        }
        round_size = compute_round_size(signed_count, is_limited);
        if is_limited {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
    Ok(sessions.into_iter().flatten().collect())
}

/// `request` must start a session.
pub(super) fn get_session_id(request: &mut Request) -> &mut String {
    match request {
        Request::Sign(request) => &mut request.session_id,
        Request::SignWithCounterparty(request) => &mut request.session_id,
        _ => unreachable!("expected a signing request"),
    }
}

/// Returns the size of the round after one that completed `signed_count` sessions. It grows again,
/// because an outage cannot be told from a limit.
fn compute_round_size(signed_count: usize, is_limited: bool) -> usize {
    if is_limited { signed_count.max(1) } else { 2 * signed_count }
}

/// A group with its own auditor hides the reason, and a slow approver has another, so every error
/// that is not recorded counts.
fn is_over_limit(error: &Error) -> bool {
    matches!(error.code(), ErrorCode::Overloaded | ErrorCode::OutcomeUnknown)
        || error.culprits.iter().any(|culprit| culprit.reason == Reason::RateLimited.as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_shrink_to_a_limit_and_grow_after_an_outage() {
        let mut round_size = 400;
        let sizes = [0, 400, 400, 400, 5, 5].map(|limit: usize| {
            round_size = compute_round_size(round_size.min(limit), round_size > limit);
            round_size
        });
        assert_eq!(sizes, [1, 2, 4, 8, 5, 10]);
    }
}
