//! Checks the nonce sums that may contain infinity, which another party can always cause.

use anyhow::{Context, Result};
use nestsig_musig::{Contribution, Counterparty, KeySelector, PublicNonce};
use secp256k1::PublicKey;

use crate::checks::{TREE_KEY, add_counterparty};
use crate::{ChildLink, Device, IssuedNonce};

/// The points of a sum that are infinity. With both, a counterparty's session has `R = G`.
const INFINITE_INDEXES: [&[usize]; 3] = [&[0], &[1], &[0, 1]];

fn get_point(nonce: &PublicNonce, index: usize) -> Result<PublicKey> {
    Ok(PublicKey::from_slice(&nonce.to_bytes()[33 * index..][..33])?)
}

fn replace_points(
    nonce: &PublicNonce,
    indexes: &[usize],
    compute_point: impl Fn(usize) -> Result<PublicKey>,
) -> Result<PublicNonce> {
    let mut bytes = nonce.to_bytes();
    for &index in indexes {
        bytes[33 * index..][..33].copy_from_slice(&compute_point(index)?.serialize());
    }
    Ok(PublicNonce::from_bytes(&bytes)?)
}

pub(crate) async fn check_infinite_top_sum(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.flat);
    for indexes in INFINITE_INDEXES {
        let issued = link.commit_nonce(tree, false).await?;
        let own_nonce = issued.contribution.nonce;
        let nonce_path = link.prepare_request(tree, issued, TREE_KEY)?.request.context.nonce_path;
        let sum = PublicNonce::from_uncompressed(nonce_path[..128].try_into()?)?;
        // A signer sees only the sum, so it does not matter which summand changes.
        let nonce = replace_points(&own_nonce, indexes, |index| {
            Ok(get_point(&own_nonce, index)?.combine(&get_point(&sum, index)?.negate())?)
        })?;
        let contribution = Contribution { nonce, ..issued.contribution };
        let mut prepared =
            link.prepare_request(tree, IssuedNonce { contribution, ..issued }, TREE_KEY)?;
        prepared.session.nonce = own_nonce;
        link.sign_request(&prepared).await.with_context(|| format!("points {indexes:?}"))?;
    }
    Ok(())
}

pub(crate) async fn check_negated_nonce(device: &Device) -> Result<()> {
    let (mut link, tree) = (ChildLink::open(device).await?, &device.trees.counterparty);
    let selector = add_counterparty(TREE_KEY)?;
    for indexes in INFINITE_INDEXES {
        let issued = link.commit_nonce(tree, true).await?;
        let session = link.prepare_request(tree, issued, selector)?.session;
        let tree_nonce = session.tree_nonce.context("expected the tree's public nonce")?;
        let nonce = replace_points(&tree_nonce, indexes, |index| {
            Ok(get_point(&tree_nonce, index)?.negate())
        })?;
        let counterparty = selector.counterparty.map(|other| Counterparty { nonce, ..other });
        let prepared =
            link.prepare_request(tree, issued, KeySelector { counterparty, ..selector })?;
        link.sign_request(&prepared).await.with_context(|| format!("points {indexes:?}"))?;
    }
    Ok(())
}
