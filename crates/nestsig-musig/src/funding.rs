//! Per-channel funding keys.
//!
//! A key inside an outer `KeyAgg` cannot be tweaked. The top node instead gains one participant
//! per channel, whose secret key anyone who knows the top node's child keys can compute.

use std::iter::zip;

use nestsig_curve::{Point, Scalar, add_generator_multiples};

use crate::batch::{map_batch, update_batch};
use crate::key_aggregation::{AggregateKey, KeyShortcut, aggregate_with_shortcuts};
use crate::key_cache::{CacheKey, SharedKeyCache};
use crate::selector::check_channel;
use crate::{GroupKey, KeySelector, PublicKey, Result, hash};

/// Stays empty at signers and groups, which need only the keys that are derived from these.
static CACHE: SharedKeyCache<PublicKey> = SharedKeyCache::new();

/// The aggregate of the top node's child keys and the channel participant's key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FundingKey {
    pub(crate) aggregate: AggregateKey,
    /// The channel participant's secret key `p` times its key coefficient.
    pub(crate) participant_term: Scalar,
}

/// Returns the funding key of each `(top node, channel)`, from a process-wide cache if possible.
pub(crate) fn get_funding_keys(items: &[(&GroupKey, u32)]) -> Vec<Result<PublicKey>> {
    let create_cache_key = |&(group_key, channel): &(&GroupKey, u32)| {
        CacheKey::new(group_key, &KeySelector { channel: Some(channel), ..KeySelector::default() })
    };
    let cached_keys = CACHE.get_values(&Vec::from_iter(items.iter().map(create_cache_key)));
    let mut results: Vec<_> = zip(items, cached_keys).map(Ok).collect();
    let mut new_entries = Vec::new();
    update_batch(
        &mut results,
        |(item, key)| Ok(key.is_none().then_some(**item)),
        derive_funding_keys,
        |(item, key), funding| {
            new_entries.push((create_cache_key(item), *key.insert(funding?.aggregate.key)));
            Ok(())
        },
    );
    CACHE.insert_values(new_entries.into_iter());
    results
        .into_iter()
        .map(|result| Ok(result?.1.expect("each key is cached or derived")))
        .collect()
}

/// The extra participant of one channel.
#[derive(Clone, Copy)]
struct Participant<'a> {
    top: &'a GroupKey,
    secret: Scalar,
    key: PublicKey,
}

/// Derives the funding key of each `(top node, channel)`.
pub(crate) fn derive_funding_keys(items: &[(&GroupKey, u32)]) -> Vec<Result<FundingKey>> {
    let secrets = hash::CHANNEL_PARTICIPANT.hash_to_scalars(items, |(top, channel), input| {
        top.child_keys().iter().for_each(|key| input.extend_from_slice(&key.to_bytes()));
        input.extend_from_slice(&channel.to_be_bytes());
    });
    let operands: Vec<_> = secrets.iter().map(|&secret| (Point::INFINITY, secret)).collect();
    let participants = zip(zip(items, secrets), add_generator_multiples(&operands)).map(
        |((&(top, channel), secret), point)| {
            check_channel(channel)?;
            Ok(Participant { top, secret, key: PublicKey::from_point(point)? })
        },
    );
    map_batch(
        participants.collect(),
        |&participant| participant,
        aggregate_with_participants,
        |Participant { secret, key, .. }, aggregate| {
            let aggregate = aggregate?;
            let participant_term = aggregate.coefficients.compute_coefficient(&key) * secret;
            Ok(FundingKey { aggregate, participant_term })
        },
    )
}

fn aggregate_with_participants(participants: &[Participant<'_>]) -> Vec<Result<AggregateKey>> {
    let (lists, shortcuts): (Vec<_>, Vec<_>) = (participants.iter())
        .map(|Participant { top, key, .. }| {
            let (before, after) =
                top.child_keys().split_at(top.child_keys().partition_point(|child| child < key));
            ([before, &[*key], after].concat(), (before.len(), top.get_child_tables()))
        })
        .unzip();
    aggregate_with_shortcuts(&lists, |list_index, key_index| {
        let (participant_index, tables) = shortcuts[list_index];
        if key_index == participant_index {
            return Some(KeyShortcut::Logarithm(participants[list_index].secret));
        }
        tables.get(key_index - usize::from(key_index > participant_index)).map(KeyShortcut::Table)
    })
}
