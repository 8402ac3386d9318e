//! Encrypts the values that an erasure must make unreadable. PostgreSQL keeps them in dead rows, WAL and archives.
//!
//! An encrypted value is a marker byte, the ID of its key (4 bytes), and the AES-256-GCM-SIV ciphertext with its
//! tag. The record's key gives the nonce and is the associated data, so a repeated write has the same bytes.

use aes_gcm_siv::aead::{AeadInOut, KeyInit};
use aes_gcm_siv::{Aes256GcmSiv, Nonce, Tag};
use bytes::Bytes;
use nestsig_store::{Entry, UNREADABLE_VALUE, Values};
use sha2::{Digest, Sha256};

/// No plaintext record starts with it.
const MARKER: u8 = 0xfe;
const TAG_BYTES: usize = 16;

type KeyId = [u8; 4];

/// The keys of a store's encrypted values. The default value encrypts and decrypts nothing.
#[derive(Default)]
pub struct RecordCipher {
    /// The first one encrypts.
    keys: Vec<(KeyId, Aes256GcmSiv)>,
    key_prefixes: &'static [u8],
}

fn hash_prefix<const LENGTH: usize>(domain: &str, bytes: &[u8]) -> [u8; LENGTH] {
    let hash = Sha256::new_with_prefix(domain).chain_update(bytes).finalize();
    std::array::from_fn(|index| hash[index])
}

fn derive_nonce(key: &[u8]) -> Nonce {
    hash_prefix::<12>("nestsig/record-nonce", key).into()
}

impl RecordCipher {
    /// Returns a cipher for the records whose keys start with one of the bytes `key_prefixes`. The first of
    /// `secret_keys` encrypts, and all decrypt.
    pub fn new<'a>(
        secret_keys: impl IntoIterator<Item = &'a [u8; 32]>,
        key_prefixes: &'static [u8],
    ) -> Self {
        let expand_key = |key: &[u8; 32]| {
            (hash_prefix("nestsig/record-key-id", key), Aes256GcmSiv::new(key.into()))
        };
        Self { keys: secret_keys.into_iter().map(expand_key).collect(), key_prefixes }
    }

    fn covers_key(&self, key: &[u8]) -> bool {
        key.first().is_some_and(|prefix| self.key_prefixes.contains(prefix))
    }

    pub(crate) fn encrypt_entries(&self, entries: &mut [Entry]) {
        let Some((key_id, cipher)) = self.keys.first() else { return };
        for Entry { key, value } in entries.iter_mut().filter(|entry| self.covers_key(&entry.key)) {
            let mut body = value.to_vec();
            let tag = (cipher.encrypt_inout_detached(
                &derive_nonce(key),
                key,
                body.as_mut_slice().into(),
            ))
            .expect("a value is below the cipher's limit");
            *value = [&[MARKER][..], key_id, &body, &tag].concat().into();
        }
    }

    /// Replaces each encrypted one of `values`, which belong to `keys`, with its plaintext or [`UNREADABLE_VALUE`].
    pub(crate) fn decrypt_values(&self, keys: &[Bytes], mut values: Values) -> Values {
        let mut unreadable_count = 0;
        for (key, value) in keys.iter().zip(&mut values).filter(|(key, _)| self.covers_key(key)) {
            if let Some([MARKER, sealed @ ..]) = value.as_deref() {
                let plaintext = self.decrypt_value(key, sealed);
                unreadable_count += usize::from(plaintext.is_none());
                *value = Some(plaintext.unwrap_or(UNREADABLE_VALUE.into()));
            }
        }
        if unreadable_count > 0 {
            tracing::error!(
                unreadable_count,
                "records are encrypted under another audit_secret_key; add the lines of that coordinator's record.keys to this one's, and restart"
            );
        }
        values
    }

    fn decrypt_value(&self, key: &[u8], sealed: &[u8]) -> Option<Bytes> {
        let (key_id, rest) = sealed.split_first_chunk()?;
        let (body, tag) = rest.split_last_chunk::<TAG_BYTES>()?;
        let (_, cipher) = self.keys.iter().find(|(id, _)| id == key_id)?;
        let mut body = body.to_vec();
        cipher
            .decrypt_inout_detached(
                &derive_nonce(key),
                key,
                body.as_mut_slice().into(),
                &Tag::from(*tag),
            )
            .ok()?;
        Some(body.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_opens_only_under_its_record_key_and_a_known_secret_key() {
        let mut entries = [Entry::new("s1", "signature"), Entry::new("r1", "nonce")];
        RecordCipher::new([&[1; 32]], b"s").encrypt_entries(&mut entries);
        assert_eq!(entries[1].value, "nonce");
        let sealed = &entries[0].value;
        for (secret_keys, key, value, expected) in [
            ([[2; 32], [1; 32]], "s1", sealed.clone(), &b"signature"[..]),
            ([[2; 32], [1; 32]], "s2", sealed.clone(), UNREADABLE_VALUE),
            ([[2; 32], [1; 32]], "s1", sealed.slice(..9), UNREADABLE_VALUE),
            ([[2; 32], [3; 32]], "s1", sealed.clone(), UNREADABLE_VALUE),
            ([[2; 32], [3; 32]], "s1", "plaintext".into(), b"plaintext"),
        ] {
            let values = RecordCipher::new(&secret_keys, b"s")
                .decrypt_values(&[key.into()], vec![Some(value)]);
            assert_eq!(values, [Some(Bytes::from(expected))]);
        }
    }
}
