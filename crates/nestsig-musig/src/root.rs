//! From the top node's summed nonce to the final nonce and the challenge. Every participant and
//! the top node run this same computation.

use std::iter::zip;

use nestsig_curve::{
    Point, Scalar, add_generator_multiples, add_point_multiples, serialize_scalar, sum_point_lists,
};

use crate::batch::update_batch;
use crate::{
    Counterparty, Error, InternalNonce, KeySelector, Result, SessionKey, SessionValues, hash,
};

/// One session during [`derive_root_values`].
pub(crate) struct RootSession<'a> {
    pub(crate) key: SessionKey,
    pub(crate) counterparty: Option<&'a Counterparty>,
    message: &'a [u8],
    /// Starts as the top node's summed nonce and ends as the root's BIP-327 `aggnonce`.
    pub(crate) nonce: InternalNonce,
    /// The path commitment `t`.
    pub(crate) commitment: Scalar,
    /// The product of the binding values below the root.
    pub(crate) lower_binding: Scalar,
    pub(crate) values: RootValues,
}

/// The outputs of BIP-327 `GetSessionValues` that depend on the nonce.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RootValues {
    /// `b_0`.
    binding: Scalar,
    /// `R`.
    pub(crate) final_nonce: Point,
    /// `c`.
    challenge: Scalar,
}

impl<'a> RootSession<'a> {
    pub(crate) fn new(
        key: SessionKey,
        selector: &'a KeySelector,
        message: &'a [u8],
        nonce: InternalNonce,
        commitment: Scalar,
        lower_binding: Scalar,
    ) -> Result<Self> {
        let counterparty = selector.counterparty.as_ref();
        match (&key.outer_level, counterparty) {
            (Some(_), None) => return Err(Error::MissingCounterparty),
            (None, Some(_)) => return Err(Error::UnexpectedCounterparty),
            _ => {}
        }
        let values = RootValues {
            binding: Scalar::ZERO,
            final_nonce: Point::INFINITY,
            challenge: Scalar::ZERO,
        };
        Ok(Self { key, counterparty, message, nonce, commitment, lower_binding, values })
    }
}

impl RootValues {
    /// Returns the values of a participant with `B = b_0 * lower_binding` and `A = coefficient`.
    pub(crate) fn get_participant_values(
        &self,
        key: &SessionKey,
        lower_binding: Scalar,
        coefficient: Scalar,
    ) -> SessionValues {
        SessionValues {
            negates_nonce: !self.final_nonce.has_even_y(),
            binding: self.binding * lower_binding,
            challenge: self.challenge,
            coefficient,
            negates_key: key.output.negates_secret_keys(),
        }
    }

    /// BIP-327 `PartialSigAgg`, given the sum of the partial signatures.
    pub(crate) fn encode_signature(&self, key: &SessionKey, sum: Scalar) -> [u8; 64] {
        let s = sum + self.challenge * key.output.get_signed_tweak();
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&self.final_nonce.to_x_only());
        signature[32..].copy_from_slice(&serialize_scalar(&s));
        signature
    }
}

/// Completes each session: two curve calls per batch, and two more if it has counterparties.
pub(crate) fn derive_root_values(sessions: &mut [Result<RootSession<'_>>]) {
    add_path_commitments(sessions);
    add_counterparty_nonces(sessions);
    compute_challenges(sessions);
}

fn add_path_commitments(sessions: &mut [Result<RootSession<'_>>]) {
    update_batch(
        sessions,
        |session| Ok(Some((session.nonce.0[0], session.commitment))),
        add_generator_multiples,
        set_nonce_point::<0>,
    );
}

/// Replaces the top node's nonce with the sum of its external nonce and the counterparty's nonce.
fn add_counterparty_nonces(sessions: &mut [Result<RootSession<'_>>]) {
    update_batch(
        sessions,
        |session| {
            let Some((counterparty, outer_level)) =
                session.counterparty.zip(session.key.outer_level.as_deref())
            else {
                return Ok(None);
            };
            session.nonce.check_finite()?;
            let binding =
                session.nonce.compute_x_only_binding(outer_level.get_x_only_funding_key());
            session.lower_binding *= binding;
            Ok(Some((counterparty.nonce.points()[1], binding, session.nonce.0[1])))
        },
        add_point_multiples,
        set_nonce_point::<1>,
    );
    update_batch(
        sessions,
        |RootSession { counterparty, nonce, .. }| {
            Ok(counterparty.map(|counterparty| [counterparty.nonce.points()[0], nonce.0[0]]))
        },
        sum_point_lists,
        set_nonce_point::<0>,
    );
}

fn set_nonce_point<const INDEX: usize>(session: &mut RootSession<'_>, point: Point) -> Result<()> {
    session.nonce.0[INDEX] = point;
    Ok(())
}

/// BIP-327 `GetSessionValues`.
pub(crate) fn compute_challenges(sessions: &mut [Result<RootSession<'_>>]) {
    update_batch(
        sessions,
        |session| {
            Ok(Some((session.nonce, session.key.public_key().to_x_only_bytes(), session.message)))
        },
        compute_root_values,
        |session, values| {
            session.values = values;
            Ok(())
        },
    );
}

/// Returns the values for each `(aggnonce, x(Q), message)`.
fn compute_root_values(items: &[(InternalNonce, [u8; 32], &[u8])]) -> Vec<RootValues> {
    let bindings = hash::ROOT_BINDING.hash_to_scalars(items, |(nonce, key, message), input| {
        nonce.append_bytes(input);
        input.extend_from_slice(key);
        input.extend_from_slice(message);
    });
    let operands: Vec<_> = zip(items, &bindings)
        .map(|((nonce, ..), binding)| (nonce.0[0], *binding, nonce.0[1]))
        .collect();
    let mut final_nonces = add_point_multiples(&operands);
    for point in final_nonces.iter_mut().filter(|point| point.is_infinity()) {
        *point = Point::GENERATOR;
    }
    let challenge_items: Vec<_> = zip(&final_nonces, items).collect();
    let challenges = hash::CHALLENGE.hash_to_scalars(
        &challenge_items,
        |(final_nonce, (_, key, message)), input| {
            input.extend_from_slice(&final_nonce.to_x_only());
            input.extend_from_slice(key);
            input.extend_from_slice(message);
        },
    );
    zip(final_nonces, zip(bindings, challenges))
        .map(|(final_nonce, (binding, challenge))| RootValues { binding, final_nonce, challenge })
        .collect()
}
