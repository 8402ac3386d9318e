//! Checks that queued work does not delay a heartbeat, for which a parent would blame the signer.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use nestsig_node::synthetic_tree::SyntheticTree;
use nestsig_wire::{AttemptId, ChildRecord, ParentRecord};
use tokio::time::timeout;

use crate::checks::TREE_KEY;
use crate::{ChildLink, Device};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(500);
/// A stall of either machine delays one heartbeat, and a defect delays all.
const MAX_MEASUREMENT_COUNT: usize = 3;
const REFILL_COUNT: u32 = 4096;
const SIGN_COUNT: usize = 256;
const RESERVATION_COUNT: usize = 2048;
/// Below the number of reports that a signer seals per second for a full quota.
const COMMITS_PER_FRAME: usize = 64;
const CANCEL_COUNT: usize = 16_384;
/// A signer that sends no due nonce for this long has reached its quota.
const REFILL_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) async fn check_signing_backlog(device: &Device) -> Result<()> {
    expect_timely_answer(|| measure_refill_backlog(device)).await.context("after a Refill")?;
    expect_timely_answer(|| measure_signing_backlog(device)).await.context("after Signs")
}

pub(crate) async fn check_cancel_backlog(device: &Device) -> Result<()> {
    expect_timely_answer(|| measure_cancel_backlog(device)).await
}

async fn expect_timely_answer(measure_delay: impl AsyncFn() -> Result<Duration>) -> Result<()> {
    let mut delays = Vec::new();
    for _ in 0..MAX_MEASUREMENT_COUNT {
        match measure_delay().await? {
            delay if delay <= HEARTBEAT_TIMEOUT => return Ok(()),
            delay => delays.push(delay),
        }
    }
    bail!("expected an answer within {HEARTBEAT_TIMEOUT:?}, got answers after {delays:.1?}")
}

async fn measure_heartbeat(link: &mut ChildLink) -> Result<Duration> {
    let start = Instant::now();
    link.query_progress(0).await?;
    Ok(start.elapsed())
}

async fn measure_refill_backlog(device: &Device) -> Result<Duration> {
    let mut link = ChildLink::open(device).await?;
    link.send_records([ParentRecord::Refill { count: REFILL_COUNT, is_urgent: true }]);
    measure_heartbeat(&mut link).await
}

async fn measure_signing_backlog(device: &Device) -> Result<Duration> {
    let mut link = ChildLink::open(device).await?;
    link.send_records([ParentRecord::Refill { count: SIGN_COUNT as u32, is_urgent: true }]);
    let mut nonces = link.receive_pooled_nonces(1).await?;
    while nonces.len() < SIGN_COUNT
        && let Ok(nonce) = timeout(REFILL_TIMEOUT, link.receive_nonce(0)).await
    {
        nonces.push(nonce?);
    }
    let items = nonces.into_iter().map(|nonce| (nonce, TREE_KEY, Bytes::new()));
    let requests = link.prepare_requests(&device.trees.deep, items)?;
    link.send_requests(&requests);
    let delay = measure_heartbeat(&mut link).await?;
    link.expect_signatures(&requests).await?;
    Ok(delay)
}

async fn measure_cancel_backlog(device: &Device) -> Result<Duration> {
    let mut link = ChildLink::open(device).await?;
    let held_ids = reserve_nonces(&mut link, &device.trees.counterparty).await?;
    // Most of a parent's Cancels name attempts that the signer does not hold.
    let attempt_ids = rand::random_iter().take(CANCEL_COUNT - held_ids.len()).chain(held_ids);
    link.send_records(attempt_ids.map(|attempt_id| ParentRecord::Cancel { attempt_id }));
    measure_heartbeat(&mut link).await
}

/// Reserves `RESERVATION_COUNT` nonces, or as many as the quota allows. Returns the attempts sent.
async fn reserve_nonces(link: &mut ChildLink, tree: &SyntheticTree) -> Result<Vec<AttemptId>> {
    let (mut attempt_ids, mut is_full) = (Vec::new(), false);
    while attempt_ids.len() < RESERVATION_COUNT && !is_full {
        let headers = [(); COMMITS_PER_FRAME].map(|()| link.create_header(tree));
        link.send_records(headers.map(|header| ParentRecord::Commit { header, is_reserved: true }));
        for header in headers {
            let reply = link.receive_record(Some(header.request_id)).await?;
            is_full |= !matches!(reply, ChildRecord::Nonce { .. });
            attempt_ids.push(header.attempt_id);
        }
    }
    Ok(attempt_ids)
}
