//! Optional parts of the link protocol, and how a child announces them.
//!
//! Both ends close a link on an unknown record, so neither may send one unasked. A parent therefore
//! asks with a key in its hello that no enrollment has, as `ext-info-c` does in SSH (RFC 8308).
//!
//! `docs/signer-interface.md` specifies the announcement, its notation, and the capabilities that most devices need.
//! These are the others:
//!
//! | Bit value | Capability | Without it |
//! |---|---|---|
//! | 4 | Hints | The signer computes `R` itself. A device should not announce hints. |
//! | 2^32 | Cordoned. To change it, send another announcement with the same replica ID. | The parent may ask this replica for reserved nonces. |
//! | 2^33 | Replica tags, in `reservation_id.rs` | The parent queries every replica to find a reserved nonce. |
//! | 2^34 | Root points, only with hints | With a counterparty, the signer computes that point itself. |
//! | 2^35 | Traces without fetches | A short call names the signer's parent as late. |
//! | 2^40 | Compact paths, in `nonce_path.rs` of `nestsig-musig` | Paths are about half as long again, and the parent decompresses points for them. |
//! | 2^41 | Sign deltas, in `sign_delta.rs` | A Sign has up to 51 bytes more. |
//! | 2^42 | Stripes. A node without children ignores the record. | A group's replicas divide their load as if each had all of it. |
//! | 2^44 | `FetchAndSign`, only with binding and compact paths | Its siblings' sessions wait for them, or take a second trip through the tree. |
//! | 2^45 | Assess | The parent takes every reservation of a cordoned replica to be at risk. |
//!
//! They add these records of the parent:
//!
//! | Type | Record | Fields | Reply |
//! |---|---|---|---|
//! | 10 | Sign with a hint | hint (64), the fields of Sign | As for Sign |
//! | 11 | Sign with a root point | hint (64), root point (64), the fields of Sign | As for Sign |
//! | 21 | Stripe | index (1), a greater count (1) | None |
//! | 22 | `FetchAndSign` | nonce (128), digest (32), label (may be empty), a record of type 4, 10 or 11 | As for Sign, or `NonceState` |
//! | 23 | Assess | As for Query | `NonceState`. It is 3, at risk, instead of live if the child expects to lose the only copy. |
//!
//! The *hint* is the parent's claim of the final nonce `R`, and a false one allows a forgery. Verify `R = out.R1 + b0 *
//! out.R2` before releasing anything, and answer a request with a wrong hint exactly as if it had none. nestsig counts
//! those in `nestsig_wrong_hints_total`. The *root point* is the second point of the sum of both public nonces of a
//! 2-of-2. Verify it like a hint.
//!
//! In a `FetchAndSign`, the Sign's nonce ID is the attempt ID of the Commit. If a Fetch would find exactly the given
//! nonce and digest, continue as for a Sign with that nonce. Otherwise answer with the state lost or unknown, and bind
//! nothing.
//!
//! A Fetch's flags matter to a group. With 1, `awaits_holders`, it waits for a silent or disconnected replica that may
//! have the only copy. With 2, `accepts_cached`, which needs the bit 2^44, a group with an entry answers without asking
//! its children. A group without one rebuilds it from its children, and keeps it under the Fetch's label.
//!
//! Between its announcement and its hello, a child may send records of type 8 with any 112 bytes, which are ignored.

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
