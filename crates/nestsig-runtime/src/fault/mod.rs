//! Fault injection and traffic capture on a node's inbound links, for tests.

mod capture;
mod hold;
mod injector;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::routing::put;
use axum::{Json, Router};
use http::StatusCode;
use nestsig_wire::machine::StateMachine;
use serde::{Deserialize, Serialize};

use crate::Monitor;
pub use capture::{CAPTURE_DIRECTORY_VARIABLE, CaptureEntry, CaptureKind, CaptureReader};
pub(crate) use injector::Injector;

const MAX_DELAY_MS: u64 = 3_600_000;
/// A longer round trip would time out the keepalives.
const MAX_LINK_DELAY_MS: u64 = 1000;

/// A change to the faults of a signer or group: the JSON body of `PUT /faults/{node}`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum Fault {
    /// Delays each reply record by `delay_ms`, independently with `probability`.
    Slow { probability: f64, delay_ms: u64 },
    /// Holds each signing request for `delay_ms` before the node sees it, independently with
    /// `probability`.
    Hold { probability: f64, delay_ms: u64 },
    /// Alters each outgoing partial signature, independently with `probability`.
    Corrupt { probability: f64 },
    /// Removes all faults and passes on the delayed records.
    Clear {},
}

impl Fault {
    /// Checks the ranges of the parameters.
    pub fn validate(&self) -> Result<(), String> {
        match *self {
            Self::Slow { probability, .. }
            | Self::Hold { probability, .. }
            | Self::Corrupt { probability }
                if !(0.0..=1.0).contains(&probability) =>
            {
                Err(format!("probability: expected 0 to 1, got {probability}"))
            }
            Self::Slow { delay_ms, .. } | Self::Hold { delay_ms, .. }
                if delay_ms > MAX_DELAY_MS =>
            {
                Err(format!("delay_ms: expected at most {MAX_DELAY_MS}, got {delay_ms}"))
            }
            _ => Ok(()),
        }
    }
}

pub(crate) fn create_router<M: StateMachine>() -> Router<Arc<Monitor<M>>> {
    Router::new()
        .route("/faults/{node}", put(put_fault))
        .route("/link-delay/{round_trip_ms}", put(put_link_delay))
}

async fn put_link_delay(Path(round_trip_ms): Path<u64>) -> Result<(), (StatusCode, String)> {
    if round_trip_ms > MAX_LINK_DELAY_MS {
        let reason =
            format!("round_trip_ms: expected 0 to {MAX_LINK_DELAY_MS}, got {round_trip_ms}");
        return Err((StatusCode::BAD_REQUEST, reason));
    }
    tracing::warn!(round_trip_ms, "link delay changed");
    nestsig_tls::set_link_delay(Duration::from_millis(round_trip_ms));
    Ok(())
}

async fn put_fault<M: StateMachine>(
    State(monitor): State<Arc<Monitor<M>>>,
    Path(name): Path<String>,
    Json(fault): Json<Fault>,
) -> Result<(), (StatusCode, String)> {
    fault.validate().map_err(|reason| (StatusCode::BAD_REQUEST, reason))?;
    let create_error = || (StatusCode::NOT_FOUND, format!("this process does not run {name:?}"));
    let node =
        monitor.nodes.iter().find(|node| node.get_name() == name).ok_or_else(create_error)?;
    node.call_driver(move |driver, now| driver.injector.set_fault(now, fault))
        .await
        .ok_or_else(create_error)
}
