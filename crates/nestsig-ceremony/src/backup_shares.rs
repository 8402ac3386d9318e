//! An age identity for backups that exists only as Shamir shares. See `journal/backup-shares.md`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use age::pq::{Identity, Recipient};
use age::secrecy::ExposeSecret;
use anyhow::{Context, Result, anyhow, ensure};
use nestsig_config::{FormatVersion, HexBytes, files};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use vsss_rs::Gf256;
use zeroize::Zeroizing;

/// The public file beside new shares, to which later backups are encrypted.
pub const RECIPIENT_FILE: &str = "recipient.txt";

/// How many shares exist, and how many of them open a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShareThreshold {
    required_count: u8,
    share_count: u8,
}

impl FromStr for ShareThreshold {
    type Err = anyhow::Error;

    /// Parses `K-of-N`.
    fn from_str(text: &str) -> Result<Self> {
        let lower_case = text.to_ascii_lowercase();
        let counts = lower_case.split_once("-of-");
        let counts = counts.and_then(|(left, right)| left.parse().ok().zip(right.parse().ok()));
        let (required_count, share_count) = counts
            .filter(|(required_count, share_count)| (2..=*share_count).contains(required_count))
            .with_context(|| format!("expected K-of-N with 2 <= K <= N <= 255, got {text:?}"))?;
        Ok(Self { required_count, share_count })
    }
}

/// One share, short enough to copy from paper.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ShareFile {
    version: FormatVersion,
    /// Identifies the shares of one identity.
    set: HexBytes<8>,
    required_count: u8,
    /// In hex: the share's index, then one byte per byte of the identity's text.
    share: Zeroizing<String>,
    /// Tells which file is damaged. The backup's own authentication decides whether it opens.
    checksum: HexBytes<4>,
}

/// Writes the shares of a new identity and [`RECIPIENT_FILE`] into the existing `directory`, and
/// returns the paths of the shares.
pub(crate) fn write_shares(directory: &Path, threshold: ShareThreshold) -> Result<Vec<PathBuf>> {
    let ShareThreshold { required_count, share_count } = threshold;
    let identity = Identity::generate();
    let (set, secret) = (compute_set_id(&identity.to_public()), identity.to_string());
    let shares = Gf256::split_bytes(
        required_count.into(),
        share_count.into(),
        secret.expose_secret(),
        rand::rng(),
    );
    let shares = Zeroizing::new(shares.map_err(|error| anyhow!("cannot split the key: {error}"))?);
    files::create_public_file(
        &directory.join(RECIPIENT_FILE),
        format!("{}\n", identity.to_public()),
    )?;
    let write_share = |(index, share): (usize, &Vec<u8>)| {
        let checksum = compute_checksum(set, required_count, share);
        let share = Zeroizing::new(hex::encode(share));
        let file = ShareFile { version: FormatVersion, set, required_count, share, checksum };
        let path = directory.join(format!("share-{}.toml", index + 1));
        files::create_secret_file(&path, &*Zeroizing::new(files::encode_toml(&file)?))?;
        Ok(path)
    };
    shares.iter().enumerate().map(write_share).collect()
}

/// Combines the shares in the files at `paths`, in any order.
pub(crate) fn combine_shares(paths: &[PathBuf]) -> Result<Identity> {
    let (mut first, mut shares) = (None, BTreeMap::new());
    for path in paths {
        let (file, share) = read_share(path).with_context(|| path.display().to_string())?;
        let (first_path, expected, _) = *first.get_or_insert((path, file.set, file.required_count));
        ensure!(
            expected == file.set,
            "{}: expected the set {expected} of {}, got {}",
            path.display(),
            first_path.display(),
            file.set
        );
        shares.insert(share.first().copied(), share);
    }
    let (_, set, required_count) = first.context("expected --share-file")?;
    ensure!(
        shares.len() >= required_count.into(),
        "--share-file: expected {required_count} different shares, got {}",
        shares.len()
    );
    let shares = Zeroizing::new(Vec::from_iter(shares.values().map(|share| share.to_vec())));
    let secret = Gf256::combine_bytes(&*shares).ok().map(Zeroizing::new);
    let identity = secret.and_then(|secret| str::from_utf8(&secret).ok()?.parse::<Identity>().ok());
    identity.filter(|identity| compute_set_id(&identity.to_public()) == set).with_context(|| {
        format!("the shares do not give the key of the set {set}; one was altered")
    })
}

pub(crate) fn read_recipient(path: &Path) -> Result<Recipient> {
    (files::read_text(path)?.trim().parse()).map_err(|error| {
        anyhow!("{}: expected the {RECIPIENT_FILE} of `--shares`: {error}", path.display())
    })
}

/// No error quotes the file, since it is a secret.
fn read_share(path: &Path) -> Result<(ShareFile, Zeroizing<Vec<u8>>)> {
    let file: ShareFile = toml_edit::de::from_str(&files::read_secret_text(path)?).ok().context(
        "expected a share with exactly version, set, required_count, share and checksum",
    )?;
    let digits = Zeroizing::new(String::from_iter(file.share.split_whitespace()));
    let share = Zeroizing::new(hex::decode(&*digits).ok().context("share: expected hex")?);
    ensure!(
        compute_checksum(file.set, file.required_count, &share) == file.checksum,
        "the checksum does not match, so the share is damaged or mistyped"
    );
    Ok((file, share))
}

fn compute_set_id(recipient: &Recipient) -> HexBytes<8> {
    truncate_hash(Sha256::new_with_prefix(recipient.to_string()))
}

fn compute_checksum(set: HexBytes<8>, required_count: u8, share: &[u8]) -> HexBytes<4> {
    truncate_hash(Sha256::new_with_prefix(set.0).chain_update([required_count]).chain_update(share))
}

fn truncate_hash<const N: usize>(hasher: Sha256) -> HexBytes<N> {
    let hash = hasher.finalize();
    HexBytes(std::array::from_fn(|index| hash[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_subsets_of_the_required_size_combine() {
        let directory = tempfile::tempdir().unwrap();
        let paths = write_shares(directory.path(), "3-of-5".parse().unwrap()).unwrap();
        let expected = read_recipient(&directory.path().join(RECIPIENT_FILE)).unwrap().to_string();
        for mask in 1..32_u32 {
            let subset =
                (0..5).rev().filter(|bit| mask >> bit & 1 == 1).map(|bit| paths[bit].clone());
            let actual = combine_shares(&Vec::from_iter(subset)).ok();
            let actual = actual.map(|identity| identity.to_public().to_string());
            assert_eq!(actual.as_ref(), (mask.count_ones() >= 3).then_some(&expected), "{mask:b}");
        }
    }

    #[test]
    fn lowering_the_required_count_in_the_files_reveals_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let paths = write_shares(directory.path(), "3-of-3".parse().unwrap()).unwrap();
        for path in &paths {
            let (file, share) = read_share(path).unwrap();
            let checksum = compute_checksum(file.set, 2, &share);
            let file = ShareFile { required_count: 2, checksum, ..file };
            std::fs::write(path, files::encode_toml(&file).unwrap()).unwrap();
        }
        let error = combine_shares(&paths[..2]).err().unwrap();
        assert!(error.to_string().contains("do not give the key"), "{error}");
    }

    #[test]
    fn threshold_needs_at_least_two_shares() {
        for text in ["1-of-3", "0-of-0", "3-of-2", "2-of-256", "2", "2-of-"] {
            assert!(text.parse::<ShareThreshold>().is_err(), "{text}");
        }
    }
}
