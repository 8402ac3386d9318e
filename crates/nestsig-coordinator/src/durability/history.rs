//! The newest snapshot's chain and settings, and how much of it the witnesses have confirmed.

use std::sync::Arc;

use bytes::Bytes;
use nestsig_chain::{Chain, Checkpoint, Heads, Proposal, Settings, WitnessList};
use nestsig_store::{Horizon, Snapshot};
use nestsig_wire::DecodeError;

use super::witness_links::WitnessLinks;

/// The snapshots of an intact store are totally ordered, so one chain contains them all. A snapshot that
/// does not fit empties the history, until another one has brought all links that the store keeps.
#[derive(Default)]
pub(super) struct History {
    is_loaded: bool,
    chain: Chain,
    checkpoint: Checkpoint,
    settings: Option<(Bytes, Arc<Settings>)>,
    /// The first heads that were seen with the present branch, phase and witness list.
    settings_heads: Heads,
    horizon: Horizon,
    /// The latest checkpoint that a quorum has held. It outlasts a replaced chain.
    confirmed: Checkpoint,
    /// The list at `confirmed`, or a later one.
    confirmed_witnesses: WitnessList,
}

impl History {
    pub(super) fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    pub(super) fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    pub(super) fn get_chain(&self) -> &Chain {
        &self.chain
    }

    pub(super) fn get_confirmed(&self) -> &Checkpoint {
        &self.confirmed
    }

    pub(super) fn get_confirmed_witnesses(&self) -> &WitnessList {
        &self.confirmed_witnesses
    }

    pub(super) fn get_horizon(&self) -> Horizon {
        self.horizon
    }

    pub(super) fn get_settings(&self) -> Option<&Arc<Settings>> {
        self.settings.as_ref().map(|(_, settings)| settings)
    }

    pub(super) fn get_settings_value(&self) -> Option<&Bytes> {
        self.settings.as_ref().map(|(value, _)| value)
    }

    /// Returns the heads below which the next snapshot may omit links.
    pub(super) fn get_since(&self) -> Heads {
        if self.is_loaded { self.checkpoint.heads.clone() } else { Heads::default() }
    }

    /// Returns the links that a caller's write requires. It may acknowledge or delete any intent that is
    /// confirmed, and a fork can have the same intent with another effect.
    pub(super) fn get_required(&self) -> Heads {
        // A recovery has examined the intents of earlier branches.
        let is_same_branch = self.confirmed.branch == self.checkpoint.branch;
        if is_same_branch { self.confirmed.heads.clone() } else { Heads::default() }
    }

    /// Returns the settings in `snapshot`.
    pub(super) fn decode_settings(
        &self,
        snapshot: &Snapshot,
    ) -> Result<Option<Arc<Settings>>, DecodeError> {
        match (&snapshot.settings, &self.settings) {
            (None, _) => Ok(None),
            (Some(value), Some((known, settings))) if value == known => Ok(Some(settings.clone())),
            (Some(value), _) => Ok(Some(Settings::from_value(value.clone())?.into())),
        }
    }

    /// Takes a `snapshot` with `settings` that was requested with `since`. Returns whether it fits.
    pub(super) fn record_snapshot(
        &mut self,
        snapshot: &Snapshot,
        settings: Option<Arc<Settings>>,
        since: &Heads,
    ) -> bool {
        let checkpoint = snapshot.get_checkpoint();
        let is_successor = self.is_loaded && self.chain.extend_with(&snapshot.chain);
        if !is_successor {
            // It is linearizable, so only a replaced store can have returned less than `since`.
            if self.is_loaded
                && self.chain.contains(&checkpoint.heads)
                && checkpoint.heads.dominates(since)
            {
                return true;
            }
            self.is_loaded = since.is_empty();
            if !self.is_loaded {
                return false;
            }
            self.chain = snapshot.chain.clone();
            self.settings = None;
        }
        let previous = self.get_settings().cloned();
        if let (Some(previous), Some(settings)) = (&previous, &settings)
            && previous.base != settings.base
        {
            self.chain.prune_links(&previous.base);
        }
        let select_fields = |settings: &Settings| {
            (settings.branch, settings.witnesses.clone(), settings.phase.clone())
        };
        if previous != settings
            && previous.as_deref().map(select_fields) != settings.as_deref().map(select_fields)
        {
            self.settings_heads = checkpoint.heads.clone();
        }
        self.settings = snapshot.settings.clone().zip(settings);
        (self.checkpoint, self.horizon) = (checkpoint, snapshot.horizon);
        is_successor
    }

    pub(super) fn contains(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.branch == self.checkpoint.branch && self.has_links(&checkpoint.heads)
    }

    /// Like [`Self::contains`], also for the links before the present branch.
    pub(super) fn has_links(&self, heads: &Heads) -> bool {
        self.is_loaded && self.chain.contains(heads)
    }

    /// Returns whether `checkpoint`, which it contains, has every confirmed checkpoint that a witness held
    /// when it returned `reply`. Up to a confirmed checkpoint no hash matters, since those form one history.
    pub(super) fn covers_reply(&self, checkpoint: &Checkpoint, reply: &Checkpoint) -> bool {
        if reply.branch != checkpoint.branch {
            return reply.branch < checkpoint.branch && self.contains(&self.confirmed);
        }
        let is_covered = |(index, link): (_, nestsig_chain::Link)| {
            self.chain.has_link(index, link)
                || link.sequence <= self.confirmed.heads.get_link(index).sequence
                    && self.contains(&self.confirmed)
        };
        checkpoint.heads.dominates(&reply.heads) && reply.heads.iterate_links().all(is_covered)
    }

    /// Returns whether a quorum has held `checkpoint` or a descendant.
    pub(super) fn is_confirmed(&self, checkpoint: &Checkpoint) -> bool {
        self.confirmed.supersedes(checkpoint)
            && self.contains(checkpoint)
            && self.contains(&self.confirmed)
    }

    /// Returns whether a confirmed checkpoint has the present branch, phase and witness list.
    pub(super) fn are_settings_confirmed(&self) -> bool {
        !self.settings_heads.is_empty()
            && self.confirmed.heads.dominates(&self.settings_heads)
            && self.contains(&self.confirmed)
    }

    /// Advances the confirmed checkpoint to the store's base, and to what a quorum of `voters` holds.
    pub(super) fn update_confirmed(&mut self, voters: &WitnessList, links: &WitnessLinks) {
        let Some(settings) = self.get_settings().filter(|_| self.is_loaded) else { return };
        let base = Checkpoint { branch: settings.branch, heads: settings.base.clone() };
        // The base of another deployment's store must never reach these witnesses.
        if !base.heads.is_empty()
            && base.supersedes(&self.confirmed)
            && links.iterate_replies().any(|reply| voters.contains(&reply.witness_id))
        {
            self.set_confirmed(base, voters);
        }
        let held: Vec<_> = links.iterate_held().filter(|(_, held)| self.contains(held)).collect();
        for (_, candidate) in &held {
            let holds_candidate = |id: &_| {
                held.iter().any(|(holder, held)| *holder == id && held.supersedes(candidate))
            };
            // Below `settings_heads`, another list may apply.
            if candidate.supersedes(&self.confirmed)
                && candidate.heads.dominates(&self.settings_heads)
                && voters.has_quorum(holds_candidate)
            {
                self.set_confirmed((*candidate).clone(), voters);
            }
        }
    }

    fn set_confirmed(&mut self, checkpoint: Checkpoint, voters: &WitnessList) {
        self.confirmed = checkpoint;
        if self.confirmed_witnesses != *voters {
            self.confirmed_witnesses = voters.clone();
        }
    }

    /// Returns the proposal of the newest checkpoint.
    pub(super) fn create_proposal(&self) -> Proposal {
        let chain = if self.contains(&self.confirmed) {
            self.chain.copy_suffix(&self.confirmed.heads)
        } else {
            self.chain.clone()
        };
        let witnesses = self.get_settings().map(|settings| settings.witnesses.clone());
        Proposal { branch: self.checkpoint.branch, chain, witnesses: witnesses.unwrap_or_default() }
    }
}
