//! Combines edited shares of a backup's key, also with correct checksums. The result is that key or an error.

#![no_main]

#[allow(dead_code, reason = "the ceremony uses the rest")]
#[path = "../../crates/nestsig-ceremony/src/backup_shares.rs"]
mod backup_shares;

use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use nestsig_config::files;
use nestsig_fuzz::{Edit, apply_edits};
use sha2::{Digest, Sha256};
use tempfile::TempDir;
use toml_edit::DocumentMut;

use self::backup_shares::{RECIPIENT_FILE, combine_shares, read_recipient, write_shares};

/// The shares of a 2-of-3 key, and its public recipient.
static TEMPLATE: LazyLock<(Vec<DocumentMut>, String)> = LazyLock::new(|| {
    let directory = TempDir::new().unwrap();
    let paths = write_shares(directory.path(), "2-of-3".parse().unwrap()).unwrap();
    let shares = paths.iter().map(|path| fs::read_to_string(path).unwrap().parse().unwrap());
    (shares.collect(), read_recipient(&directory.path().join(RECIPIENT_FILE)).unwrap().to_string())
});

#[derive(Arbitrary, Debug, Default)]
struct Share {
    index: u8,
    required_count: Option<u8>,
    /// These precede the checksum.
    share_edits: Vec<Edit>,
    file_edits: Vec<Edit>,
}

impl Share {
    fn encode_file(&self) -> Vec<u8> {
        let mut file = TEMPLATE.0[usize::from(self.index) % TEMPLATE.0.len()].clone();
        let [set, share] =
            ["set", "share"].map(|key| hex::decode(file[key].as_str().unwrap()).unwrap());
        let (share, required_count) =
            (apply_edits(&share, &self.share_edits), self.required_count.unwrap_or(2));
        let checksum = Sha256::digest([&set[..], &[required_count], &share].concat());
        file["required_count"] = i64::from(required_count).into();
        file["share"] = hex::encode(share).into();
        file["checksum"] = hex::encode(&checksum[..4]).into();
        apply_edits(file.to_string().as_bytes(), &self.file_edits)
    }
}

fn check_shares(shares: &[Share]) -> anyhow::Result<()> {
    let directory = TempDir::new().unwrap();
    let write_share = |(index, share): (usize, &Share)| -> PathBuf {
        let path = directory.path().join(index.to_string());
        files::create_secret_file(&path, share.encode_file()).unwrap();
        path
    };
    let identity = combine_shares(&Vec::from_iter(shares.iter().enumerate().map(write_share)))?;
    assert_eq!(identity.to_public().to_string(), TEMPLATE.1);
    Ok(())
}

/// Fails if a change of the format makes the unedited shares invalid.
fn check_set_up() {
    check_shares(&[0, 2].map(|index| Share { index, ..Share::default() })).unwrap();
}

fuzz_target!(init: check_set_up(), |shares: Vec<Share>| {
    drop(check_shares(&shares));
});
