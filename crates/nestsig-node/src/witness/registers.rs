//! The registers in which a signer's replicas record their settings.
//!
//! A replica chooses its register's token, so that its later processes and its restored copies use the same
//! one. A register releases no signature: the token of an incarnation is random, and never has the prefix.
//!
//! Registers are all that a witness saves. It answers from memory, so that its disk never delays a signature.

use std::collections::BTreeMap;
use std::sync::Arc;

use nestsig_signer_core::hash::hash_parts;
use nestsig_signer_core::{Head, Token};

use super::WitnessRequest;
use super::register_value::{EMPTY_REGISTER, RegisterValue};

const TOKEN_PREFIX: &[u8; 16] = b"nestsig/register";
/// Beyond it, the least recently used register of that signer is emptied.
const MAX_REGISTERS_PER_SIGNER: usize = 256;

/// Returns the token of the register for the replica with `description`.
pub(crate) fn derive_register_token(description: &[u8]) -> Token {
    let mut token = hash_parts("nestsig/witness-register", &[description]);
    token[..TOKEN_PREFIX.len()].copy_from_slice(TOKEN_PREFIX);
    token
}

/// A register as it is on a witness's disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedRegister {
    /// The identity that may use it.
    pub signer_name: Arc<str>,
    /// Identifies the replica.
    pub token: Token,
    /// The replica's latest settings.
    pub value: Head,
}

#[derive(Default)]
pub(super) struct Registers {
    /// Each value and the `use_count` at its last use, by signer name and token.
    values: BTreeMap<Arc<str>, BTreeMap<Token, (Head, u64)>>,
    use_count: u64,
    change_count: u64,
}

impl Registers {
    pub(super) fn change_count(&self) -> u64 {
        self.change_count
    }

    /// Returns the token and the resulting value if `request` is for a register. An extension is a
    /// compare-and-swap.
    pub(super) fn handle_request(
        &mut self,
        signer_name: &Arc<str>,
        request: WitnessRequest,
    ) -> Option<(Token, Head)> {
        let (token, swap) = match request {
            WitnessRequest::Register | WitnessRequest::GetHost => return None,
            WitnessRequest::Resume { token } => (token, None),
            WitnessRequest::Extend { token, previous_head, batch_digest } => {
                (token, Some((previous_head, batch_digest)))
            }
        };
        if !token.starts_with(TOKEN_PREFIX) {
            return None;
        }
        let value = self.get_value(signer_name, &token).unwrap_or(EMPTY_REGISTER);
        let head = swap.filter(|(expected, _)| *expected == value).map_or(value, |(_, new)| new);
        self.change_count += u64::from(head != value);
        self.set_value(signer_name.clone(), token, head);
        Some((token, head))
    }

    /// Returns whether the register `token` has other settings than `value`.
    pub(super) fn has_changed(&self, signer_name: &str, token: &Token, value: &Head) -> bool {
        (self.get_value(signer_name, token))
            .is_some_and(|current| !RegisterValue::decode(&current).has_digest(value))
    }

    /// Returns the written registers, least recently used first.
    pub(super) fn list_registers(&self) -> Vec<SavedRegister> {
        let mut registers = BTreeMap::new();
        for (name, values) in &self.values {
            for (&token, &(value, use_index)) in values {
                let register = SavedRegister { signer_name: name.clone(), token, value };
                registers.extend((value != EMPTY_REGISTER).then_some((use_index, register)));
            }
        }
        registers.into_values().collect()
    }

    pub(super) fn load_register(&mut self, register: SavedRegister) {
        let value = RegisterValue { is_loaded: true, ..RegisterValue::decode(&register.value) };
        self.set_value(register.signer_name, register.token, value.encode());
    }

    fn get_value(&self, signer_name: &str, token: &Token) -> Option<Head> {
        Some(self.values.get(signer_name)?.get(token)?.0)
    }

    fn set_value(&mut self, signer_name: Arc<str>, token: Token, value: Head) {
        let values = self.values.entry(signer_name).or_default();
        self.use_count += 1;
        values.insert(token, (value, self.use_count));
        if values.len() > MAX_REGISTERS_PER_SIGNER
            && let Some((&evicted, _)) = values.iter().min_by_key(|(_, (_, use_index))| *use_index)
        {
            values.remove(&evicted);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signer_evicts_only_its_own_least_recently_used_register() {
        let mut registers = Registers::default();
        let mut swap_value = |name: &str, index: usize, new_value| {
            let token = derive_register_token(&index.to_be_bytes());
            let request = WitnessRequest::Extend {
                token,
                previous_head: [0; 32],
                batch_digest: [new_value; 32],
            };
            registers.handle_request(&name.into(), request).unwrap().1[0]
        };
        assert_eq!(swap_value("other", 0, 7), 7);
        (0..=MAX_REGISTERS_PER_SIGNER).for_each(|index| assert_eq!(swap_value("a", index, 1), 1));
        assert_eq!(
            [swap_value("a", 1, 2), swap_value("a", 0, 2), swap_value("other", 0, 2)],
            [1, 2, 7]
        );
    }
}
