//! The acceptance of a loss: a new branch fences every other copy, and the IDs that it may lack are closed.

use std::sync::Arc;

use nestsig_chain::{
    Chain, Checkpoint, Closure, Heads, ListVersion, Origin, Phase, Reply, Settings, WitnessList,
    compute_quorum_size,
};
use nestsig_store::Configuration;

use super::history::History;
use super::witness_links::WitnessLinks;
use crate::reservation::labels::STORE_ID_BYTES;

/// An operator's choices for `store recover`.
#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// IDs without a UUIDv7 stay usable only if they start with this.
    pub id_prefix: Option<Arc<str>>,
    /// Replaces the witnesses' latest time of a recorded UUIDv7 ID.
    pub cutoff_ms: Option<u64>,
    /// Whether the configured witnesses replace those that the store lists, which then fence nothing.
    pub replaces_witnesses: bool,
}

/// Returns the settings of a new branch above the store's and the witnesses'.
pub(super) fn begin_recovery(
    options: RecoveryOptions,
    owner: Arc<str>,
    mut salt: [u8; 16],
    unix_time_ms: u64,
    history: &History,
    links: &WitnessLinks,
) -> Result<Configuration, String> {
    let stored = history.get_settings().map(|settings| (**settings).clone()).unwrap_or_default();
    let is_own_store = stored.owner == owner;
    let branches = links.iterate_replies().map(|reply| reply.checkpoint.branch);
    let branch = branches.fold(stored.branch, u64::max) + 1;
    let witnesses = if options.replaces_witnesses {
        WitnessList {
            version: ListVersion { branch, index: 0 },
            ..list_configured_witnesses(links)?
        }
    } else if is_own_store {
        check_listed_witnesses(&stored.witnesses, links)?;
        select_latest_witnesses(Some(&stored.witnesses), links)?
    } else {
        select_latest_witnesses(None, links)?
    };
    let knows_store = |id: &_| links.has_reply(id, |reply| !reply.checkpoint.heads.is_empty());
    let has_evidence = !options.replaces_witnesses && witnesses.has_quorum(knows_store);
    let heads = history.get_checkpoint().heads.clone();
    let mut origin = stored.find_origin(history.get_chain());
    if !has_evidence {
        origin.chain = Chain::default();
    }
    // A witness that an interrupted recovery has moved names its earlier checkpoint as `replaced`.
    let is_in_chain = |reply: &Reply| {
        has_ancestor(&origin, &reply.checkpoint)
            || has_ancestor(&origin, &reply.replaced) && history.contains(&reply.checkpoint)
    };
    if origin.lacks_intents
        && !origin.is_confirmed
        && !witnesses.has_quorum(|id| links.has_reply(id, is_in_chain))
    {
        return Err(
            "this copy lacks write intents, and the witnesses cannot show that it is no fork, so its records \
             may contradict earlier answers; restore a complete backup, or a new one of the latest store"
                .into(),
        );
    }
    if !(is_own_store && has_evidence) {
        origin.checkpoint = Checkpoint::default();
    }
    // The witnesses know no ID from before the chain's first link. A copy without an origin may lack
    // those, so any ID up to the present may be lost.
    let min_cutoff_ms = (stored.closure.as_ref().map_or(0, |closure| closure.cutoff_ms))
        .max(if origin.checkpoint.heads.is_empty() { unix_time_ms } else { 0 });
    let earlier_closure = stored.closure.map(|closure| amend_closure(closure, &options));
    let closure = Closure {
        id: std::array::from_fn(|index| salt[index]),
        cutoff_ms: options.cutoff_ms.unwrap_or(min_cutoff_ms),
        open_prefixes: Vec::from_iter(options.id_prefix),
    };
    // Replaced witnesses fence nothing, so the earlier branch may still use its reservations.
    if is_own_store && !options.replaces_witnesses {
        salt[..STORE_ID_BYTES].copy_from_slice(&stored.salt[..STORE_ID_BYTES]);
    }
    let mut addresses = stored.addresses;
    addresses.extend(links.list_addresses(&witnesses));
    addresses.retain(|id, _| witnesses.contains(id));
    let settings = Settings {
        branch,
        salt,
        owner,
        witnesses,
        addresses,
        base: Heads::default(),
        closure: earlier_closure,
        phase: Phase::Recovering { origin, closure, is_cutoff_fixed: options.cutoff_ms.is_some() },
    };
    Ok(Configuration {
        expected_settings: history.get_settings_value().cloned(),
        // After a failover, the store may lack the records of `origin`.
        required: heads,
        settings: settings.to_value(),
        first_kept: Heads::default(),
    })
}

/// Returns whether a witness's `checkpoint` is `origin`, or precedes it.
fn has_ancestor(origin: &Origin, checkpoint: &Checkpoint) -> bool {
    !checkpoint.heads.is_empty() && origin.chain.contains(&checkpoint.heads)
}

/// Applies `options` to the `closure` of an earlier recovery. Its prefixes stay open, since nothing may be lost.
fn amend_closure(mut closure: Closure, options: &RecoveryOptions) -> Closure {
    let new_prefix =
        options.id_prefix.clone().filter(|prefix| !closure.open_prefixes.contains(prefix));
    closure.open_prefixes.extend(new_prefix);
    Closure { cutoff_ms: options.cutoff_ms.unwrap_or(closure.cutoff_ms), ..closure }
}

fn check_listed_witnesses(list: &WitnessList, links: &WitnessLinks) -> Result<(), String> {
    if list.has_quorum(|id| links.has_reply(id, |_| true)) {
        return Ok(());
    }
    Err(format!(
        "expected a quorum of the store's witnesses, but {}; if they are lost for good, stop every \
         other copy of the store and add --replace-witnesses",
        links.describe_witnesses(Some(list))
    ))
}

/// Returns those of `lists` that have voters and the highest version. They differ only after a fork.
fn find_latest_lists<'a>(lists: impl Iterator<Item = &'a WitnessList>) -> Vec<&'a WitnessList> {
    let mut lists = Vec::from_iter(lists.filter(|list| !list.current.is_empty()));
    let max_version = lists.iter().map(|list| list.version).max();
    lists.retain(|list| Some(list.version) == max_version);
    lists
}

/// Returns the latest of `stored` and the witnesses' lists, or the configured witnesses if there is none. A quorum
/// of each list has voted for its successor, so a list is the last one if a quorum of it returns no later one.
fn select_latest_witnesses(
    stored: Option<&WitnessList>,
    links: &WitnessLinks,
) -> Result<WitnessList, String> {
    let lists =
        find_latest_lists(links.iterate_replies().map(|reply| &reply.witnesses).chain(stored));
    let Some(&first) = lists.first() else { return list_configured_witnesses(links) };
    let fences_all_lists = |voters: &&WitnessList| {
        let is_vote = |id: &_| voters.contains(id) && links.has_reply(id, |_| true);
        lists.iter().all(|list| list.has_quorum(is_vote))
    };
    lists.iter().copied().find(fences_all_lists).cloned().ok_or_else(|| {
        format!(
            "the witnesses hold a later list than this copy, and no quorum of that list answers: {}; set \
             store.witnesses to the latest list, and if that is refused too, stop every other copy of the \
             store and the unlisted witnesses, and add --replace-witnesses",
            links.describe_witnesses(Some(first))
        )
    })
}

fn list_configured_witnesses(links: &WitnessLinks) -> Result<WitnessList, String> {
    let (current, configured_count) = links.list_configured_ids();
    let quorum_size = compute_quorum_size(configured_count);
    if current.len() < quorum_size {
        let witnesses = links.describe_witnesses(None);
        return Err(format!(
            "expected {quorum_size} of store.witnesses to answer, but {witnesses}"
        ));
    }
    Ok(WitnessList { current, ..WitnessList::default() })
}

/// How a recovery ends.
pub(super) struct RecoveryEnd {
    /// The settings with which the store serves again.
    pub(super) settings: Settings,
    /// The new closure, if the copy may be a fork. Its unconfirmed records must be invalidated first.
    pub(super) fork_closure: Option<Closure>,
}

/// Returns the end of a recovery, once a quorum is on its branch. No earlier branch can then answer, so these
/// replies cover everything that it has answered.
pub(super) fn finish_recovery(
    settings: &Settings,
    history: &History,
    links: &WitnessLinks,
) -> Option<RecoveryEnd> {
    let Phase::Recovering { origin, closure, is_cutoff_fixed } = &settings.phase else {
        return None;
    };
    let is_ancestor = |reply: &Reply| has_ancestor(origin, &reply.replaced);
    let Origin { checkpoint: origin, fingerprint, is_confirmed, lacks_intents, .. } = origin;
    let has_quorum = |predicate: &dyn Fn(&Reply) -> bool| {
        let is_vote =
            |reply: &Reply| reply.checkpoint.branch == settings.branch && predicate(reply);
        settings.witnesses.has_quorum(|id| links.has_reply(id, is_vote))
    };
    let is_in_origin = |reply @ Reply { replaced, .. }: &Reply| {
        replaced == origin
            || replaced.branch == origin.branch
                && origin.heads.dominates(&replaced.heads)
                && (is_ancestor(reply) || history.has_links(&replaced.heads))
    };
    // The recovery that began the origin's branch has covered every answer of the earlier branches.
    let precedes_origin = |Reply { replaced, latest_answer, .. }: &Reply| {
        !replaced.heads.is_empty()
            && replaced.branch.max(latest_answer.get_branch()) < origin.branch
    };
    let is_confirmed = *is_confirmed
        || links
            .iterate_replies()
            .any(|reply| reply.origin == *fingerprint && reply.is_origin_confirmed);
    // The later commits, such as those of retention, have changed no answer.
    let has_no_later_answer = |reply: &Reply| {
        is_confirmed
            && reply.replaced.branch == origin.branch
            && reply.latest_answer <= origin.get_position()
    };
    let is_lossless = !origin.heads.is_empty()
        && (has_quorum(&|reply| is_in_origin(reply) || precedes_origin(reply))
            || has_quorum(&|reply| has_no_later_answer(reply) || precedes_origin(reply)));
    // A damaged copy lacks records, but no other copy has answered if it has all that the witnesses hold.
    let may_be_fork = !is_lossless && !is_confirmed && !has_quorum(&is_ancestor);
    if may_be_fork && *lacks_intents {
        return None;
    }
    let voter_replies =
        links.iterate_replies().filter(|reply| settings.witnesses.contains(&reply.witness_id));
    let id_times = voter_replies.map(|reply| reply.latest_id_time_ms).filter(|_| !is_cutoff_fixed);
    let closure =
        Closure { cutoff_ms: id_times.fold(closure.cutoff_ms, u64::max), ..closure.clone() };
    // Another copy may have changed the list since the recovery began. A repeated command then selects that list.
    let is_fenced = |reply: &Reply| history.contains(&reply.checkpoint);
    let lists =
        links.iterate_replies().filter(|reply| is_fenced(reply)).map(|reply| &reply.witnesses);
    let are_lists_fenced = find_latest_lists(lists.chain([&settings.witnesses]))
        .iter()
        .all(|list| list.has_quorum(|id| links.has_reply(id, is_fenced)));
    let version = ListVersion { branch: settings.branch, index: 0 };
    (are_lists_fenced && has_quorum(&|reply| reply.origin == *fingerprint)).then(|| RecoveryEnd {
        fork_closure: may_be_fork.then(|| closure.clone()),
        settings: Settings {
            witnesses: WitnessList { version, ..settings.witnesses.clone() },
            base: history.get_confirmed().heads.clone(),
            closure: if is_lossless { settings.closure.clone() } else { Some(closure) },
            phase: Phase::Active,
            ..settings.clone()
        },
    })
}
