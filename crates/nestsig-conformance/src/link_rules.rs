//! Checks who may open a link, and what closes one.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use nestsig_wire::{MAX_MESSAGE_BYTES, ParentRecord, encode_frame};
use tonic::{Code, Status};

use crate::checks::prepare_with_new_nonce;
use crate::{ChildLink, Device};

/// By default, a gRPC server closes a connection at its fourth ping without data.
const IDLE_DURATION: Duration = Duration::from_secs(5);

fn expect_closed_link<T>(result: Result<T>, expected: Code) -> Result<()> {
    let Err(error) = result else { bail!("expected the link to close, got a record") };
    match error.downcast_ref::<Status>() {
        Some(status) if status.code() == expected => Ok(()),
        _ => Err(error.context(format!("expected the status {expected:?}"))),
    }
}

pub(crate) async fn check_membership(device: &Device) -> Result<()> {
    let result = ChildLink::open_as_parent(device, vec![device.trees.nested.tree_key()]).await;
    expect_closed_link(result, Code::FailedPrecondition)
}

pub(crate) async fn check_unlisted_client(device: &Device) -> Result<()> {
    let parent_credentials =
        device.unlisted_credentials.clone().context("expected `unlisted_credentials`")?;
    let result = ChildLink::open(&Device { parent_credentials, ..device.clone() }).await;
    expect_closed_link(result, Code::PermissionDenied)
}

pub(crate) async fn check_hello_order(device: &Device) -> Result<()> {
    let hello = ParentRecord::Hello { parent_keys: vec![device.trees.flat.parent_key()] };
    let frame = encode_frame([ParentRecord::Refill { count: 0, is_urgent: true }, hello.clone()]);
    expect_closed_link(ChildLink::open_with_frame(device, frame).await, Code::FailedPrecondition)
        .context("a record before the hello")?;
    let mut link = ChildLink::open(device).await?;
    link.send_records([hello]);
    expect_closed_link(link.commit_nonce(&device.trees.flat, false).await, Code::FailedPrecondition)
        .context("a second hello")
}

pub(crate) async fn check_malformed_frames(device: &Device) -> Result<()> {
    let tree = &device.trees.flat;
    let mut oversized = prepare_with_new_nonce(&mut ChildLink::open(device).await?, tree).await?;
    oversized.request.context.message = vec![7; MAX_MESSAGE_BYTES + 1].into();
    let frames = [
        ("unknown record type", Bytes::from_static(&[0xff])),
        ("truncated record", Bytes::from_static(&[4, 0, 0])),
        ("flag value 2", Bytes::from_static(&[2, 0, 0, 0, 0, 2])),
        ("oversized message", encode_frame([ParentRecord::Sign(oversized.request)])),
    ];
    for (description, frame) in frames {
        let mut link = ChildLink::open(device).await?;
        link.send_frame(frame);
        expect_closed_link(link.commit_nonce(tree, false).await, Code::FailedPrecondition)
            .context(description)?;
    }
    Ok(())
}

pub(crate) async fn check_idle_link(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    link.send_records([ParentRecord::Refill { count: 1, is_urgent: true }]);
    link.receive_nonce(0).await?;
    tokio::time::sleep(IDLE_DURATION).await;
    link.query_progress(0).await?;
    ensure!(!link.has_unread_reply(0), "expected 1 nonce for a Refill of 1, got more");
    Ok(())
}
