//! Evidence of a store's position that can be kept on other machines.
//!
//! A payload has eight big-endian 8-byte fields: the format version, the store ID, the branch, the
//! position's time and issuer, 1 (0 from release 972cbe9), and two zeros.
//! An HMAC-SHA256 tag of them follows.

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::reserved::{Identity, Position, VoidedPositions};

const FORMAT_VERSION: u64 = 1;
const FIELD_BYTES: usize = 64;

/// An authenticated bookmark.
pub type BookmarkPayload = [u8; FIELD_BYTES + 32];

/// States that the store `identity` has durably reached `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bookmark {
    pub(crate) identity: Identity,
    pub(crate) position: Position,
    /// Whether release 972cbe9 issued it, whose rules may already have voided it.
    pub(crate) is_legacy: bool,
}

/// Keeps a child from forging a bookmark, with which it could stop every tree.
#[derive(Clone)]
pub struct BookmarkKey(Hmac<Sha256>);

impl BookmarkKey {
    /// Derives the key from a `secret` that all coordinators keep outside the store.
    pub fn derive(secret: &[u8]) -> Self {
        let create_key =
            |key: &[u8]| Self(Hmac::new_from_slice(key).expect("HMAC accepts any key length"));
        create_key(&create_key(secret).compute_tag(b"nestsig/bookmark-key"))
    }

    /// Returns a public value that identifies the key.
    pub(crate) fn compute_fingerprint(&self) -> [u8; 32] {
        self.compute_tag(b"nestsig/store-owner")
    }

    /// Returns the positions that the valid ones among `payloads` name.
    pub fn collect_positions(&self, payloads: &[BookmarkPayload]) -> VoidedPositions {
        let mut positions = VoidedPositions::default();
        let bookmarks = payloads.iter().filter_map(|payload| self.open_bookmark(payload));
        bookmarks.for_each(|bookmark| positions.insert(bookmark.position));
        positions
    }

    pub(crate) fn seal_bookmark(
        &self,
        Bookmark { identity, position, is_legacy }: Bookmark,
    ) -> BookmarkPayload {
        let fields = [
            FORMAT_VERSION,
            identity.store_id,
            identity.branch,
            position.time_ms,
            position.issuer,
            u64::from(!is_legacy),
            0,
            0,
        ];
        let mut payload = [0; size_of::<BookmarkPayload>()];
        let (field_bytes, tag) = payload.split_at_mut(FIELD_BYTES);
        field_bytes.copy_from_slice(fields.map(u64::to_be_bytes).as_flattened());
        tag.copy_from_slice(&self.compute_tag(field_bytes));
        payload
    }

    /// Returns `None` for an invalid payload.
    pub(crate) fn open_bookmark(&self, payload: &BookmarkPayload) -> Option<Bookmark> {
        let (field_bytes, tag) = payload.split_at(FIELD_BYTES);
        self.0.clone().chain_update(field_bytes).verify_slice(tag).ok()?;
        let [version, store_id, branch, time_ms, issuer, revision] =
            field_bytes.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
        (version == FORMAT_VERSION).then_some(Bookmark {
            identity: Identity { store_id, branch },
            position: Position { time_ms, issuer },
            is_legacy: revision == 0,
        })
    }

    fn compute_tag(&self, message: &[u8]) -> [u8; 32] {
        self.0.clone().chain_update(message).finalize().into_bytes().into()
    }
}
