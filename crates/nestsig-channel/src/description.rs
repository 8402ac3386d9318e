//! Turns a request's `description` into its `policy_data`.
//!
//! An approver tells only its owner why it refuses. So the node's mistakes are caught here, with
//! the approver's own code, before the request binds a nonce.

use nestsig_bolt::{DescribedTransaction, Description};

use crate::error::ensure_valid;
use crate::{Error, Result, SigningRequest};

/// With more HTLCs, rebuilding a commitment would block the runtime for over a millisecond.
const MAX_INLINE_HTLC_COUNT: usize = 32;

/// What a call signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TransactionKind {
    RemoteCommitment,
    LocalCommitment { number: u64 },
    Close,
    Splice,
}

/// Sets `policy_data` to `description`, for a funding output with the x-only key `output_key`.
pub(crate) async fn attach_description(
    request: &mut SigningRequest,
    description: Box<Description>,
    expected_kind: TransactionKind,
    output_key: [u8; 32],
) -> Result<()> {
    ensure_valid!(request.policy_data.is_empty(), "policy_data: expected none with a description");
    let (kind, htlc_count) = match description.get_fields()?.1 {
        DescribedTransaction::Commitment(commitment) => match commitment.is_local {
            true => (
                TransactionKind::LocalCommitment { number: commitment.number },
                commitment.htlcs.len(),
            ),
            false => (TransactionKind::RemoteCommitment, commitment.htlcs.len()),
        },
        DescribedTransaction::Close(_) => (TransactionKind::Close, 0),
        DescribedTransaction::Splice(_) => (TransactionKind::Splice, 0),
    };
    ensure_valid!(kind == expected_kind, "description: expected {expected_kind:?}, got {kind:?}");
    request.policy_data = description.encode_policy_data();
    let compute_sighash = move || description.build_spend(&output_key).map(|spend| spend.sighash);
    let sighash = if htlc_count <= MAX_INLINE_HTLC_COUNT {
        compute_sighash()?
    } else {
        let result = tokio::task::spawn_blocking(compute_sighash).await;
        result.map_err(|error| Error::InvalidCall(format!("description: {error}")))??
    };
    ensure_valid!(
        sighash == request.sighash,
        "sighash: expected {}, that of the description, got {}",
        hex::encode(sighash),
        hex::encode(request.sighash)
    );
    Ok(())
}
