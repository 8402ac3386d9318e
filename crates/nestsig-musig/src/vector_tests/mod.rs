//! The public test vectors, read from the directory in `NESTSIG_VECTORS_DIR`.
//!
//! The vectors have equal and unsorted keys, raw tweaks, explicit `(k1, k2)` and no path
//! commitment. The public API rules all of these out, so most tests call the functions below it.

mod bip327;
mod nested;
mod taproot;

use std::iter::zip;
use std::path::Path;

use nestsig_curve::{Point, Scalar, SecretScalar, parse_secret_scalar};
use serde_json::Value;
use zeroize::Zeroizing;

use crate::key_aggregation::{AggregateKey, aggregate_key_lists};
use crate::nonce::parse_points;
use crate::nonce_aggregation::sum_nonces;
use crate::root::{RootSession, RootValues, compute_challenges};
use crate::tweak::{Tweak, TweakedKey, apply_tweaks};
use crate::{
    Contribution, Error, InternalNonce, KeySelector, PublicKey, PublicNonce, Result, SessionKey,
};

/// Read at compile time, as by `test_with::env`, so that Cargo rebuilds the tests when it changes.
const VECTORS_DIRECTORY: Option<&str> = option_env!("NESTSIG_VECTORS_DIR");

fn read_text(relative_path: &str) -> String {
    let path = Path::new(VECTORS_DIRECTORY.unwrap_or_default()).join(relative_path);
    std::fs::read_to_string(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

fn read_json(relative_path: &str) -> Value {
    serde_json::from_str(&read_text(relative_path)).unwrap()
}

/// Returns the cases, after checking that none is missing.
fn get_cases<'a>(file: &'a Value, name: &str, expected_count: usize) -> &'a [Value] {
    let cases = get_array(&file[name]);
    assert_eq!(cases.len(), expected_count, "{name}");
    cases
}

/// An absent field is an empty array.
fn get_array(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn get_index(value: &Value) -> usize {
    value.as_u64().unwrap() as usize
}

fn select_entries<'a>(pool: &'a Value, indices: &'a Value) -> Vec<&'a Value> {
    get_array(indices).iter().map(|index| &pool[get_index(index)]).collect()
}

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

fn decode_array<const SIZE: usize>(value: &Value) -> [u8; SIZE] {
    decode_hex(value).try_into().unwrap()
}

/// A rejection, in the categories of the vectors' `error` field.
#[derive(Debug, PartialEq)]
enum Failure {
    /// The kind of value, and the index or path of the participant that supplied it.
    Contribution(String, Value),
    Library(Error),
    /// The parameter types cannot express the input, such as a 31-byte tweak.
    Unrepresentable,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Library(error)
    }
}

fn assert_failure<T>(result: Result<T, Failure>, case: &Value) {
    let error = &case["error"];
    let expected = match error["message"].as_str() {
        None => {
            let culprit = error.get("participant").unwrap_or(&error["signer"]);
            vec![Failure::Contribution(error["contrib"].as_str().unwrap().into(), culprit.clone())]
        }
        Some(text) if text.contains("less than n") => vec![Error::TweakOutOfRange.into()],
        Some(text) if text.contains("infinity") => vec![Error::InfiniteKey.into()],
        // One message covers both a zero scalar and an integer that is not a scalar.
        Some(text) if text.contains("secnonce") => {
            vec![Error::InvalidSecretNonce.into(), Failure::Unrepresentable]
        }
        Some(_) => vec![Failure::Unrepresentable],
    };
    let actual = result.err();
    assert!(
        actual.as_ref().is_some_and(|failure| expected.contains(failure)),
        "{actual:?}: {case}"
    );
}

fn parse_contribution<const SIZE: usize, T>(
    value: &Value,
    parse: impl Fn(&[u8; SIZE]) -> Result<T>,
    kind: &str,
    culprit: impl Into<Value>,
) -> Result<T, Failure> {
    let parsed = decode_hex(value).try_into().ok().and_then(|bytes| parse(&bytes).ok());
    parsed.ok_or_else(|| Failure::Contribution(kind.into(), culprit.into()))
}

fn parse_internal_nonce(bytes: &[u8; 66]) -> Result<InternalNonce> {
    parse_points(bytes, Point::from_compressed_or_infinity).map(InternalNonce)
}

/// Parses `k1 || k2 || pk`. `sign` hashes the signer's own key into `k1` and `k2`, so a secret
/// nonce of another key has no representation.
fn parse_secret_nonce(
    value: &Value,
    key: PublicKey,
) -> Result<Zeroizing<[SecretScalar; 2]>, Failure> {
    let bytes = decode_hex(value);
    let (scalars, _) = bytes.as_chunks();
    let is_erased = bytes.iter().all(|&byte| byte == 0);
    match (parse_secret_scalar(&scalars[0]), parse_secret_scalar(&scalars[1])) {
        (Some(k1), Some(k2)) if is_erased || bytes[64..] == key.to_bytes() => {
            Ok(Zeroizing::new([k1, k2]))
        }
        _ => Err(Failure::Unrepresentable),
    }
}

fn aggregate_keys(keys: &[PublicKey]) -> AggregateKey {
    aggregate_key_lists(&[keys]).remove(0).unwrap()
}

fn aggregate_nonces(nonces: &[PublicNonce]) -> InternalNonce {
    let contributions: Vec<_> =
        nonces.iter().map(|&nonce| Contribution { nonce, digest: [0; 32] }).collect();
    sum_nonces(&[&contributions])[0]
}

fn tweak_key<'a>(
    key: PublicKey,
    tweaks: impl IntoIterator<Item = &'a Value>,
    x_only_flags: &Value,
) -> Result<SessionKey, Failure> {
    let tweaks: Vec<_> = tweaks.into_iter().map(decode_hex).collect();
    if tweaks.len() != get_array(x_only_flags).len() {
        return Err(Failure::Unrepresentable);
    }
    let mut output = TweakedKey::new(key);
    for (bytes, is_x_only) in zip(tweaks, get_array(x_only_flags)) {
        let bytes = bytes.try_into().map_err(|_| Failure::Unrepresentable)?;
        let tweak = Tweak::from_bytes(&bytes, is_x_only.as_bool().unwrap())?;
        output = apply_tweaks(&[(output, tweak)]).remove(0)?;
    }
    Ok(SessionKey { output, outer_level: None })
}

/// Runs the last step of `derive_root_values`, which follows the path commitment.
fn compute_root_values(key: &SessionKey, nonce: InternalNonce, message: &[u8]) -> RootValues {
    let selector = KeySelector::default();
    let mut sessions =
        [RootSession::new(key.clone(), &selector, message, nonce, Scalar::ZERO, Scalar::ONE)];
    compute_challenges(sessions.iter_mut().flatten().collect());
    sessions[0].as_ref().unwrap().values
}
