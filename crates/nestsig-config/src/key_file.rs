//! A signer's secret key at rest: 32 bytes in an [age](https://age-encryption.org/v1) file.

use std::io::Read;
use std::path::{Path, PathBuf};

use age::secrecy::{ExposeSecret, SecretString};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::error::{FileContext, Result};
use crate::files;

/// Fixed scrypt costs (256 MiB and 4 GiB). By default age derives both from a timing of the current
/// machine, so a slower or busy one could refuse a valid key file.
const SCRYPT_LOG_N: u8 = 18;
const MAX_SCRYPT_LOG_N: u8 = 22;

/// A 32-byte secret key that is erased when dropped.
pub type SecretBytes = Zeroizing<[u8; 32]>;

/// An encrypted key and the secret that decrypts it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    /// The age file.
    pub file: PathBuf,
    /// The secret that decrypts `file`.
    pub protection: KeyProtection,
}

/// The location of the secret that decrypts a key file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyProtection {
    /// A file whose first line is a passphrase. Decryption runs scrypt for about a second.
    PassphraseFile(PathBuf),
    /// A file with a hybrid post-quantum age identity. Decryption needs no key stretching.
    IdentityFile(PathBuf),
}

impl KeyProtection {
    /// Writes a new age identity to `path`, which must not exist.
    pub fn create_identity_file(path: &Path) -> Result<Self> {
        let identity = age::pq::Identity::generate().to_string();
        files::create_secret_file(path, identity.expose_secret())?;
        Ok(Self::IdentityFile(path.to_owned()))
    }

    /// Encrypts `plaintext` into the file at `path`, which must not exist.
    pub fn create_encrypted_file(&self, path: &Path, plaintext: &[u8]) -> Result<()> {
        let ciphertext = match self {
            Self::PassphraseFile(secret_path) => {
                let passphrase = read_passphrase(secret_path)?;
                let mut recipient =
                    age::scrypt::Recipient::new(collect_secret(passphrase.expose_secret().nfc()));
                recipient.set_work_factor(SCRYPT_LOG_N);
                age::encrypt(&recipient, plaintext)
            }
            Self::IdentityFile(secret_path) => {
                age::encrypt(&read_identity(secret_path)?.to_public(), plaintext)
            }
        };
        files::create_secret_file(path, ciphertext.in_file(path)?)
    }

    /// Decrypts the file at `path`.
    pub fn read_encrypted_file(&self, path: &Path) -> Result<Zeroizing<Vec<u8>>> {
        let ciphertext = std::fs::read(path).in_file(path)?;
        let secret_path = self.get_path();
        let plaintext = match self {
            Self::PassphraseFile(_) => {
                let decrypt_with = |passphrase| {
                    let mut identity = age::scrypt::Identity::new(passphrase);
                    identity.set_max_work_factor(MAX_SCRYPT_LOG_N);
                    decrypt_secret(&identity, &ciphertext)
                };
                let (normalized, others) = list_passphrase_forms(&read_passphrase(secret_path)?);
                decrypt_with(normalized).or_else(|error| {
                    others.into_iter().find_map(|other| decrypt_with(other).ok()).ok_or(error)
                })
            }
            Self::IdentityFile(_) => decrypt_secret(&read_identity(secret_path)?, &ciphertext),
        };
        plaintext
            .map_err(|error| format!("cannot decrypt with {}: {error}", secret_path.display()))
            .in_file(path)
    }

    /// Returns the path of the secret.
    pub fn get_path(&self) -> &Path {
        let (Self::PassphraseFile(path) | Self::IdentityFile(path)) = self;
        path
    }

    pub(crate) fn path_mut(&mut self) -> &mut PathBuf {
        let (Self::PassphraseFile(path) | Self::IdentityFile(path)) = self;
        path
    }
}

impl KeyFile {
    /// Encrypts `secret_key` into the file, which must not exist.
    pub fn write_secret_key(&self, secret_key: &SecretBytes) -> Result<()> {
        self.protection.create_encrypted_file(&self.file, &secret_key[..])
    }

    /// Decrypts the secret key.
    pub fn read_secret_key(&self) -> Result<SecretBytes> {
        let plaintext = self.protection.read_encrypted_file(&self.file)?;
        <[u8; 32]>::try_from(plaintext.as_slice())
            .map(Zeroizing::new)
            .map_err(|_| format!("expected a key of 32 bytes, got {}", plaintext.len()))
            .in_file(&self.file)
    }
}

/// Decrypts an age file. Unlike `age::decrypt`, this never grows its buffer, which would leave a copy in freed memory.
pub fn decrypt_secret(
    identity: &dyn age::Identity,
    ciphertext: &[u8],
) -> Result<Zeroizing<Vec<u8>>, age::DecryptError> {
    let mut plaintext = Zeroizing::new(Vec::with_capacity(ciphertext.len()));
    let mut reader = age::Decryptor::new_buffered(ciphertext)?.decrypt([identity].into_iter())?;
    reader.read_to_end(&mut plaintext)?;
    Ok(plaintext)
}

fn read_passphrase(path: &Path) -> Result<SecretString> {
    let text = files::read_secret_text(path)?;
    let passphrase = text.lines().next().filter(|line| !line.is_empty());
    passphrase
        .map(SecretString::from)
        .ok_or("expected a passphrase on the first line")
        .in_file(path)
}

/// Returns the NFC form of `passphrase`, and the other forms that an earlier release may have used: it
/// did not normalize, and 9d3e81e kept the file's byte order mark.
fn list_passphrase_forms(passphrase: &SecretString) -> (SecretString, Vec<SecretString>) {
    let text = passphrase.expose_secret();
    let (normalized, mut others) = (collect_secret(text.nfc()), Vec::new());
    let marked = collect_secret([files::BYTE_ORDER_MARK].into_iter().chain(text.chars()));
    for form in [passphrase.clone(), collect_secret(text.nfd()), marked] {
        let is_equal = |other: &SecretString| other.expose_secret() == form.expose_secret();
        if !others.iter().chain([&normalized]).any(is_equal) {
            others.push(form);
        }
    }
    (normalized, others)
}

/// Allocates once, since a buffer that grows leaves a copy in freed memory.
fn collect_secret(characters: impl Iterator<Item = char> + Clone) -> SecretString {
    let mut text = String::with_capacity(characters.clone().map(char::len_utf8).sum());
    text.extend(characters);
    text.into()
}

/// Reads the hybrid post-quantum age identity in the private file at `path`.
pub fn read_identity(path: &Path) -> Result<age::pq::Identity> {
    let text = files::read_secret_text(path)?;
    let line = text.lines().find(|line| line.starts_with("AGE-SECRET-KEY-PQ-1"));
    line.ok_or("expected a line that starts with AGE-SECRET-KEY-PQ-1")
        .in_file(path)?
        .trim()
        .parse()
        .in_file(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_unicode_form_of_a_passphrase_opens_new_and_unnormalized_files() {
        let directory = tempfile::tempdir().unwrap();
        let [composed, decomposed, mixed] = ["\u{e9}\u{f1}", "e\u{301}n\u{303}", "\u{e9}n\u{303}"];
        let create_protection = |text: &str| {
            let path = directory.path().join(hex::encode(text));
            files::create_secret_file(&path, text).unwrap();
            (text.to_owned(), KeyProtection::PassphraseFile(path))
        };
        let protections = [composed, decomposed, mixed].map(create_protection);
        let path = directory.path().join("encrypted");
        protections[2].1.create_encrypted_file(&path, b"new").unwrap();
        assert_eq!(*protections[0].1.read_encrypted_file(&path).unwrap(), b"new");

        for original in [composed, decomposed, mixed] {
            let mut recipient = age::scrypt::Recipient::new(original.into());
            recipient.set_work_factor(1);
            std::fs::write(&path, age::encrypt(&recipient, b"old").unwrap()).unwrap();
            for (_, protection) in
                protections.iter().filter(|(text, _)| original != mixed || text == mixed)
            {
                assert_eq!(*protection.read_encrypted_file(&path).unwrap(), b"old");
            }
        }
    }

    #[test]
    fn byte_order_mark_is_not_part_of_a_new_passphrase_but_opens_an_old_file() {
        let directory = tempfile::tempdir().unwrap();
        let [passphrase_path, old_path, new_path] =
            ["passphrase", "old", "new"].map(|name| directory.path().join(name));
        files::create_secret_file(&passphrase_path, "\u{feff}words\r\n").unwrap();
        let protection = KeyProtection::PassphraseFile(passphrase_path);

        let mut recipient = age::scrypt::Recipient::new("\u{feff}words".into());
        recipient.set_work_factor(1);
        std::fs::write(&old_path, age::encrypt(&recipient, b"old").unwrap()).unwrap();
        assert_eq!(*protection.read_encrypted_file(&old_path).unwrap(), b"old");

        protection.create_encrypted_file(&new_path, b"new").unwrap();
        let mut identity = age::scrypt::Identity::new("words".into());
        identity.set_max_work_factor(SCRYPT_LOG_N);
        assert_eq!(*decrypt_secret(&identity, &std::fs::read(new_path).unwrap()).unwrap(), b"new");
    }
}
