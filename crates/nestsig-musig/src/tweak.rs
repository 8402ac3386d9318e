//! BIP-327 `ApplyTweak`, and the BIP-328 and BIP-341 tweaks.

use std::sync::LazyLock;

use hmac::{Hmac, KeyInit, Mac};
use nestsig_curve::{Scalar, add_generator_multiples, parse_scalar};
use sha2::{Digest, Sha256, Sha512};

use crate::{Error, PublicKey, Result, Taproot, hash};

const XPUB_VERSION: [u8; 4] = [0x04, 0x88, 0xB2, 0x1E];

/// BIP-328's fixed chain code.
static CHAIN_CODE: LazyLock<[u8; 32]> =
    LazyLock::new(|| Sha256::digest("MuSig2MuSig2MuSig2").into());

static CHAIN_CODE_HMAC: LazyLock<Hmac<Sha512>> =
    LazyLock::new(|| Hmac::new_from_slice(&*CHAIN_CODE).expect("HMAC accepts any key length"));

#[derive(Clone, Copy)]
pub(crate) struct Tweak {
    scalar: Scalar,
    is_x_only: bool,
}

impl Tweak {
    pub(crate) fn from_bytes(bytes: &[u8; 32], is_x_only: bool) -> Result<Self> {
        Ok(Self { scalar: parse_scalar(bytes).ok_or(Error::TweakOutOfRange)?, is_x_only })
    }

    /// BIP-32 `CKDpub` for the child `m/channel`.
    pub(crate) fn from_channel(tree_key: &PublicKey, channel: u32) -> Result<Self> {
        let mut hmac = CHAIN_CODE_HMAC.clone();
        hmac.update(&tree_key.to_bytes());
        hmac.update(&channel.to_be_bytes());
        let output = hmac.finalize().into_bytes();
        Self::from_bytes(&std::array::from_fn(|index| output[index]), false)
    }

    /// BIP-341 `taproot_tweak_pubkey`.
    pub(crate) fn from_taproot(internal_key: &PublicKey, taproot: &Taproot) -> Result<Self> {
        let mut hash = hash::TAP_TWEAK.chain(internal_key.to_x_only_bytes());
        if let Taproot::MerkleRoot(merkle_root) = taproot {
            hash.chain(merkle_root);
        }
        Self::from_bytes(&hash.finalize(), true)
    }

    fn negates_key(&self, key: &PublicKey) -> bool {
        self.is_x_only && !key.point().has_even_y()
    }
}

/// BIP-327's `KeyAgg Context`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TweakedKey {
    /// `Q`.
    pub(crate) key: PublicKey,
    /// Whether `gacc` is -1.
    is_negated: bool,
    /// `tacc`.
    tweak_sum: Scalar,
}

impl TweakedKey {
    pub(crate) fn new(key: PublicKey) -> Self {
        Self { key, is_negated: false, tweak_sum: Scalar::ZERO }
    }

    /// Whether `g * gacc` is -1.
    pub(crate) fn negates_secret_keys(&self) -> bool {
        self.is_negated == self.key.point().has_even_y()
    }

    /// Returns `g * tacc`.
    pub(crate) fn get_signed_tweak(&self) -> Scalar {
        negate_if(!self.key.point().has_even_y(), self.tweak_sum)
    }
}

/// Runs BIP-327 `ApplyTweak` on each item.
pub(crate) fn apply_tweaks(items: &[(TweakedKey, Tweak)]) -> Vec<Result<TweakedKey>> {
    let operands: Vec<_> = items
        .iter()
        .map(|(input, tweak)| {
            (negate_if(tweak.negates_key(&input.key), input.key.point()), tweak.scalar)
        })
        .collect();
    std::iter::zip(items, add_generator_multiples(&operands))
        .map(|((input, tweak), point)| {
            let negates_key = tweak.negates_key(&input.key);
            Ok(TweakedKey {
                key: PublicKey::from_point(point)?,
                is_negated: input.is_negated != negates_key,
                tweak_sum: tweak.scalar + negate_if(negates_key, input.tweak_sum),
            })
        })
        .collect()
}

/// Branches on `condition`, which must be public.
pub(crate) fn negate_if<T: std::ops::Neg<Output = T>>(condition: bool, value: T) -> T {
    if condition { -value } else { value }
}

/// Returns BIP-328's synthetic xpub, whose depth, parent fingerprint and child number are zero.
pub(crate) fn encode_xpub(key: &PublicKey) -> String {
    let payload = [&XPUB_VERSION[..], &[0; 9], &*CHAIN_CODE, &key.to_bytes()].concat();
    bs58::encode(payload).with_check().into_string()
}
