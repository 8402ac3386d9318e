//! Optional parts of the link protocol, and how a child announces them.
//!
//! Both ends close a link on an unknown record, so neither may send one unasked. A parent therefore
//! asks with a key in its hello that no enrollment has, as `ext-info-c` does in SSH (RFC 8308).

use bytes::{BufMut, BytesMut};

use crate::{DecodeError, KeyBytes, Reader, Record};

/// Among the keys of a parent's hello, asks the child for an [`Announcement`]. It is the point `H`
/// of BIP-341: valid for a child that parses each key, and no node's key.
pub const ANNOUNCEMENT_REQUEST_KEY: KeyBytes = [
    0x02, 0x50, 0x92, 0x9b, 0x74, 0xc1, 0xa0, 0x49, 0x54, 0xb7, 0x8b, 0x4b, 0x60, 0x35, 0xe9, 0x7a,
    0x5e, 0x07, 0x8a, 0x5a, 0x0f, 0x28, 0xec, 0x96, 0xd5, 0x47, 0xbf, 0xee, 0x9a, 0xce, 0x80, 0x3a,
    0xc0,
];

/// Names one run of a replica's process, which is as long as its reserved nonces can live. It is
/// independent of the link, the address and the epoch, and ends with an
/// [`InstallationId`](crate::reservation_id::InstallationId).
pub type ReplicaId = [u8; 16];

/// A set of optional parent records that a child accepts. A parent ignores unknown bits.
/// Existing devices may set bits 1 and 36, which must therefore get no new meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capabilities(pub u64);

impl Capabilities {
    /// [`ParentRecord::Repeat`](crate::ParentRecord::Repeat).
    pub const REPEAT: Self = Self(1);
    /// [`ParentRecord::Stripe`](crate::ParentRecord::Stripe).
    pub const STRIPES: Self = Self(1 << 42);
    /// [`SigningContext::final_nonce_hint`](crate::SigningContext::final_nonce_hint).
    pub const HINTS: Self = Self(1 << 2);
    /// [`SigningContext::root_point`](crate::SigningContext::root_point).
    pub const ROOT_POINTS: Self = Self(1 << 34);
    /// The ID of each reserved nonce [names the replica](crate::reservation_id::has_replica_tag).
    pub const REPLICA_TAGS: Self = Self(1 << 33);
    /// [`ParentRecord::Trace`](crate::ParentRecord::Trace). A parent of 21bc6881 would also send the record types 12 and 13,
    /// so this version does not announce it.
    pub const TRACES: Self = Self(1 << 35);
    /// Nonce paths in [`PathEncoding::Compact`](nestsig_musig::PathEncoding::Compact).
    pub const COMPACT_PATHS: Self = Self(1 << 40);
    /// Sign records that omit what they share with the previous one in their frame.
    pub const SIGN_DELTAS: Self = Self(1 << 41);
    /// A signing request binds a reserved nonce instead of consuming it, and may be repeated.
    pub const BINDING: Self = Self(1 << 37);
    /// [`ParentRecord::Fetch`](crate::ParentRecord::Fetch) and `Trace`.
    pub const FETCH: Self = Self(1 << 38);
    /// [`ParentRecord::FetchAndSign`](crate::ParentRecord::FetchAndSign), and
    /// [`FetchRequest::accepts_cached`](crate::FetchRequest::accepts_cached).
    pub const FETCH_AND_SIGN: Self = Self(1 << 44);
    /// [`ParentRecord::Assess`](crate::ParentRecord::Assess).
    pub const ASSESSMENTS: Self = Self(1 << 45);
    /// [`ParentRecord::Reserve`](crate::ParentRecord::Reserve) and `List`.
    pub const LISTS: Self = Self(1 << 39);
    /// `policy_data` of up to [`MAX_POLICY_DATA_BYTES`](crate::MAX_POLICY_DATA_BYTES).
    pub const LARGE_POLICY_DATA: Self = Self(1 << 46);
    /// The replica refuses to reserve nonces. It announces itself again when this changes.
    pub const CORDONED: Self = Self(1 << 32);
    /// The replica's siblings can sign with the nonces that it reserves now. It announces itself again when this changes.
    pub const REPLICATED: Self = Self(1 << 43);
    /// What this version's signers and groups announce. Promise 5 requires one set for both.
    pub const SUPPORTED: Self = Self(
        Self::REPEAT.0
            | Self::STRIPES.0
            | Self::HINTS.0
            | Self::LARGE_POLICY_DATA.0
            | Self::COMPACT_PATHS.0
            | Self::SIGN_DELTAS.0
            | Self::ROOT_POINTS.0
            | Self::REPLICA_TAGS.0
            | Self::LISTS.0
            | Self::ASSESSMENTS.0
            | Self::FETCH.0
            | Self::FETCH_AND_SIGN.0
            | Self::BINDING.0,
    );

    /// Returns whether every capability of `other` is in this set.
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

/// What a child says about itself before its hello, if the parent asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Announcement {
    /// The optional records that the parent may send on this link.
    pub capabilities: Capabilities,
    /// Distinguishes the replicas of one child.
    pub replica_id: ReplicaId,
}

impl Record for Announcement {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u64(self.capabilities.0);
        buffer.put_slice(&self.replica_id);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            capabilities: Capabilities(reader.read_u64()?),
            replica_id: reader.read_array()?,
        })
    }
}
