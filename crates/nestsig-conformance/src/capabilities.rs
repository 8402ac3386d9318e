//! The checks of the optional capabilities.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use nestsig_musig::{Contribution, KeySelector, PublicKey};
use nestsig_node::synthetic_tree::SyntheticTree;
use nestsig_wire::outbox::Outbox;
use nestsig_wire::report::{Reason, open_report};
use nestsig_wire::reservation_id::has_replica_tag;
use nestsig_wire::{
    AttemptId, Capabilities, ChildRecord, FetchAndSignRequest, FetchRequest, MAX_POLICY_DATA_BYTES,
    NonceState, ParentRecord, RequestHeader,
};

use crate::checks::{TREE_KEY, add_counterparty, list_checks, prepare_with_new_nonce};
use crate::link::PreparedRequest;
use crate::listing::{check_pages, check_relist};
use crate::{Check, ChildLink, Device};

/// The checks for a signer whose announcement contains the given capabilities.
pub const CAPABILITY_CHECKS: &[(Capabilities, &[Check])] = &[
    (
        Capabilities(0),
        list_checks! {
            "announces itself only on request, and alike on every link" => check_announcement,
        },
    ),
    (
        Capabilities::REPEAT,
        list_checks! {
            "repeats a partial signature byte for byte" => check_repeat,
            "ignores a repeat for another link or an unknown request" => check_repeat_scope,
        },
    ),
    (
        Capabilities::HINTS,
        list_checks! {
            "signs correctly with a right or a wrong hint" => check_hints,
        },
    ),
    (
        Capabilities::COMPACT_PATHS,
        list_checks! {
            "signs with a compact nonce path" => check_compact_paths,
            "refuses a compact nonce path with infinity" => check_compact_infinity,
        },
    ),
    (
        Capabilities::SIGN_DELTAS,
        list_checks! {
            "decodes Sign deltas, starting anew in each frame" => check_sign_deltas,
        },
    ),
    (
        Capabilities::LARGE_POLICY_DATA,
        list_checks! {
            "signs with 65,536 bytes of policy data" => check_large_policy_data,
        },
    ),
];

/// Like [`CAPABILITY_CHECKS`], for a signer that also supports BIP-327 counterparties.
pub const COUNTERPARTY_CAPABILITY_CHECKS: &[(Capabilities, &[Check])] = &[
    (
        Capabilities::REPLICA_TAGS,
        list_checks! {
            "ends a reserved nonce's ID with its replica tag" => check_replica_tags,
        },
    ),
    (
        Capabilities::LISTS,
        list_checks! {
            "lists the reservations of a range in pages" => check_pages,
            "asks for a new List when a link closes, and lists that link's reservations" => check_relist,
        },
    ),
    (
        Capabilities::ROOT_POINTS,
        list_checks! {
            "signs correctly with a right or a wrong root point" => check_root_points,
        },
    ),
    (
        Capabilities::FETCH,
        list_checks! {
            "answers a Fetch with the reserved nonce or a loss, and answers a Trace" => check_fetch,
        },
    ),
    (
        Capabilities::FETCH_AND_SIGN,
        list_checks! {
            "signs a FetchAndSign only with the expected nonce, and binds that" => check_fetch_and_sign,
        },
    ),
    (
        Capabilities::BINDING,
        list_checks! {
            "repeats the reply of a reserved nonce only for an identical request" => check_binding,
        },
    ),
];

const HINT_KINDS: [&str; 5] = ["right", "negated", "unrelated", "zero", "out-of-range"];

/// Signs once. Records take effect in order, so the signer has then handled all earlier ones.
async fn synchronize_link(link: &mut ChildLink, device: &Device) -> Result<u64> {
    let prepared = prepare_with_new_nonce(link, &device.trees.flat).await?;
    link.sign_request(&prepared).await?;
    Ok(prepared.request.header.request_id)
}

async fn check_announcement(device: &Device) -> Result<()> {
    let unasked = ChildLink::open_as_parent(device, vec![device.trees.flat.parent_key()]).await?;
    ensure!(
        unasked.announcement.is_none(),
        "expected no announcement unless the hello asks for it"
    );
    let first = ChildLink::open(device).await?.announcement;
    let second = ChildLink::open(device).await?.announcement;
    ensure!(first == second, "expected {first:?} again, got {second:?}");
    Ok(())
}

async fn check_repeat(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    let prepared = prepare_with_new_nonce(&mut link, &device.trees.nested).await?;
    let request_id = prepared.request.header.request_id;
    link.send_requests([&prepared]);
    let expected = link.receive_record(Some(request_id)).await?;
    for _ in 0..2 {
        synchronize_link(&mut link, device).await?;
        link.send_records([ParentRecord::Repeat { request_id }]);
        let actual = link.receive_record(Some(request_id)).await.context("repeated reply")?;
        ensure!(actual == expected, "the repeated reply differs from the first");
    }
    Ok(())
}

async fn check_repeat_scope(device: &Device) -> Result<()> {
    let (mut owner, mut other) = (ChildLink::open(device).await?, ChildLink::open(device).await?);
    // `other` does not reach the second of these request IDs.
    synchronize_link(&mut owner, device).await?;
    let request_ids = [synchronize_link(&mut owner, device).await?, u64::MAX];
    other.send_records(request_ids.map(|request_id| ParentRecord::Repeat { request_id }));
    synchronize_link(&mut other, device).await?;
    for request_id in request_ids {
        ensure!(
            !other.has_unread_reply(request_id),
            "expected no reply for request ID {request_id}"
        );
    }
    Ok(())
}

async fn check_hints(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    for kind in HINT_KINDS {
        // A wrong hint must not affect another request of its batch either.
        let mut requests = Vec::new();
        for request_kind in [kind, "right"] {
            let mut prepared = prepare_with_new_nonce(&mut link, &device.trees.nested).await?;
            prepared.request.context.final_nonce_hint =
                Some(create_hint(request_kind, prepared.session.final_nonce, device)?);
            requests.push(prepared);
        }
        link.send_requests(&requests);
        link.expect_signatures(&requests).await.with_context(|| format!("{kind} hint"))?;
    }
    Ok(())
}

async fn check_compact_paths(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    let mut requests = Vec::new();
    for (tree, is_compact) in
        [(&device.trees.flat, true), (&device.trees.nested, true), (&device.trees.nested, false)]
    {
        let mut prepared = prepare_with_new_nonce(&mut link, tree).await?;
        if is_compact {
            prepared.request.context.nonce_path =
                tree.compact_nonce_path(&prepared.request.context)?;
        }
        requests.push(prepared);
    }
    link.send_requests(&requests);
    link.expect_signatures(&requests).await
}

async fn check_compact_infinity(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.nested);
    // The top level has a sum of 128 bytes and two digest differences.
    for offset in [192, 192 + 33] {
        let mut prepared = prepare_with_new_nonce(&mut link, tree).await?;
        let mut nonce_path = tree.compact_nonce_path(&prepared.request.context)?.to_vec();
        nonce_path[offset..][..33].fill(0);
        prepared.request.context.nonce_path = nonce_path.into();
        let result = link.expect_refusal(&prepared, Reason::InvalidContext).await;
        result.with_context(|| format!("infinity at offset {offset}"))?;
    }
    Ok(())
}

async fn check_sign_deltas(device: &Device) -> Result<()> {
    let (mut link, mut outbox) = (ChildLink::open(device).await?, Outbox::default());
    outbox.set_delta_support(true);
    for _ in 0..2 {
        let mut requests = Vec::new();
        for tree in [&device.trees.flat, &device.trees.nested] {
            for _ in 0..3 {
                requests.push(prepare_with_new_nonce(&mut link, tree).await?);
            }
        }
        // A request ID that decreases is sent whole.
        requests.swap(4, 5);
        let now = Instant::now();
        for prepared in &requests {
            outbox.push(now, &ParentRecord::Sign(prepared.request.clone()));
        }
        outbox.flush(now, |frame| link.send_frame(frame));
        link.expect_signatures(&requests).await?;
    }
    Ok(())
}

async fn check_root_points(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.counterparty);
    for kind in HINT_KINDS {
        let nonce = link.commit_nonce(tree, false).await?;
        let mut prepared = link.prepare_request(tree, nonce, add_counterparty(TREE_KEY)?)?;
        let root_point = prepared.session.root_point.context("expected a root point")?;
        prepared.request.context.final_nonce_hint = Some(prepared.session.final_nonce);
        prepared.request.context.root_point = Some(create_hint(kind, root_point, device)?);
        link.sign_request(&prepared).await.with_context(|| format!("{kind} root point"))?;
    }
    Ok(())
}

async fn check_replica_tags(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    let replica_id = link.announcement.context("expected an announcement")?.replica_id;
    let nonce_id = link.commit_nonce(&device.trees.counterparty, true).await?.id;
    link.send_records([ParentRecord::Release { nonce_id }]);
    synchronize_link(&mut link, device).await?;
    ensure!(
        has_replica_tag(&nonce_id, &replica_id),
        "expected nonce ID {} to end with the first 4 bytes of replica ID {}",
        hex::encode(nonce_id),
        hex::encode(replica_id)
    );
    Ok(())
}

/// Returns the header of a Fetch for `reservation_id`, and its reply.
async fn fetch_nonce(
    link: &mut ChildLink,
    tree: &SyntheticTree,
    reservation_id: AttemptId,
) -> Result<(RequestHeader, ChildRecord)> {
    let header = link.create_header(tree);
    link.send_records([ParentRecord::Fetch(FetchRequest {
        header,
        reservation_id,
        awaits_holders: true,
        accepts_cached: false,
        label: None,
    })]);
    Ok((header, link.receive_record(Some(header.request_id)).await?))
}

async fn check_fetch(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.counterparty);
    let header = link.create_header(tree);
    let (reservation_id, commit_id) = (header.attempt_id, header.request_id);
    link.send_records([ParentRecord::Commit { header, is_reserved: true }]);
    let ChildRecord::Nonce { nonce_id, nonce, digest, .. } =
        link.receive_record(Some(commit_id)).await?
    else {
        bail!("reserved Commit: expected a nonce");
    };

    let mut link = ChildLink::open(device).await?;
    let (header, reply) = fetch_nonce(&mut link, tree, reservation_id).await?;
    ensure!(
        reply == ChildRecord::Nonce { request_id: header.request_id, nonce_id, nonce, digest },
        "Fetch: expected the Commit's reply again"
    );
    let header = link.create_header(tree);
    link.send_records([ParentRecord::Trace { header }]);
    let reply = link.receive_record(Some(header.request_id)).await?;
    ensure!(
        matches!(reply, ChildRecord::NonceState { state: NonceState::Live, .. }),
        "Trace: expected the state live"
    );

    link.send_records([ParentRecord::Release { nonce_id }]);
    let (header, ChildRecord::Loss { report, .. }) =
        fetch_nonce(&mut link, tree, reservation_id).await?
    else {
        bail!("released nonce: expected a loss");
    };
    let (path, reason) = open_report(&SyntheticTree::get_audit_key(), &header.attempt_id, &report);
    ensure!(
        path.is_empty() && reason == Some(Reason::NonceLost),
        "expected a report of nonce_lost that names no child, got {reason:?} at {path:?}"
    );
    Ok(())
}

/// Sends `prepared`, whose nonce ID is the attempt ID of a reservation, as a FetchAndSign for `expected`.
fn send_fetch_and_sign(
    link: &mut ChildLink,
    tree: &SyntheticTree,
    prepared: &mut PreparedRequest,
    expected: &Contribution,
) -> u64 {
    prepared.request.header = link.create_header(tree);
    link.send_records([ParentRecord::FetchAndSign(Box::new(FetchAndSignRequest {
        nonce: expected.nonce.to_uncompressed(),
        digest: expected.digest,
        label: None,
        request: prepared.request.clone(),
    }))]);
    prepared.request.header.request_id
}

async fn expect_lost_state(link: &mut ChildLink, request_id: u64) -> Result<()> {
    let reply = link.receive_record(Some(request_id)).await?;
    let expected = ChildRecord::NonceState { request_id, state: NonceState::Lost };
    ensure!(reply == expected, "expected the state lost");
    Ok(())
}

async fn check_fetch_and_sign(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.counterparty);
    let header = link.create_header(tree);
    link.send_records([ParentRecord::Commit { header, is_reserved: true }]);
    let nonce = link.receive_nonce(header.request_id).await?;
    let (contribution, selector) = (nonce.contribution, add_counterparty(TREE_KEY)?);

    let mut link = ChildLink::open(device).await?;
    let mut prepared = link.prepare_request(tree, nonce, selector)?;
    prepared.request.nonce_id = header.attempt_id;
    let other = Contribution { digest: contribution.digest.map(|byte| !byte), ..contribution };
    let request_id = send_fetch_and_sign(&mut link, tree, &mut prepared, &other);
    expect_lost_state(&mut link, request_id).await.context("another digest")?;
    send_fetch_and_sign(&mut link, tree, &mut prepared, &contribution);
    link.expect_signatures(std::slice::from_ref(&prepared)).await?;
    let other_request = link.prepare_request(tree, nonce, selector)?;
    link.expect_refusal(&other_request, Reason::Conflict).await.context("another message")?;

    link.send_records([ParentRecord::Cancel { attempt_id: header.attempt_id }]);
    let request_id = send_fetch_and_sign(&mut link, tree, &mut prepared, &contribution);
    expect_lost_state(&mut link, request_id).await.context("cancelled nonce")
}

async fn check_large_policy_data(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    let mut prepared = prepare_with_new_nonce(&mut link, &device.trees.nested).await?;
    prepared.request.context.policy_data = vec![9; MAX_POLICY_DATA_BYTES].into();
    link.sign_request(&prepared).await.map(drop)
}

async fn check_binding(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.counterparty);
    let nonce = link.commit_nonce(tree, true).await?;
    let mut prepared = link.prepare_request(tree, nonce, add_counterparty(TREE_KEY)?)?;
    link.sign_request(&prepared).await?;

    // Only one partial signature verifies for a request, so a valid reply has the same bytes.
    let mut link = ChildLink::open(device).await?;
    prepared.request.header = link.create_header(tree);
    prepared.request.context.policy_data = "other policy data".into();
    link.sign_request(&prepared).await.context("identical request")?;

    let (selector, message) =
        (prepared.request.context.selector, prepared.request.context.message.clone());
    // Another nonce path gives other session values. Signing them would leak the key.
    let other_tree = tree.replace_sibling_nonces()?;
    let other_path =
        link.prepare_requests(&other_tree, [(nonce, selector, message.clone())])?.remove(0);
    ensure!(
        other_path.request.context.nonce_path != prepared.request.context.nonce_path,
        "expected new sibling nonces"
    );
    link.expect_refusal(&other_path, Reason::Conflict).await.context("another nonce path")?;
    let other_channel = KeySelector { channel: Some(1), ..selector };
    let others = link.prepare_requests(
        tree,
        [(nonce, other_channel, message), (nonce, selector, "other message".into())],
    )?;
    for (other, field) in others.iter().zip(["selector", "message"]) {
        link.expect_refusal(other, Reason::Conflict)
            .await
            .with_context(|| format!("another {field}"))?;
    }
    prepared.request.header = link.create_header(tree);
    link.sign_request(&prepared).await.context("identical request after a conflict")?;

    link.send_records([ParentRecord::Release { nonce_id: nonce.id }]);
    prepared.request.header = link.create_header(tree);
    link.expect_refusal(&prepared, Reason::NonceLost).await.context("released nonce")
}

/// Returns the hint of one of the `HINT_KINDS` for `point`.
fn create_hint(kind: &str, point: [u8; 64], device: &Device) -> Result<[u8; 64]> {
    Ok(match kind {
        "right" => point,
        "negated" => negate_point(&point)?,
        "unrelated" => device.key.to_uncompressed(),
        "zero" => [0; 64],
        _ => [0xff; 64],
    })
}

fn negate_point(point: &[u8; 64]) -> Result<[u8; 64]> {
    let mut compressed = PublicKey::from_uncompressed(point)?.to_bytes();
    compressed[0] ^= 1;
    Ok(PublicKey::from_bytes(&compressed)?.to_uncompressed())
}
