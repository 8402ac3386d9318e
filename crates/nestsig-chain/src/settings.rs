//! The record in which a store describes its chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use nestsig_wire::{DecodeError, Reader, Record, encode_frame, put_bytes};

use crate::checkpoint::read_sequence;
use crate::messages::{read_tag, read_text};
use crate::{
    Chain, Checkpoint, ClusterVersion, Fingerprint, Heads, Link, WitnessAddress, WitnessId,
    WitnessList,
};

/// Holds the [`Settings`]. A store of an earlier release, and a new one, has none and no link.
pub const SETTINGS_KEY: &[u8] = b"\0chain";

/// The most links of an [`Origin`], which take half of the limit of a value.
const MAX_ORIGIN_LINK_COUNT: u64 = 4096;

/// The value of [`SETTINGS_KEY`]. It starts with the [`ClusterVersion`] and the big-endian `branch`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// Grows with each `store recover`.
    pub branch: u64,
    /// Drawn at random for each branch, so that no two start with the same link.
    pub salt: [u8; 16],
    /// The coordinator's name, a slash and the store's name. Under another one the witnesses would
    /// answer from another entry.
    pub owner: Arc<str>,
    /// The voters.
    pub witnesses: WitnessList,
    /// Where the coordinator that installed `witnesses` reached them.
    pub addresses: BTreeMap<WitnessId, WitnessAddress>,
    /// Confirmed heads of this branch. Lagging witnesses adopt them, so older links can be deleted.
    pub base: Heads,
    /// The IDs that an accepted loss has closed.
    pub closure: Option<Closure>,
    /// Whether the store serves calls.
    pub phase: Phase,
}

/// A store's progress from a restore to its service.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// It serves calls.
    #[default]
    Active,
    /// It was restored from a backup, and needs `store recover`.
    Restored {
        /// The state whose records it has.
        origin: Origin,
    },
    /// Its branch is new. It serves nothing until the witnesses have told what it lacks.
    Recovering {
        /// The state whose records it has.
        origin: Origin,
        /// Takes effect unless nothing is lost.
        closure: Closure,
        /// Whether the operator has chosen the cutoff, so that the witnesses do not raise it.
        is_cutoff_fixed: bool,
    },
}

/// The last state in which a copy of a store can have answered a call. The default value is an unknown one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Origin {
    /// That state, or the default value if the copy may lack some of its records.
    pub checkpoint: Checkpoint,
    /// That state's fingerprint.
    pub fingerprint: Fingerprint,
    /// Whether a quorum is known to have held it, so that the copy is no fork.
    pub is_confirmed: bool,
    /// The last links up to that state. If they include what the witnesses hold, the copy is no fork.
    pub chain: Chain,
    /// Whether the copy may have a record without its write intent.
    pub lacks_intents: bool,
}

/// What a backup has found out about the state that it reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct BackupEvidence {
    /// Whether the backup has every record.
    pub is_complete: bool,
    /// Whether a quorum of the witnesses holds that state.
    pub is_confirmed: bool,
    /// Whether a write intent was unreadable.
    pub lacks_intents: bool,
}

/// Names one accepted loss.
pub type ClosureId = [u8; 8];

/// The IDs that may have had a record which is lost. They are never signed or reserved again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Closure {
    /// Drawn at random.
    pub id: ClosureId,
    /// An ID that ends in a UUIDv7 is closed if that has at most this Unix time.
    pub cutoff_ms: u64,
    /// Any other ID is closed unless it starts with one of these.
    pub open_prefixes: Vec<Arc<str>>,
}

impl Settings {
    /// Returns the stored value.
    pub fn to_value(&self) -> Bytes {
        encode_frame([self.clone()])
    }

    /// Parses a stored value.
    pub fn from_value(value: Bytes) -> Result<Self, DecodeError> {
        Self::decode(&mut Reader::new(value))
    }

    /// Returns the branch of a store whose settings are `value`, or 0 without valid ones.
    pub fn read_branch(value: Option<&[u8]>) -> u64 {
        let bytes = value.and_then(|value| value.get(1..)?.first_chunk());
        bytes.copied().map_or(0, u64::from_be_bytes)
    }

    /// Returns the value that a backup holds in place of the settings `value` and the `chain` of a store.
    pub fn create_restored_value(
        value: Option<Bytes>,
        chain: &Chain,
        evidence: BackupEvidence,
    ) -> Bytes {
        let settings = value.and_then(|value| Self::from_value(value).ok()).unwrap_or_default();
        let mut origin = settings.find_origin(chain);
        origin.lacks_intents |= evidence.lacks_intents;
        origin.is_confirmed |= evidence.is_confirmed && settings.phase == Phase::Active;
        if !evidence.is_complete {
            origin.checkpoint = Checkpoint::default();
        }
        Self { base: Heads::default(), phase: Phase::Restored { origin }, ..settings }.to_value()
    }

    /// Returns the origin of a store with these settings and `chain`.
    pub fn find_origin(&self, chain: &Chain) -> Origin {
        match &self.phase {
            Phase::Active if chain.is_empty() => Origin::default(),
            Phase::Active => {
                let checkpoint = Checkpoint { branch: self.branch, heads: chain.get_heads() };
                let stream_count = checkpoint.heads.iterate_links().count() as u64;
                let first_kept = checkpoint.heads.iterate_links().map(|(index, head)| {
                    let sequence =
                        (head.sequence + 1).saturating_sub(MAX_ORIGIN_LINK_COUNT / stream_count);
                    Link { sequence: sequence.max(self.base.get_link(index).sequence), ..head }
                });
                let chain = chain.copy_suffix(&first_kept.collect());
                Origin {
                    fingerprint: checkpoint.compute_fingerprint(),
                    checkpoint,
                    chain,
                    ..Origin::default()
                }
            }
            Phase::Restored { origin } | Phase::Recovering { origin, .. } => origin.clone(),
        }
    }
}

impl Record for Settings {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(ClusterVersion::SUPPORTED.0);
        buffer.put_u64(self.branch);
        buffer.put_slice(&self.salt);
        put_bytes(buffer, self.owner.as_bytes());
        self.witnesses.encode(buffer);
        buffer.put_u32(self.addresses.len() as u32);
        for (id, address) in &self.addresses {
            buffer.put_slice(id);
            address.encode(buffer);
        }
        self.base.encode(buffer);
        buffer.put_u8(self.closure.is_some().into());
        self.closure.iter().for_each(|closure| closure.encode(buffer));
        self.phase.encode(buffer);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        read_tag(reader, "cluster version", ClusterVersion::SUPPORTED.0)?;
        Ok(Self {
            branch: read_sequence(reader)?,
            salt: reader.read_array()?,
            owner: read_text(reader, "owner")?,
            witnesses: WitnessList::decode(reader)?,
            addresses: BTreeMap::from_iter(
                reader.read_list(|reader| {
                    Ok((reader.read_array()?, WitnessAddress::decode(reader)?))
                })?,
            ),
            base: Heads::decode(reader)?,
            closure: reader
                .read_bool("closure flag")?
                .then(|| Closure::decode(reader))
                .transpose()?,
            phase: Phase::decode(reader)?,
        })
    }
}

/// It ends the settings. The origin's last two fields end it, since release ceed05a4 neither writes nor reads them.
impl Record for Phase {
    fn encode(&self, buffer: &mut BytesMut) {
        match self {
            Self::Active => buffer.put_u8(0),
            Self::Restored { origin } => {
                buffer.put_u8(1);
                origin.encode(buffer);
            }
            Self::Recovering { origin, closure, is_cutoff_fixed } => {
                buffer.put_u8(2);
                origin.encode(buffer);
                closure.encode(buffer);
                buffer.put_u8((*is_cutoff_fixed).into());
            }
        }
        if let Self::Restored { origin } | Self::Recovering { origin, .. } = self {
            origin.chain.encode(buffer);
            buffer.put_u8(origin.lacks_intents.into());
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut phase = match reader.read_u8()? {
            0 => Self::Active,
            1 => Self::Restored { origin: Origin::decode(reader)? },
            2 => Self::Recovering {
                origin: Origin::decode(reader)?,
                closure: Closure::decode(reader)?,
                is_cutoff_fixed: reader.read_bool("cutoff flag")?,
            },
            value => return Err(DecodeError::UnknownTag { field: "phase", value }),
        };
        if let Self::Restored { origin } | Self::Recovering { origin, .. } = &mut phase
            && !reader.is_empty()
        {
            origin.chain = Chain::decode(reader)?;
            origin.lacks_intents = reader.read_bool("missing intent flag")?;
        }
        Ok(phase)
    }
}

impl Record for Origin {
    fn encode(&self, buffer: &mut BytesMut) {
        self.checkpoint.encode(buffer);
        buffer.put_slice(&self.fingerprint);
        buffer.put_u8(self.is_confirmed.into());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            checkpoint: Checkpoint::decode(reader)?,
            fingerprint: reader.read_array()?,
            is_confirmed: reader.read_bool("confirmation flag")?,
            ..Self::default()
        })
    }
}

impl Record for Closure {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_slice(&self.id);
        buffer.put_u64(self.cutoff_ms);
        buffer.put_u32(self.open_prefixes.len() as u32);
        self.open_prefixes.iter().for_each(|prefix| put_bytes(buffer, prefix.as_bytes()));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            id: reader.read_array()?,
            cutoff_ms: reader.read_u64()?,
            open_prefixes: reader.read_list(|reader| read_text(reader, "ID prefix"))?,
        })
    }
}
