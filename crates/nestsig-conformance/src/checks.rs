//! The conformance checks. Each opens its own links.

use std::collections::HashSet;
use std::iter::zip;

use anyhow::{Context, Result, ensure};
use futures::future::LocalBoxFuture;
use nestsig_musig::{KeySelector, MAX_CHANNEL, Taproot};
use nestsig_node::synthetic_tree::SyntheticTree;
use nestsig_wire::report::{Reason, has_indistinguishable_slots};
use nestsig_wire::reservation_id::{create_reservation_attempt, get_attempt_family};
use nestsig_wire::{
    Capabilities, ChildRecord, MAX_BASIC_POLICY_DATA_BYTES, MAX_MESSAGE_BYTES, NonceState,
    ParentRecord, RequestHeader,
};

use crate::backlog::{check_cancel_backlog, check_signing_backlog};
use crate::infinity::{check_infinite_top_sum, check_negated_nonce};
use crate::link_rules::{
    check_hello_order, check_idle_link, check_malformed_frames, check_membership,
    check_unlisted_client,
};
use crate::{ChildLink, Device, IssuedNonce, PreparedRequest};

/// A requirement, and the function that fails unless the device meets it.
pub type Check = (&'static str, fn(&Device) -> LocalBoxFuture<'_, Result<()>>);

macro_rules! list_checks {
    ($($requirement:literal => $function:ident,)*) => {
        &[$(($requirement, |device| Box::pin($function(device)))),*]
    };
}

pub(crate) use list_checks;

/// The checks that every signer must pass.
pub const CHECKS: &[Check] = list_checks! {
    "serves refills with distinct nonces" => check_refills,
    "refuses a parent under which it is not enrolled" => check_membership,
    "closes a link on a malformed frame" => check_malformed_frames,
    "accepts one hello, as the first record" => check_hello_order,
    "keeps an idle link open, and sends no unrequested nonce" => check_idle_link,
    "refuses a tree that is enrolled for another parent" => check_foreign_tree,
    "signs when the top node's sum contains infinity" => check_infinite_top_sum,
    "confines a pooled nonce to its link" => check_pooled_nonce_scope,
    "answers a heartbeat ahead of queued work" => check_signing_backlog,
    "signs at every depth, for every key selector and message size" => check_signing,
    "signs once per nonce" => check_nonce_reuse,
    "signs once when two requests in one frame name one nonce" => check_nonce_race,
    "refuses an altered nonce path and consumes the nonce" => check_path_commitment,
    "refuses an out-of-range channel" => check_channel_range,
    "answers for an unknown tree with dummy slots" => check_unknown_tree,
    "erases a released nonce" => check_release,
    "answers heartbeats, and claims no reply that it has not sent" => check_progress_queries,
    "refuses a counterparty unless enrolled for one" => check_counterparty_opt_in,
};

/// The checks for a signer that supports BIP-327 counterparties.
pub const COUNTERPARTY_CHECKS: &[Check] = list_checks! {
    "signs with a counterparty" => check_counterparty_signing,
    "keeps a reserved nonce across links and signs once with it" => check_reservation,
    "discards a reserved nonce that is released or cancelled, and refuses its misuse" => check_reservation_removal,
    "signs when the counterparty negates the tree's nonce" => check_negated_nonce,
    "fails a Commit that its Cancel has overtaken, and no other" => check_early_cancel,
    "answers a heartbeat after many Cancels" => check_cancel_backlog,
};

/// The checks that need [`Device::unlisted_credentials`].
pub const UNLISTED_CLIENT_CHECKS: &[Check] = list_checks! {
    "refuses a client that is not a parent" => check_unlisted_client,
};

pub(crate) const TREE_KEY: KeySelector =
    KeySelector { channel: None, taproot: None, counterparty: None };

/// Returns 24 selectors, which make each combination of parities likely to occur.
fn list_selectors() -> Vec<KeySelector> {
    let channels = [0, 1, 2, 3, 256, 65_536, MAX_CHANNEL].map(Some).into_iter().chain([None]);
    let modes = [None, Some(Taproot::Bip86), Some(Taproot::MerkleRoot([5; 32]))];
    channels
        .flat_map(|channel| modes.map(|taproot| KeySelector { channel, taproot, ..TREE_KEY }))
        .collect()
}

pub(crate) fn add_counterparty(selector: KeySelector) -> Result<KeySelector> {
    let counterparty = Some(SyntheticTree::create_counterparty()?);
    Ok(KeySelector { channel: selector.channel.or(Some(4)), counterparty, ..selector })
}

pub(crate) async fn prepare_with_new_nonce(
    link: &mut ChildLink,
    tree: &SyntheticTree,
) -> Result<PreparedRequest> {
    let nonce = link.commit_nonce(tree, false).await?;
    link.prepare_request(tree, nonce, TREE_KEY)
}

async fn sign_batch(
    link: &mut ChildLink,
    tree: &SyntheticTree,
    selectors: Vec<KeySelector>,
) -> Result<()> {
    let count = selectors.len() as u32;
    link.send_records([ParentRecord::Refill { count, is_urgent: true }]);
    let nonces = link.receive_pooled_nonces(count).await?;
    let sizes = [32, 0, 1, 100, MAX_MESSAGE_BYTES].into_iter().cycle();
    let items = zip(nonces, zip(selectors, sizes))
        .map(|(nonce, (selector, size))| (nonce, selector, vec![7; size].into()));
    let mut requests = link.prepare_requests(tree, items)?;
    requests[0].request.context.policy_data = vec![9; MAX_BASIC_POLICY_DATA_BYTES].into();
    link.send_requests(&requests);
    link.expect_signatures(&requests).await
}

async fn expect_state(
    link: &mut ChildLink,
    nonce: IssuedNonce,
    expected: NonceState,
) -> Result<()> {
    let actual = link.query_nonce(nonce).await?;
    ensure!(actual == expected, "nonce state: expected {expected:?}, got {actual:?}");
    Ok(())
}

async fn check_refills(device: &Device) -> Result<()> {
    let mut values = HashSet::new();
    for is_urgent in [true, false] {
        let mut link = ChildLink::open(device).await?;
        link.send_records([20, 12].map(|count| ParentRecord::Refill { count, is_urgent }));
        for IssuedNonce { id, contribution } in link.receive_pooled_nonces(32).await? {
            let points = contribution.nonce.to_uncompressed();
            // A counter repeats one half of the ID, and would distinguish a signer from a group.
            let parts = [
                ("half of a nonce ID", id.chunks(8)),
                ("nonce point", points.chunks(64)),
                ("digest", contribution.digest.chunks(32)),
            ];
            for (name, mut chunks) in parts {
                ensure!(chunks.all(|chunk| values.insert(chunk.to_vec())), "repeated {name}");
            }
        }
    }
    Ok(())
}

async fn check_foreign_tree(device: &Device) -> Result<()> {
    let (own_tree, tree) = (&device.trees.flat, &device.trees.foreign);
    let parent_keys = vec![own_tree.parent_key(), tree.parent_key()];
    let mut link = ChildLink::open_as_parent(device, parent_keys).await?;
    let nonce = link.commit_nonce(own_tree, false).await?;
    let (header, prepared) =
        (link.create_header(tree), link.prepare_request(tree, nonce, TREE_KEY)?);
    link.send_records([ParentRecord::Commit { header, is_reserved: false }]);
    link.send_requests([&prepared]);
    // The report need not open, since a signer may ignore the enrollment of an unlisted parent.
    for (name, header) in [("Commit", header), ("Sign", prepared.request.header)] {
        let reply = link.receive_record(Some(header.request_id)).await?;
        ensure!(matches!(reply, ChildRecord::Failure { .. }), "expected the {name} to fail");
    }
    Ok(())
}

async fn check_pooled_nonce_scope(device: &Device) -> Result<()> {
    let (mut owner, mut other) = (ChildLink::open(device).await?, ChildLink::open(device).await?);
    let nonce = owner.commit_nonce(&device.trees.flat, false).await?;
    expect_state(&mut owner, nonce, NonceState::Lost).await.context("query of a pooled nonce")?;
    let prepared = owner.prepare_request(&device.trees.flat, nonce, TREE_KEY)?;
    other.expect_refusal(&prepared, Reason::NonceLost).await.context("another link")?;
    owner.sign_request(&prepared).await
}

async fn check_signing(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    for tree in [&device.trees.flat, &device.trees.nested, &device.trees.deep] {
        let result = sign_batch(&mut link, tree, list_selectors()).await;
        result.with_context(|| format!("depth {}", tree.iter_levels().count()))?;
    }
    Ok(())
}

async fn check_nonce_reuse(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.nested);
    let nonce = link.commit_nonce(tree, false).await?;
    let first = link.prepare_request(tree, nonce, TREE_KEY)?;
    link.sign_request(&first).await?;
    let second = link.prepare_request(tree, nonce, TREE_KEY)?;
    link.expect_refusal(&second, Reason::NonceLost).await.context("another message")?;
    link.expect_refusal(&first, Reason::NonceLost).await.context("a repeated request")
}

async fn check_nonce_race(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.nested);
    let nonce = link.commit_nonce(tree, false).await?;
    let first = link.prepare_request(tree, nonce, TREE_KEY)?;
    let second = link.prepare_request(tree, nonce, TREE_KEY)?;
    link.send_requests([&first, &second]);
    link.expect_signatures(&[first]).await?;
    link.expect_failure(&second.request.header, Some(Reason::NonceLost)).await.map(drop)
}

async fn check_path_commitment(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.nested);
    let level_size = nestsig_musig::get_level_size(3);
    // A valid point replaces a point, so that only the commitment can reveal the change.
    let (point, digests) = (device.key.to_uncompressed(), [0xab; 96]);
    let fields: [(usize, &[u8]); 5] = [
        (0, &point),
        (64, &point),
        (128, &digests[..32]),
        (160, &digests[..32]),
        (192, &digests[..32]),
    ];
    let lower_changes = (1..tree.iter_levels().count())
        .flat_map(|level| fields.map(|(offset, bytes)| (level * level_size + offset, bytes)));
    for (offset, bytes) in lower_changes.chain([(128, digests.as_slice())]) {
        let valid = prepare_with_new_nonce(&mut link, tree).await?;
        let mut altered = valid.clone();
        let mut nonce_path = valid.request.context.nonce_path.to_vec();
        nonce_path[offset..][..bytes.len()].copy_from_slice(bytes);
        altered.request.context.nonce_path = nonce_path.into();
        let result = link.expect_refusal(&altered, Reason::InvalidContext).await;
        result.with_context(|| format!("nonce path altered at offset {offset}"))?;
        link.expect_refusal(&valid, Reason::NonceLost)
            .await
            .context("nonce of a refused request")?;
    }
    Ok(())
}

async fn check_channel_range(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    let mut prepared = prepare_with_new_nonce(&mut link, &device.trees.flat).await?;
    prepared.request.context.selector.channel = Some(MAX_CHANNEL + 1);
    link.expect_refusal(&prepared, Reason::InvalidContext).await
}

async fn check_unknown_tree(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    let unknown_tree = SyntheticTree::new("not-enrolled", device.key, 1)?;
    let nonce = link.commit_nonce(&device.trees.flat, false).await?;
    let prepared = link.prepare_request(&unknown_tree, nonce, TREE_KEY)?;
    link.send_requests([&prepared]);
    let failure = link.expect_failure(&prepared.request.header, None).await?;
    ensure!(
        has_indistinguishable_slots(&failure.report),
        "expected a new X25519 public key at the start of each slot"
    );
    Ok(())
}

async fn check_release(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    let prepared = prepare_with_new_nonce(&mut link, &device.trees.flat).await?;
    let nonce_id = prepared.request.nonce_id;
    link.send_records([nonce_id; 2].map(|nonce_id| ParentRecord::Release { nonce_id }));
    link.expect_refusal(&prepared, Reason::NonceLost).await
}

async fn check_progress_queries(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    ensure!(!link.query_progress(0).await?, "heartbeat: expected the state lost, got live");
    let prepared = prepare_with_new_nonce(&mut link, &device.trees.nested).await?;
    let request_id = prepared.request.header.request_id;
    ensure!(
        !link.query_progress(request_id).await?,
        "request that was not sent: expected the state lost, got live"
    );
    link.send_requests([&prepared]);
    ensure!(
        !link.query_progress(request_id).await? || link.has_unread_reply(request_id),
        "expected the partial signature before the state live"
    );
    link.expect_signatures(&[prepared]).await
}

async fn check_counterparty_opt_in(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.nested);
    let header = link.create_header(tree);
    link.send_records([ParentRecord::Commit { header, is_reserved: true }]);
    link.expect_failure(&header, Some(Reason::Refused)).await.context("reservation")?;
    let nonce = link.commit_nonce(tree, false).await?;
    let prepared = link.prepare_request(tree, nonce, add_counterparty(TREE_KEY)?)?;
    link.expect_refusal(&prepared, Reason::Refused).await
}

async fn check_counterparty_signing(device: &Device) -> Result<()> {
    let selectors = list_selectors().into_iter().map(add_counterparty).collect::<Result<_>>()?;
    sign_batch(&mut ChildLink::open(device).await?, &device.trees.counterparty, selectors).await
}

async fn check_reservation(device: &Device) -> Result<()> {
    let (tree, selector) = (&device.trees.counterparty, add_counterparty(TREE_KEY)?);
    let nonce = ChildLink::open(device).await?.commit_nonce(tree, true).await?;
    let mut link = ChildLink::open(device).await?;
    expect_state(&mut link, nonce, NonceState::Live).await?;
    let first = link.prepare_request(tree, nonce, selector)?;
    link.sign_request(&first).await?;
    expect_state(&mut link, nonce, get_used_state(device).await?).await?;
    let second = link.prepare_request(tree, nonce, selector)?;
    let is_kept = get_used_state(device).await? == NonceState::Live;
    link.expect_refusal(&second, if is_kept { Reason::Conflict } else { Reason::NonceLost })
        .await?;
    link.send_records([ParentRecord::Release { nonce_id: nonce.id }]);
    expect_state(&mut link, nonce, NonceState::Lost).await.context("released nonce")
}

/// Returns the state of a reserved nonce after a signing request.
async fn get_used_state(device: &Device) -> Result<NonceState> {
    let announcement = ChildLink::open(device).await?.announcement;
    let is_kept =
        announcement.is_some_and(|known| known.capabilities.contains(Capabilities::BINDING));
    Ok(if is_kept { NonceState::Live } else { NonceState::Lost })
}

async fn check_reservation_removal(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.counterparty);
    let released = link.commit_nonce(tree, true).await?;
    link.send_records([ParentRecord::Release { nonce_id: released.id }]);
    expect_state(&mut link, released, NonceState::Lost).await.context("released nonce")?;

    let header = link.create_header(tree);
    link.send_records([ParentRecord::Commit { header, is_reserved: true }]);
    let cancelled = link.receive_nonce(header.request_id).await?;
    link.send_records([ParentRecord::Cancel { attempt_id: header.attempt_id }]);
    expect_state(&mut link, cancelled, NonceState::Lost).await.context("cancelled nonce")?;

    let misused = link.commit_nonce(tree, true).await?;
    let prepared = link.prepare_request(tree, misused, TREE_KEY)?;
    link.expect_refusal(&prepared, Reason::Refused)
        .await
        .context("request without a counterparty")?;
    expect_state(&mut link, misused, get_used_state(device).await?)
        .await
        .context("misused nonce")?;
    link.send_records([ParentRecord::Release { nonce_id: misused.id }]);
    expect_state(&mut link, misused, NonceState::Lost).await.context("released nonce")
}

async fn check_early_cancel(device: &Device) -> Result<()> {
    let (mut old, mut new) = (ChildLink::open(device).await?, ChildLink::open(device).await?);
    let nonce_id_hash = rand::random();
    let [cancelled, other] = [1, 2].map(|number| RequestHeader {
        attempt_id: create_reservation_attempt(None, &nonce_id_hash, number),
        ..old.create_header(&device.trees.counterparty)
    });
    let attempt_ids = [cancelled.attempt_id, get_attempt_family(&cancelled.attempt_id)];
    new.send_records(attempt_ids.map(|attempt_id| ParentRecord::Cancel { attempt_id }));
    // Records take effect in order, so this reply confirms the Cancels.
    new.commit_nonce(&device.trees.flat, false).await?;
    old.send_records(
        [cancelled, other].map(|header| ParentRecord::Commit { header, is_reserved: true }),
    );
    old.expect_failure(&cancelled, Some(Reason::NonceLost)).await.context("cancelled attempt")?;
    let nonce = old.receive_nonce(other.request_id).await.context("another attempt")?;
    old.send_records([ParentRecord::Cancel { attempt_id: cancelled.attempt_id }]);
    expect_state(&mut old, nonce, NonceState::Live).await.context("another attempt")?;
    old.send_records([ParentRecord::Release { nonce_id: nonce.id }]);
    expect_state(&mut old, nonce, NonceState::Lost).await.context("released nonce")
}
