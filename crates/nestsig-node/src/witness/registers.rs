//! The registers in which a signer's replicas record their settings.
//!
//! A replica chooses its register's token, so that its later processes and its restored copies use the same
//! one. A register releases no signature: the token of an incarnation is random, and never has the prefix.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use nestsig_signer_core::{Head, Token};

use super::{WitnessReply, WitnessRequest};
use crate::hash::hash_parts;

/// The value of a register that nobody has written.
pub(crate) const EMPTY_REGISTER: Head = [0; 32];
const TOKEN_PREFIX: &[u8; 16] = b"nestsig/register";
/// Beyond it, the least recently used register of that signer is emptied.
const MAX_REGISTERS_PER_SIGNER: usize = 256;

/// Returns the token of the register for the replica with `description`.
pub(crate) fn derive_register_token(description: &[u8]) -> Token {
    let mut token = hash_parts("nestsig/witness-register", &[description]);
    token[..TOKEN_PREFIX.len()].copy_from_slice(TOKEN_PREFIX);
    token
}

/// Each register's value and time of last use, by signer name and token.
#[derive(Default)]
pub(super) struct Registers(BTreeMap<Arc<str>, BTreeMap<Token, (Head, Instant)>>);

impl Registers {
    /// Returns the resulting value if `request` is for a register. An extension is a compare-and-swap.
    pub(super) fn handle_request(
        &mut self,
        now: Instant,
        signer_name: &Arc<str>,
        request: WitnessRequest,
    ) -> Option<WitnessReply> {
        let (token, swap) = match request {
            WitnessRequest::Register => return None,
            WitnessRequest::Resume { token } => (token, None),
            WitnessRequest::Extend { token, previous_head, batch_digest } => {
                (token, Some((previous_head, batch_digest)))
            }
        };
        if !token.starts_with(TOKEN_PREFIX) {
            return None;
        }
        let registers = self.0.entry(signer_name.clone()).or_default();
        let value = registers.remove(&token).map_or(EMPTY_REGISTER, |(value, _)| value);
        if registers.len() >= MAX_REGISTERS_PER_SIGNER
            && let Some((&evicted, _)) = registers.iter().min_by_key(|(_, (_, used_at))| *used_at)
        {
            registers.remove(&evicted);
        }
        let head = swap.filter(|(expected, _)| *expected == value).map_or(value, |(_, new)| new);
        registers.insert(token, (head, now));
        Some(WitnessReply::Resumed { token, head })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn signer_evicts_only_its_own_least_recently_used_register() {
        let (mut registers, mut now) = (Registers::default(), Instant::now());
        let mut swap_value = |name: &str, index: usize, new_value| {
            now += Duration::from_millis(1);
            let token = derive_register_token(&index.to_be_bytes());
            let request = WitnessRequest::Extend {
                token,
                previous_head: [0; 32],
                batch_digest: [new_value; 32],
            };
            match registers.handle_request(now, &name.into(), request) {
                Some(WitnessReply::Resumed { head, .. }) => head[0],
                reply => panic!("expected a value, got {reply:?}"),
            }
        };
        assert_eq!(swap_value("other", 0, 7), 7);
        (0..=MAX_REGISTERS_PER_SIGNER).for_each(|index| assert_eq!(swap_value("a", index, 1), 1));
        assert_eq!(
            [swap_value("a", 1, 2), swap_value("a", 0, 2), swap_value("other", 0, 2)],
            [1, 2, 7]
        );
    }
}
