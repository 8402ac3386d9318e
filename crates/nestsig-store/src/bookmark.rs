//! Evidence of a store's position that can be kept on other machines.
//!
//! A payload has eight big-endian 8-byte fields: the format version, the store ID, the branch, the
//! position's time and issuer, the branch tag, the logical time, and a checksum. An HMAC-SHA256 tag of all
//! eight follows, under the issuer's key. The checksum needs no key, so it tells a damaged payload from one of
//! an unknown key. The branch tag is a truncated HMAC under the branch's first key. Every copy of the branch has
//! that key, and so authenticates the bookmarks of keys that were added after the copy.
//!
//! Release 8f30687 has 1, 0 and 0 in the last three fields, and release 972cbe9 zeros.

use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::bookmark_check::{RecordReader, check_bookmark};
use crate::reserved::{EventTime, Identity, Position, VoidedPositions};
use crate::{Entry, RecordStore, StoreError};

const FORMAT_VERSION: u64 = 1;
const FIELD_BYTES: usize = 64;
const BRANCH_TAG_RANGE: Range<usize> = 40..48;
const CHECKSUM_OFFSET: usize = 56;

/// An authenticated bookmark.
pub type BookmarkPayload = [u8; FIELD_BYTES + 32];

/// States that the store `identity` has durably reached `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bookmark {
    pub(crate) identity: Identity,
    pub(crate) position: Position,
    /// Whether release 972cbe9 issued it, whose rules may already have voided it.
    pub(crate) is_legacy: bool,
    /// See [`EventTime::logical_time`].
    pub(crate) logical_time: u64,
    /// A later position of `identity` that the same child received afterwards. If that is void, this
    /// bookmark also precedes the accepted loss. It is not part of the payload.
    pub(crate) later_position: Option<Position>,
}

impl Bookmark {
    pub(crate) fn new(identity: Identity, position: Position) -> Self {
        Self { identity, position, is_legacy: false, logical_time: 0, later_position: None }
    }

    /// Parses `payload` without authenticating it. Returns `None` if it is damaged, or has another
    /// format version.
    pub(crate) fn decode(payload: &BookmarkPayload) -> Option<Self> {
        let [version, store_id, branch, time_ms, issuer, branch_tag, logical_time, checksum] =
            payload.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
        let is_intact = (logical_time, checksum) == (0, 0) || checksum == compute_checksum(payload);
        (version == FORMAT_VERSION && is_intact).then_some(Self {
            is_legacy: branch_tag == 0,
            logical_time,
            ..Self::new(Identity { store_id, branch }, Position { time_ms, issuer })
        })
    }

    pub(crate) fn get_time(self) -> EventTime {
        EventTime { logical_time: self.logical_time, time_ms: self.position.time_ms }
    }

    /// Parses the `payloads` of one link, least recently received first, without authenticating them.
    pub(crate) fn decode_list(
        payloads: &[BookmarkPayload],
    ) -> impl Iterator<Item = (&BookmarkPayload, Self)> {
        payloads.iter().enumerate().filter_map(|(index, payload)| {
            let bookmark = Self::decode(payload)?;
            let later = payloads[index + 1..].iter().filter_map(Self::decode).rfind(|later| {
                // A device may return its bookmarks in another order, so the times must agree.
                later.identity == bookmark.identity
                    && later.position.time_ms >= bookmark.position.time_ms
            });
            Some((payload, Self { later_position: later.map(|later| later.position), ..bookmark }))
        })
    }
}

fn compute_checksum(payload: &BookmarkPayload) -> u64 {
    crc32c::crc32c(&payload[..CHECKSUM_OFFSET]).into()
}

/// Checks the bookmarks of unknown keys, if most of the replicas that returned `payload_lists` received
/// such a one last. A store does not know the keys of other branches.
pub(crate) async fn check_foreign_bookmarks(
    store: &dyn RecordReader,
    key: &BookmarkKey,
    payload_lists: &[Vec<BookmarkPayload>],
) -> Result<(), StoreError> {
    let mut latest =
        Vec::from_iter(payload_lists.iter().filter_map(|list| Bookmark::decode_list(list).last()));
    let majority = latest.len() / 2 + 1;
    latest.retain(|(payload, _)| !key.is_authentic(payload));
    if latest.len() < majority {
        return Ok(());
    }
    let (keyring, mut refusals) = (Keyring::read_keys(store).await?, Vec::new());
    latest.retain(|(payload, _)| !keyring.accepts_payload(payload));
    for (_, bookmark) in latest {
        match check_bookmark(store, key, bookmark).await {
            Err(StoreError::Refused(cause)) => refusals.push(cause),
            result => result?,
        }
    }
    refusals.get(majority - 1).map_or(Ok(()), |cause| {
        Err(StoreError::Refused(format!("{cause}; that bookmark has an unknown audit_secret_key")))
    })
}

/// The content of a coordinator's own file. It counts under any key, since no child can forge it.
pub struct FileBookmark {
    /// The file's path, for errors.
    pub path: PathBuf,
    /// The file's content.
    pub payload: BookmarkPayload,
}

impl FileBookmark {
    /// Performs [`check_bookmark`]. A payload of 8f30687 has no checksum. If no key authenticates
    /// it, it proves no loss, so its refusal names the file instead.
    pub(crate) async fn check_store(
        &self,
        store: &dyn RecordReader,
        key: &BookmarkKey,
    ) -> Result<(), StoreError> {
        let Some(bookmark) = Bookmark::decode(&self.payload) else { return Ok(()) };
        let result = check_bookmark(store, key, bookmark).await;
        if matches!(result, Err(StoreError::Refused(_)))
            && bookmark.logical_time == 0
            && !key.is_authentic(&self.payload)
            && !Keyring::read_keys(store).await?.accepts_payload(&self.payload)
        {
            return Err(StoreError::Refused(format!(
                "it does not match bookmark_file {}, which no known key authenticates. If \
                 audit_secret_key is unchanged, that file is damaged: delete it and restart. \
                 Otherwise the store lacks records",
                self.path.display()
            )));
        }
        result
    }
}

/// The keys that have been used with the current branch of a store.
pub(crate) enum Keyring {
    /// The store has no identity: it is new or restored, and any key may have been its predecessor's.
    Unknown,
    Known(Vec<BookmarkKey>),
}

impl Keyring {
    pub(crate) async fn read_keys(store: &dyn RecordReader) -> Result<Self, StoreError> {
        let Some(identity) = store.read_identity().await? else { return Ok(Self::Unknown) };
        let mut keys = Vec::new();
        while let Some(key) = store.read_value(&identity.to_keyring_key(keys.len() as u64)).await? {
            keys.push(BookmarkKey(key));
        }
        Ok(Self::Known(keys))
    }

    /// Returns whether the store must pass `payload`.
    pub(crate) fn accepts_payload(&self, payload: &BookmarkPayload) -> bool {
        match self {
            Self::Unknown => true,
            Self::Known(keys) => {
                keys.iter().any(|key| key.is_authentic(payload))
                    || keys.first().is_some_and(|key| key.has_branch_tag(payload))
            }
        }
    }
}

/// The bookmarks that a command has collected from a coordinator's file and children.
pub struct CollectedBookmarks {
    /// The coordinator's key.
    pub key: BookmarkKey,
    /// The content of the coordinator's own file.
    pub file_bookmark: Option<FileBookmark>,
    /// What each link returned.
    pub payload_lists: Vec<Vec<BookmarkPayload>>,
}

impl CollectedBookmarks {
    /// Returns the positions that a new branch must void, under any key.
    pub fn collect_positions(&self) -> VoidedPositions {
        let mut positions = VoidedPositions::default();
        let own = self.file_bookmark.as_ref().and_then(|file| Bookmark::decode(&file.payload));
        for bookmark in self.open_bookmarks(&Keyring::Unknown).chain(own) {
            positions.insert(bookmark.position);
        }
        // A forged time would void future bookmarks.
        for bookmark in self.open_bookmarks(&Keyring::Known(vec![self.key.clone()])).chain(own) {
            positions.insert_time(bookmark.get_time());
        }
        positions
    }

    /// Fails if a coordinator with these bookmarks would refuse `store`.
    pub async fn check_store(&self, store: &dyn RecordReader) -> Result<(), StoreError> {
        for bookmark in self.open_bookmarks(&Keyring::read_keys(store).await?) {
            check_bookmark(store, &self.key, bookmark).await?;
        }
        if let Some(file) = &self.file_bookmark {
            file.check_store(store, &self.key).await?;
        }
        check_foreign_bookmarks(store, &self.key, &self.payload_lists).await
    }

    fn open_bookmarks(&self, keyring: &Keyring) -> impl Iterator<Item = Bookmark> {
        let bookmarks = self.payload_lists.iter().flat_map(|list| Bookmark::decode_list(list));
        bookmarks.filter_map(|(payload, bookmark)| {
            (self.key.is_authentic(payload) || keyring.accepts_payload(payload)).then_some(bookmark)
        })
    }
}

/// Keeps a child from forging a bookmark, with which it could stop every tree.
///
/// A branch of a store records each key that is used with it, so that replacing the secret voids no
/// bookmark. The key reveals nothing about the secret.
#[derive(Clone)]
pub struct BookmarkKey(Bytes);

impl BookmarkKey {
    /// Derives the key from a `secret` that all coordinators keep outside the store.
    pub fn derive(secret: &[u8]) -> Self {
        let tag = start_hmac(secret, b"nestsig/bookmark-key").finalize().into_bytes();
        Self(Bytes::copy_from_slice(&tag))
    }

    /// Adds this key to those of the branch `identity` of `store`, unless it is among them. Returns the
    /// branch's first key.
    pub(crate) async fn store_key(
        &self,
        store: &dyn RecordStore,
        identity: Identity,
    ) -> Result<Self, StoreError> {
        let mut first_key = None;
        for index in 0.. {
            let entry = Entry::new(identity.to_keyring_key(index), self.0.clone());
            let stored_key = store.insert_if_absent(vec![entry]).await?.pop().flatten();
            first_key = first_key.or(stored_key.clone());
            if stored_key.as_ref() == Some(&self.0) {
                break;
            }
        }
        Ok(first_key.map_or_else(|| self.clone(), Self))
    }

    /// Returns a public value that identifies the key.
    pub(crate) fn compute_fingerprint(&self) -> [u8; 32] {
        self.compute_tag(b"nestsig/store-owner")
    }

    /// `branch_key` is the result of [`Self::store_key`].
    pub(crate) fn seal_bookmark(
        &self,
        Bookmark { identity, position, logical_time, .. }: Bookmark,
        branch_key: &Self,
    ) -> BookmarkPayload {
        let fields = [
            FORMAT_VERSION,
            identity.store_id,
            identity.branch,
            position.time_ms,
            position.issuer,
            0,
            logical_time,
        ];
        let mut payload = [0; size_of::<BookmarkPayload>()];
        payload[..CHECKSUM_OFFSET].copy_from_slice(fields.map(u64::to_be_bytes).as_flattened());
        let branch_tag = branch_key.start_branch_tag(&payload).finalize().into_bytes();
        payload[BRANCH_TAG_RANGE].copy_from_slice(&branch_tag[..BRANCH_TAG_RANGE.len()]);
        let checksum = compute_checksum(&payload).to_be_bytes();
        payload[CHECKSUM_OFFSET..FIELD_BYTES].copy_from_slice(&checksum);
        let (field_bytes, tag) = payload.split_at_mut(FIELD_BYTES);
        tag.copy_from_slice(&self.compute_tag(field_bytes));
        payload
    }

    pub(crate) fn is_authentic(&self, payload: &BookmarkPayload) -> bool {
        let (field_bytes, tag) = payload.split_at(FIELD_BYTES);
        start_hmac(&self.0, field_bytes).verify_slice(tag).is_ok()
    }

    fn has_branch_tag(&self, payload: &BookmarkPayload) -> bool {
        self.start_branch_tag(payload).verify_truncated_left(&payload[BRANCH_TAG_RANGE]).is_ok()
    }

    /// Its input is shorter than that of a payload's tag, so neither can stand for the other.
    fn start_branch_tag(&self, payload: &BookmarkPayload) -> Hmac<Sha256> {
        start_hmac(&self.0, &payload[..BRANCH_TAG_RANGE.start])
            .chain_update(&payload[BRANCH_TAG_RANGE.end..CHECKSUM_OFFSET])
    }

    fn compute_tag(&self, message: &[u8]) -> [u8; 32] {
        start_hmac(&self.0, message).finalize().into_bytes().into()
    }
}

fn start_hmac(key: &[u8], message: &[u8]) -> Hmac<Sha256> {
    Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts any key length").chain_update(message)
}
