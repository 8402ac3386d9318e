//! What the detector has found out about the store.

use std::sync::Arc;

use nestsig_chain::{Checkpoint, Heads, Settings, UnsupportedVersion, WitnessId};
use nestsig_store::Horizon;

use super::DiscardedRecords;

/// Whether the store's answers count.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum StoreState {
    /// Operations wait for a check.
    #[default]
    Unchecked,
    /// The last check has passed.
    Trusted,
    /// Too few witnesses answer, for this reason. Operations fail.
    Unwitnessed(String),
    /// The store may lack confirmed records, for this reason. Operations fail.
    Refused(String),
    /// A later release has changed its formats. Operations fail.
    Unsupported(UnsupportedVersion),
}

impl StoreState {
    /// Returns why operations fail.
    pub fn describe_failure(&self) -> Option<String> {
        match self {
            Self::Unchecked | Self::Trusted => None,
            Self::Unwitnessed(cause) => Some(format!("its witnesses cannot confirm it: {cause}")),
            Self::Unsupported(error) => Some(error.to_string()),
            Self::Refused(cause) => Some(format!(
                "it is refused: {cause}; bring back the current store, or accept the loss with \
                 `nestsig store recover --accept-data-loss`"
            )),
        }
    }
}

/// A coordinator's view of its store and the store's witnesses.
#[derive(Clone, Debug)]
pub struct StoreStatus {
    /// The result of the last check.
    pub state: StoreState,
    /// Whether the store has been read.
    pub is_loaded: bool,
    /// The latest settings that were read.
    pub settings: Option<Arc<Settings>>,
    /// Whether a quorum holds a checkpoint with the branch, phase and witness list of `settings`.
    pub are_settings_confirmed: bool,
    /// The latest horizon that was read.
    pub horizon: Horizon,
    /// The latest reply of each connected witness.
    pub witnessed: Vec<Checkpoint>,
    /// The authors of `witnessed`, in the same order.
    pub witness_ids: Vec<WitnessId>,
    /// The latest checkpoint that a quorum of the witnesses is known to have held.
    pub confirmed: Checkpoint,
    /// What this process's recoveries have discarded.
    pub discarded: DiscardedRecords,
    /// Whether a quorum of the configured witnesses is connected and has replied.
    pub has_configured_quorum: bool,
}

impl StoreStatus {
    /// Returns the heads of the witness that is furthest ahead, if a quorum has replied.
    pub fn find_latest_heads(&self) -> Option<Heads> {
        let checkpoints = self.witnessed.iter().filter(|_| self.has_configured_quorum);
        let latest = checkpoints.max_by_key(|checkpoint| checkpoint.get_position())?;
        Some(latest.heads.clone())
    }
}
