//! Per-channel funding keys.
//!
//! A key inside an outer `KeyAgg` cannot be tweaked. The top node instead gains one participant
//! per channel, whose secret key anyone who knows the top node's child keys can compute.

use nestsig_curve::{Point, Scalar, add_generator_multiples};

use crate::batch::map_batch;
use crate::key_aggregation::{AggregateKey, aggregate_key_lists};
use crate::selector::check_channel;
use crate::{GroupKey, PublicKey, Result, hash};

/// The aggregate of the top node's child keys and the channel participant's key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FundingKey {
    pub(crate) aggregate: AggregateKey,
    /// The channel participant's secret key `p` times its key coefficient.
    pub(crate) participant_term: Scalar,
}

/// Derives the funding key of each `(top node, channel)`.
pub(crate) fn derive_funding_keys(items: &[(&GroupKey, u32)]) -> Vec<Result<FundingKey>> {
    let secrets = items.iter().map(|&(group_key, channel)| {
        check_channel(channel)?;
        let secret = hash::CHANNEL_PARTICIPANT
            .chain([])
            .chain_all(group_key.child_keys().iter().map(PublicKey::to_bytes))
            .chain(channel.to_be_bytes())
            .finalize_scalar();
        Ok((group_key, secret))
    });
    let participants = map_batch(
        secrets.collect(),
        |&(_, secret)| (Point::INFINITY, secret),
        add_generator_multiples,
        |(group_key, secret), point| Ok((group_key, secret, PublicKey::from_point(point)?)),
    );
    map_batch(
        participants,
        |&(group_key, _, participant_key)| {
            let mut keys = [group_key.child_keys(), &[participant_key]].concat();
            keys.sort();
            keys
        },
        aggregate_key_lists,
        |(_, secret, participant_key), aggregate| {
            let aggregate = aggregate?;
            let coefficient = aggregate.coefficients.compute_coefficient(&participant_key);
            Ok(FundingKey { aggregate, participant_term: coefficient * secret })
        },
    )
}
