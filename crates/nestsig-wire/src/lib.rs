//! The records that a parent and a child exchange. A frame is a concatenation of records.
//!
//! Integers are big-endian and have fixed sizes. Protobuf's variable-length integers would make the size of a
//! child's record depend on its values, which promise 5 (`docs/security.md`) forbids.

mod announcement;
mod child;
mod codec;
pub mod listing;
pub mod machine;
pub mod metrics;
pub mod outbox;
mod parent;
pub mod progress;
pub mod report;
pub mod reservation_id;
mod sign_delta;
pub mod timers;

pub use announcement::{ANNOUNCEMENT_REQUEST_KEY, Announcement, Capabilities, ReplicaId};
pub use child::{ChildRecord, Failure, NonceState, NoticeKind};
pub use codec::put_bytes;
pub use codec::{DecodeError, Reader, Record, decode_frame, encode_frame};
pub use parent::{
    FetchAndSignRequest, FetchRequest, ParentRecord, RequestHeader, SignRequest, SigningContext,
    Stripe,
};
pub use sign_delta::DeltaBase;

/// A sender starts a new frame once the current one has this many bytes.
pub const FRAME_SPLIT_BYTES: usize = 256 * 1024;
/// The largest frame that a receiver accepts.
pub const MAX_FRAME_BYTES: usize = 4 * 1024 * 1024;
/// The longest message.
pub const MAX_MESSAGE_BYTES: usize = 4096;
/// The longest `policy_data`. A commitment with 483 HTLCs each way takes up to 50 KiB.
pub const MAX_POLICY_DATA_BYTES: usize = 65_536;
/// The longest `policy_data` for a child without [`Capabilities::LARGE_POLICY_DATA`].
pub const MAX_BASIC_POLICY_DATA_BYTES: usize = 4096;
/// The size of one sealed slot of a failure report.
pub const REPORT_SLOT_BYTES: usize = 32 + 66 + 16;
/// The size of a failure report.
pub const REPORT_BYTES: usize = nestsig_musig::MAX_DEPTH * REPORT_SLOT_BYTES;

/// Names a nonce at the node that issued it. Pseudorandom, and unique across restarts.
pub type NonceId = [u8; 16];
/// Names one attempt at every level of the tree. Failure reports are bound to it.
pub type AttemptId = [u8; 16];
/// A random value that a node replaces whenever it may have lost reserved nonces.
pub type Epoch = [u8; 16];
/// A compressed public key that is only compared, so it needs no decompression.
pub type KeyBytes = [u8; 33];
/// A sealed failure report.
pub type Report = Box<[u8; REPORT_BYTES]>;
