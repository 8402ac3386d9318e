//! The registers that a witness of 21bc6881 has saved, one per replica. They are no longer written.
//!
//! A value starts with a hash of the replica's files and of whether it was frozen, so only a signer can recognize a freeze.

use std::collections::BTreeMap;

use nestsig_signer_core::{Head, Token};

const TOKEN_PREFIX: &[u8] = b"nestsig/register";
/// The position and mask of the flag that tells a signer of 21bc6881 that the witness may have missed a later write.
const LOADED_FLAG: (usize, u8) = (20, 0x80);

/// The start of a register's value.
pub type LegacyDigest = [u8; 12];

/// The value of each register, by token.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LegacyRegisters(pub BTreeMap<Token, Head>);

impl LegacyRegisters {
    /// Returns the value that a signer of 21bc6881 compares with its settings, if `token` is that of a register.
    pub(super) fn read_value(&self, token: &Token) -> Option<Head> {
        let mark_loaded = |mut value: Head| {
            value[LOADED_FLAG.0] |= LOADED_FLAG.1;
            value
        };
        (token.starts_with(TOKEN_PREFIX))
            .then(|| self.0.get(token).copied().map(mark_loaded).unwrap_or_default())
    }

    /// Removes the values that start with `digest`, and returns one of them.
    pub(super) fn take_value(&mut self, digest: &LegacyDigest) -> Option<Head> {
        self.0.extract_if(.., |_, value| value.starts_with(digest)).last().map(|(_, value)| value)
    }
}
