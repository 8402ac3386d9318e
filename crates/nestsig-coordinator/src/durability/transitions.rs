//! The changes of a store's settings that a coordinator makes by itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use nestsig_chain::{Heads, ListVersion, Settings, WitnessId, WitnessList, compute_quorum_size};
use nestsig_store::Configuration;

use super::history::History;
use super::witness_links::WitnessLinks;

/// The base advances after this many commits, so a store keeps up to twice as many confirmed links.
const BASE_INTERVAL_COMMITS: u64 = 4096;

/// Decides which settings follow the present ones.
#[derive(Default)]
pub(super) struct Transitions {
    /// The configured witnesses, as of the last time that each of them answered or was listed.
    configured_ids: BTreeSet<WitnessId>,
    /// Whether the store has yet to list them. Each list is installed once, so that coordinators with
    /// different configurations do not take turns.
    is_list_pending: bool,
}

impl Transitions {
    /// Returns the first settings of a store that has none, if every witness answers and none knows the store.
    pub(super) fn create_first_settings(
        owner: Arc<str>,
        salt: [u8; 16],
        links: &WitnessLinks,
    ) -> Option<Configuration> {
        let (current, configured_count) = links.list_configured_ids();
        let is_unknown = links.iterate_replies().all(|reply| reply.checkpoint.heads.is_empty());
        (is_unknown && configured_count > 0 && current.len() == configured_count).then(|| {
            let witnesses = WitnessList { current, ..WitnessList::default() };
            let addresses = links.list_addresses(&witnesses);
            let settings = Settings { owner, salt, witnesses, addresses, ..Settings::default() };
            Configuration {
                expected_settings: None,
                required: Heads::default(),
                settings: settings.to_value(),
                first_kept: Heads::default(),
            }
        })
    }

    /// Returns the next change of `settings`, which `history` has and a quorum has confirmed.
    pub(super) fn create_next_settings(
        &mut self,
        settings: &Settings,
        history: &History,
        links: &WitnessLinks,
    ) -> Option<Configuration> {
        let (mut ids, configured_count) = links.list_configured_ids();
        let has_quorum = ids.len() >= compute_quorum_size(configured_count);
        ids.extend(links.list_silent_voters(settings));
        let is_list_known = has_quorum && ids.len() == configured_count;
        if is_list_known && ids != self.configured_ids {
            (self.configured_ids, self.is_list_pending) = (ids, true);
        }
        let WitnessList { current, next, version } = &settings.witnesses;
        let version = ListVersion { index: version.index + 1, ..*version };
        self.is_list_pending &= *current != self.configured_ids;
        let (confirmed, mut first_kept) = (&history.get_confirmed().heads, Heads::default());
        let replace_list = |current: &BTreeSet<_>, next| {
            let witnesses = WitnessList { current: current.clone(), next, version };
            let mut addresses = links.list_addresses(&witnesses);
            addresses.extend(settings.addresses.clone());
            addresses.retain(|id, _| witnesses.contains(id));
            Settings { witnesses, addresses, ..settings.clone() }
        };
        let next_settings = if let Some(next) = next {
            replace_list(next, None)
        } else if self.is_list_pending
            && is_list_known
            && settings.witnesses.has_quorum(|id| links.has_reply(id, |_| true))
        {
            replace_list(current, Some(self.configured_ids.clone()))
        } else if confirmed.count_commits() >= settings.base.count_commits() + BASE_INTERVAL_COMMITS
        {
            first_kept = settings.base.clone();
            Settings { base: confirmed.clone(), ..settings.clone() }
        } else {
            return None;
        };
        Some(Configuration { first_kept, ..create_configuration(&next_settings, history) })
    }
}

/// Returns the change from the confirmed settings of `history` to `settings`.
pub(super) fn create_configuration(settings: &Settings, history: &History) -> Configuration {
    Configuration {
        expected_settings: history.get_settings_value().cloned(),
        required: history.get_confirmed().heads.clone(),
        settings: settings.to_value(),
        first_kept: Heads::default(),
    }
}
