//! Safe wrappers around libsecp256k1 that add infinity and the zero scalar.
//!
//! The `secp256k1` crate's own wrappers re-randomize the context after every secret
//! multiplication, which triples its cost. Here the context is randomized once per process.

#![allow(unsafe_code)]

use std::ptr::NonNull;
use std::sync::LazyLock;

use secp256k1::ffi;
use zeroize::Zeroizing;

use crate::secret_scalar::generate_secret_scalar;
use crate::{
    Point, Scalar, SecretScalar, declassify_value, serialize_scalar, serialize_secret_scalar,
};

struct SharedContext(NonNull<ffi::Context>);

// SAFETY: the context is heap memory that is not tied to a thread.
unsafe impl Send for SharedContext {}
// SAFETY: after initialization the context is only passed as a const pointer, which secp256k1.h
// documents as safe from several threads at once.
unsafe impl Sync for SharedContext {}

/// Returns the process's context, which is never freed.
fn get_context() -> *const ffi::Context {
    static CONTEXT: LazyLock<SharedContext> = LazyLock::new(|| {
        let seed = Zeroizing::new(serialize_secret_scalar(&generate_secret_scalar()));
        // SAFETY: the flags are valid, the new context is not shared yet, and `seed` has 32 bytes.
        unsafe {
            let context = ffi::secp256k1_context_create(ffi::SECP256K1_START_NONE);
            assert_eq!(ffi::secp256k1_context_randomize(context, seed.as_ptr()), 1);
            SharedContext(context)
        }
    });
    CONTEXT.0.as_ptr()
}

fn parse_key(bytes: &[u8]) -> Option<ffi::PublicKey> {
    // SAFETY: the length describes `bytes`, and `key` is returned only if the call initialized it.
    unsafe {
        let mut key = ffi::PublicKey::new();
        let status =
            ffi::secp256k1_ec_pubkey_parse(get_context(), &mut key, bytes.as_ptr(), bytes.len());
        (status == 1).then_some(key)
    }
}

/// Returns `None` for infinity, which libsecp256k1's API cannot represent.
fn convert_to_key(point: &Point) -> Option<ffi::PublicKey> {
    let mut bytes = [4; 65];
    bytes[1..].copy_from_slice(&point.to_raw());
    parse_key(&bytes)
}

fn convert_to_point(key: &ffi::PublicKey) -> Point {
    let mut bytes = [0; 65];
    let mut length = bytes.len();
    // SAFETY: every caller passes an initialized key, and `length` describes `bytes`.
    unsafe {
        ffi::secp256k1_ec_pubkey_serialize(
            get_context(),
            bytes.as_mut_ptr(),
            &mut length,
            key,
            ffi::SECP256K1_SER_UNCOMPRESSED,
        );
    }
    let [_prefix, raw @ ..] = bytes;
    Point::from_raw_unchecked(&raw)
}

/// With reduced scalars and valid keys, a group operation fails only if its result is infinity.
fn convert_result(status: i32, key: &ffi::PublicKey) -> Point {
    if status == 1 { convert_to_point(key) } else { Point::INFINITY }
}

pub(crate) fn decompress_point(bytes: &[u8; 33]) -> Option<Point> {
    parse_key(bytes).as_ref().map(convert_to_point)
}

/// Returns `secret*G` in constant time, always with libsecp256k1. Zero gives infinity.
///
/// The result is treated as public.
pub fn derive_public_key(secret: &(impl Copy + Into<SecretScalar>)) -> Point {
    multiply_generator(&(*secret).into())
}

// Neither inlined nor generic, so that every caller runs the code that the taint check covers.
#[inline(never)]
fn multiply_generator(secret: &SecretScalar) -> Point {
    let bytes = Zeroizing::new(serialize_secret_scalar(secret));
    // SAFETY: `bytes` has 32 bytes, and `key` is read only if the call initialized it.
    unsafe {
        let mut key = ffi::PublicKey::new();
        let status = ffi::secp256k1_ec_pubkey_create(get_context(), &mut key, bytes.as_ptr());
        convert_result(declassify_value(status), &declassify_value(key))
    }
}

pub(crate) fn sum_points(points: &[Point]) -> Point {
    let keys: Vec<_> = points.iter().filter_map(convert_to_key).collect();
    match keys.as_slice() {
        [] => return Point::INFINITY,
        [key] => return convert_to_point(key),
        _ => {}
    }
    let pointers: Vec<_> = keys.iter().map(std::ptr::from_ref).collect();
    // SAFETY: `pointers` is not empty and points to initialized keys that outlive the call, and
    // `sum` is read only if the call initialized it.
    unsafe {
        let mut sum = ffi::PublicKey::new();
        let status = ffi::secp256k1_ec_pubkey_combine(
            get_context(),
            &mut sum,
            pointers.as_ptr(),
            keys.len(),
        );
        convert_result(status, &sum)
    }
}

pub(crate) fn add_generator_multiple((addend, scalar): &(Point, Scalar)) -> Point {
    // The precomputed comb and one addition are faster than `secp256k1_ec_pubkey_tweak_add`.
    sum_points(&[*addend, derive_public_key(scalar)])
}

pub(crate) fn add_point_multiple((addend, scalar, base): &(Point, Scalar, Point)) -> Point {
    sum_points(&[*addend, multiply_point(scalar, base)])
}

pub(crate) fn multiply_point(scalar: &Scalar, base: &Point) -> Point {
    let Some(mut key) = convert_to_key(base) else { return Point::INFINITY };
    let bytes = serialize_scalar(scalar);
    // SAFETY: `key` is initialized, and `bytes` has 32 bytes.
    let status =
        unsafe { ffi::secp256k1_ec_pubkey_tweak_mul(get_context(), &mut key, bytes.as_ptr()) };
    convert_result(status, &key)
}

/// Whether `signature` is a valid BIP-340 signature of `message`, which may have any length, under
/// the x-only `public_key`. Always uses libsecp256k1.
pub fn verify_bip340(public_key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    Point::from_x_only(public_key)
        .is_ok_and(|key| verify_bip340_with_point(&key, message, signature))
}

/// [`verify_bip340`] under the x coordinate of `public_key`, without the cost of decompressing it.
pub fn verify_bip340_with_point(public_key: &Point, message: &[u8], signature: &[u8; 64]) -> bool {
    let Some(key) = convert_to_key(public_key) else { return false };
    let context = get_context();
    // SAFETY: `key` is initialized, the parity output may be null, `x_only_key` is read only after
    // it was initialized, `signature` has 64 bytes, and the length describes `message`.
    unsafe {
        let mut x_only_key = ffi::XOnlyPublicKey::new();
        let parity = std::ptr::null_mut();
        ffi::secp256k1_xonly_pubkey_from_pubkey(context, &mut x_only_key, parity, &key) == 1
            && ffi::secp256k1_schnorrsig_verify(
                context,
                signature.as_ptr(),
                message.as_ptr(),
                message.len(),
                &x_only_key,
            ) == 1
    }
}
