//! From a top node and a key selector to the key that a session signs under.

use std::sync::Arc;

use nestsig_curve::Scalar;

use crate::batch::{map_batch, update_batch};
use crate::funding::{FundingKey, derive_funding_keys, get_funding_keys};
use crate::key_aggregation::{KeyCoefficients, aggregate_key_lists};
use crate::key_cache::{CacheKey, SharedKeyCache};
use crate::tweak::{Tweak, TweakedKey, apply_tweaks, encode_xpub};
use crate::{GroupKey, KeySelector, PublicKey, Result};

static CACHE: SharedKeyCache<SessionKey> = SharedKeyCache::new();

/// The key that a selector selects, with the values of its derivation that signing needs.
#[derive(Clone, Debug)]
pub struct SessionKey {
    pub(crate) output: TweakedKey,
    /// Present if the selector has a counterparty.
    pub(crate) outer_level: Option<Arc<OuterLevel>>,
}

/// The tree as one signer of an outer 2-of-2. The cache holds one per channel, so it is compact.
#[derive(Debug)]
pub(crate) struct OuterLevel {
    pub(crate) funding_key: PublicKey,
    /// With `second_child_index`, the [`KeyCoefficients`] of the funding key.
    list_hash: [u8; 32],
    /// `None` if BIP-327's second key is the channel participant's.
    second_child_index: Option<u8>,
    /// See [`FundingKey`].
    pub(crate) participant_term: Scalar,
    /// The key coefficient of the funding key in the 2-of-2.
    pub(crate) coefficient: Scalar,
}

impl OuterLevel {
    fn new(top: &GroupKey, funding: FundingKey, coefficient: Scalar) -> Self {
        let FundingKey { aggregate, participant_term } = funding;
        let KeyCoefficients { list_hash, second_key } = aggregate.coefficients;
        let second_child_index = std::iter::zip(0..2, top.child_keys())
            .find_map(|(index, key)| (key.to_bytes() == second_key).then_some(index));
        let funding_key = aggregate.key;
        Self { funding_key, list_hash, second_child_index, participant_term, coefficient }
    }

    fn restore_coefficients(&self, top: &GroupKey) -> KeyCoefficients {
        let second_key = self
            .second_child_index
            .map_or([0; 33], |index| top.child_keys()[usize::from(index)].to_bytes());
        KeyCoefficients { list_hash: self.list_hash, second_key }
    }
}

impl SessionKey {
    /// The key `Q` after all tweaks, under which the final signature verifies.
    pub fn public_key(&self) -> PublicKey {
        self.output.key
    }

    /// The tree's key in the outer 2-of-2, if the selector has a counterparty.
    pub fn funding_key(&self) -> Option<PublicKey> {
        Some(self.outer_level.as_ref()?.funding_key)
    }

    /// Returns the product `A` of the key coefficients between this key and a child of `top`.
    pub(crate) fn compute_child_coefficient(&self, top: &GroupKey, child_index: usize) -> Scalar {
        let child_key = &top.child_keys()[child_index];
        match self.outer_level.as_deref() {
            None => top.coefficients().compute_coefficient(child_key),
            Some(outer_level) => {
                outer_level.restore_coefficients(top).compute_coefficient(child_key)
                    * outer_level.coefficient
            }
        }
    }
}

impl GroupKey {
    /// Returns the key `Q` that `selector` selects in the tree with this top node.
    pub fn derive_key(&self, selector: &KeySelector) -> Result<PublicKey> {
        Ok(derive_keys(&[(self, selector)]).remove(0)?.public_key())
    }

    /// Returns the key that the counterparty of `channel` aggregates with its own.
    pub fn derive_funding_key(&self, channel: u32) -> Result<PublicKey> {
        get_funding_keys(&[(self, channel)]).remove(0)
    }

    /// Returns the BIP-328 extended public key, whose child `m/i` is the key of channel `i`.
    pub fn to_xpub(&self) -> String {
        encode_xpub(&self.key())
    }
}

struct Derivation<'a> {
    key: SessionKey,
    /// `None` if `key` came from the cache and is complete.
    request: Option<(&'a GroupKey, &'a KeySelector)>,
}

/// Derives the key of each `(top node, selector)`, or reads it from the process-wide cache.
pub fn derive_keys(requests: &[(&GroupKey, &KeySelector)]) -> Vec<Result<SessionKey>> {
    let cache_keys: Vec<_> =
        requests.iter().map(|(group_key, selector)| CacheKey::new(group_key, selector)).collect();
    let mut derivations: Vec<_> = std::iter::zip(requests, CACHE.get_values(&cache_keys))
        .map(|(&(group_key, selector), cached_key)| {
            selector.validate()?;
            if let Some(key) = cached_key {
                return Ok(Derivation { key, request: None });
            }
            let key = SessionKey { output: TweakedKey::new(group_key.key()), outer_level: None };
            Ok(Derivation { key, request: Some((group_key, selector)) })
        })
        .collect();

    update_batch(
        &mut derivations,
        |derivation| {
            Ok(derivation.request.and_then(|(group_key, selector)| {
                Some((group_key, selector.channel?, selector.counterparty?.key))
            }))
        },
        aggregate_with_counterparties,
        |derivation, key| key.map(|key| derivation.key = key),
    );
    tweak_keys(&mut derivations, |key, selector| {
        let channel = selector.channel.filter(|_| selector.counterparty.is_none())?;
        Some(Tweak::from_channel(key, channel))
    });
    tweak_keys(&mut derivations, |key, selector| {
        Some(Tweak::from_taproot(key, &selector.taproot?))
    });

    CACHE.insert_values(std::iter::zip(cache_keys, &derivations).filter_map(
        |(cache_key, derivation)| {
            let Derivation { key, request } = derivation.as_ref().ok()?;
            request.map(|_| (cache_key, key.clone()))
        },
    ));
    derivations.into_iter().map(|derivation| Ok(derivation?.key)).collect()
}

fn tweak_keys(
    derivations: &mut [Result<Derivation<'_>>],
    derive_tweak: impl Fn(&PublicKey, &KeySelector) -> Option<Result<Tweak>>,
) {
    update_batch(
        derivations,
        |Derivation { key, request, .. }| {
            let tweak = request.and_then(|(_, selector)| derive_tweak(&key.output.key, selector));
            Ok(tweak.transpose()?.map(|tweak| (key.output, tweak)))
        },
        apply_tweaks,
        |derivation, output| output.map(|output| derivation.key.output = output),
    );
}

/// Returns the untweaked 2-of-2 key of each `(top node, channel, counterparty key)`.
fn aggregate_with_counterparties(items: &[(&GroupKey, u32, PublicKey)]) -> Vec<Result<SessionKey>> {
    let channels: Vec<_> =
        items.iter().map(|&(group_key, channel, _)| (group_key, channel)).collect();
    let key_pairs = std::iter::zip(derive_funding_keys(&channels), items)
        .map(|(funding, &(top, _, counterparty_key))| Ok((top, funding?, counterparty_key)));
    map_batch(
        key_pairs.collect(),
        |(_, funding, counterparty_key)| sort_key_pair(funding.aggregate.key, *counterparty_key),
        aggregate_key_lists,
        |(top, funding, _), aggregate| {
            let aggregate = aggregate?;
            let coefficient = aggregate.coefficients.compute_coefficient(&funding.aggregate.key);
            let outer_level = Some(Arc::new(OuterLevel::new(top, funding, coefficient)));
            Ok(SessionKey { output: TweakedKey::new(aggregate.key), outer_level })
        },
    )
}

pub(crate) fn sort_key_pair(first: PublicKey, second: PublicKey) -> [PublicKey; 2] {
    if first <= second { [first, second] } else { [second, first] }
}
