//! The parameters that select a signing key within a tree.

use crate::{Error, PublicKey, PublicNonce, Result};

/// The largest channel index: an aggregate key has no hardened BIP-32 children.
pub const MAX_CHANNEL: u32 = (1 << 31) - 1;

/// The BIP-341 output key tweak.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum Taproot {
    /// No script path (BIP-86).
    Bip86,
    /// The root of a script tree.
    MerkleRoot([u8; 32]),
}

/// The other signer of an outer 2-of-2, who runs unmodified BIP-327.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Counterparty {
    /// Its funding key.
    pub key: PublicKey,
    /// Its public nonce for this session.
    pub nonce: PublicNonce,
}

/// Selects the key that a session signs under. The default selects the tree key.
///
/// Every participant derives the tweaks from these fields. Raw tweaks are not accepted, because
/// they could map two enrolled trees to one key.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct KeySelector {
    /// The BIP-328 child `m/channel`, or with a counterparty the index of the funding key.
    pub channel: Option<u32>,
    /// The tweak applied last.
    pub taproot: Option<Taproot>,
    /// Makes the tree one signer of an outer 2-of-2. Requires `channel`.
    pub counterparty: Option<Counterparty>,
}

impl KeySelector {
    /// Checks that `channel` is at most [`MAX_CHANNEL`], and is present if `counterparty` is.
    pub fn validate(&self) -> Result<()> {
        match self.channel {
            Some(channel) => check_channel(channel),
            None if self.counterparty.is_some() => Err(Error::CounterpartyWithoutChannel),
            None => Ok(()),
        }
    }
}

pub(crate) fn check_channel(channel: u32) -> Result<()> {
    if channel > MAX_CHANNEL { Err(Error::ChannelOutOfRange(channel)) } else { Ok(()) }
}
