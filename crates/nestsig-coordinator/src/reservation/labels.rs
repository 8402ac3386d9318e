//! Encrypts a reservation's nonce ID into the label that its holders keep and list.
//!
//! A label opens only for its own attempt, and names the store that decides on it. Another cluster, or a restore
//! drill, may share a holder, the store's name and the audit key, and its reservations have no record here.

use aes_gcm_siv::aead::{AeadInOut, KeyInit};
use aes_gcm_siv::{Aes256GcmSiv, Nonce, Tag};
use nestsig_chain::Settings;
use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::AttemptId;
use nestsig_wire::listing::{Label, PageEntry};
use nestsig_wire::report::AuditSecretKey;

/// The plaintext is `branch (4) || store ID (6) || nonce ID`, with zeros up to a multiple of
/// this. Every ID up to the length of a UUID thus has the same size.
const PADDING_UNIT_BYTES: usize = 48;
/// The *store ID* is this many bytes at the start of a branch's salt. A recovery keeps them if it fences the earlier branch.
pub(crate) const STORE_ID_BYTES: usize = 6;

pub(crate) struct LabelKey {
    cipher: Aes256GcmSiv,
    branch: u32,
    salt: [u8; 16],
}

impl LabelKey {
    pub(crate) fn new(audit_key: &AuditSecretKey, settings: &Settings) -> Self {
        let secret = audit_key.derive_secret("nestsig/reservation-label-secret");
        let key =
            hash_parts("nestsig/reservation-label-key", &[&secret, settings.owner.as_bytes()]);
        let cipher = Aes256GcmSiv::new(&key.into());
        Self { cipher, branch: settings.branch as u32, salt: settings.salt }
    }

    /// Returns whether it was created for the branch of `settings`.
    pub(crate) fn is_for_branch(&self, settings: &Settings) -> bool {
        self.salt == settings.salt
    }

    /// `nonce_id` must have no zero byte.
    pub(crate) fn seal_label(&self, attempt_id: &AttemptId, nonce_id: &str) -> Label {
        let mut buffer =
            [&self.branch.to_be_bytes(), &self.salt[..STORE_ID_BYTES], nonce_id.as_bytes()]
                .concat();
        buffer.resize(buffer.len().next_multiple_of(PADDING_UNIT_BYTES), 0);
        let (nonce, context) = split_attempt_id(attempt_id);
        let tag = self.cipher.encrypt_inout_detached(&nonce, &context, (&mut buffer[..]).into());
        buffer.extend(tag.expect("a label is below the cipher's size limit"));
        buffer.into()
    }

    /// Returns the nonce ID of `entry`, if a store with this name and audit key has reserved it.
    pub(crate) fn open_label(&self, entry: &PageEntry) -> Option<String> {
        self.decrypt_label(entry).map(|(nonce_id, _)| nonce_id)
    }

    /// Like [`Self::open_label`], if this branch of the store has reserved it, or one that this branch has fenced.
    pub(crate) fn open_own_label(&self, entry: &PageEntry) -> Option<String> {
        self.decrypt_label(entry).and_then(|(nonce_id, is_own)| is_own.then_some(nonce_id))
    }

    fn decrypt_label(&self, entry: &PageEntry) -> Option<(String, bool)> {
        let (ciphertext, tag) = entry.label.split_last_chunk()?;
        let (mut buffer, tag) = (ciphertext.to_vec(), Tag::from(*tag));
        let (nonce, context) = split_attempt_id(&entry.attempt_id);
        self.cipher
            .decrypt_inout_detached(&nonce, &context, (&mut buffer[..]).into(), &tag)
            .ok()?;
        let (branch, remainder) = buffer.split_first_chunk()?;
        let (store_id, padded_id) = remainder.split_at_checked(STORE_ID_BYTES)?;
        let is_own = u32::from_be_bytes(*branch) <= self.branch && self.salt.starts_with(store_id);
        Some((str::from_utf8(padded_id).ok()?.trim_end_matches('\0').into(), is_own))
    }
}

/// Returns the cipher's nonce and the associated data.
fn split_attempt_id(&[a, b, c, d, nonce @ ..]: &AttemptId) -> (Nonce, [u8; 4]) {
    (nonce.into(), [a, b, c, d])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(audit_byte: u8, owner: &str, branch: u64, salt_byte: u8) -> LabelKey {
        let settings = Settings {
            addresses: Default::default(),
            branch,
            salt: [salt_byte; _],
            owner: owner.into(),
            witnesses: Default::default(),
            base: Default::default(),
            closure: None,
            phase: Default::default(),
        };
        LabelKey::new(&AuditSecretKey::from_bytes(&[audit_byte; 32]), &settings)
    }

    fn create_entry(nonce_id: &str) -> PageEntry {
        let attempt_id = [1; _];
        let label = create_key(8, "c/store", 1, 1).seal_label(&attempt_id, nonce_id);
        PageEntry { attempt_id, label }
    }

    #[test]
    fn label_opens_only_on_its_own_store_and_after_its_recovery() {
        for (case, key, expected) in [
            ("the same branch", create_key(8, "c/store", 1, 1), Some("n")),
            ("a later branch", create_key(8, "c/store", 2, 1), Some("n")),
            ("an earlier branch", create_key(8, "c/store", 0, 1), None),
            ("a later branch of another store", create_key(8, "c/store", 2, 2), None),
            ("a store with equal names", create_key(8, "c/store", 1, 2), None),
            ("another name", create_key(8, "c/other", 2, 2), None),
            ("another audit key", create_key(16, "c/store", 1, 1), None),
        ] {
            assert_eq!(key.open_own_label(&create_entry("n")).as_deref(), expected, "{case}");
        }
    }

    #[test]
    fn label_opens_only_for_its_attempt() {
        let edits: [fn(&mut PageEntry); _] = [
            |entry| entry.attempt_id[0] ^= 1,
            |entry| entry.attempt_id[15] ^= 1,
            |entry| entry.label = Label::default(),
        ];
        for (index, edit_entry) in edits.into_iter().enumerate() {
            let mut entry = create_entry("n");
            edit_entry(&mut entry);
            assert_eq!(create_key(8, "c/store", 1, 1).open_label(&entry), None, "edit {index}");
        }
    }

    #[test]
    fn label_hides_the_length_of_a_short_id_and_holds_the_longest() {
        for (length, expected_size) in [(1, 64), (38, 64), (128, 160)] {
            let nonce_id = "n".repeat(length);
            let entry = create_entry(&nonce_id);
            assert_eq!(entry.label.len(), expected_size);
            assert_eq!(create_key(8, "c/store", 1, 1).open_label(&entry), Some(nonce_id));
        }
    }
}
