//! The signer's copy of one incarnation's hash chain.

use std::collections::VecDeque;
use std::iter::zip;

use nestsig_curve::declassify_value;
use zeroize::Zeroize;

use crate::UnreleasedBatch;
use crate::hash::hash_parts;

/// Names an incarnation at its witness, which draws a new one at random for every registration.
pub type Token = [u8; 32];
/// The hash of everything that an incarnation has signed.
pub type Head = [u8; 32];

/// Returns the head of an incarnation that has signed nothing.
pub fn compute_initial_head(token: &Token) -> Head {
    hash_parts("nestsig/witness-initial-head", &[token])
}

/// Returns the head after one more batch.
pub fn compute_next_head(head: &Head, batch_digest: &[u8; 32]) -> Head {
    hash_parts("nestsig/witness-next-head", &[head, batch_digest])
}

/// Keeps two registrations distinct even if a replayed reply gives them one token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IncarnationId(pub(crate) u64);

/// One registration at a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incarnation {
    pub(crate) id: IncarnationId,
    pub(crate) token: Token,
}

impl Incarnation {
    /// Its name in this process.
    pub fn id(&self) -> IncarnationId {
        self.id
    }

    /// Its name at the witness.
    pub fn token(&self) -> Token {
        self.token
    }
}

/// The operands of the witness's compare-and-swap for one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extension {
    /// The head that the witness must have.
    pub previous_head: Head,
    /// What it appends.
    pub batch_digest: [u8; 32],
}

/// A partial signature that a witness has acknowledged. It has no other constructor:
///
/// ```compile_fail,E0423
/// let signature = nestsig_signer_core::ReleasedSignature([0; 32]);
/// ```
#[derive(Debug)]
pub struct ReleasedSignature(pub(crate) [u8; 32]);

impl ReleasedSignature {
    /// Returns the big-endian scalar.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0
    }
}

struct PendingBatch<T> {
    batch: UnreleasedBatch<T>,
    extension: Extension,
    head: Head,
}

/// Holds each batch until the witness reports a head that covers it.
pub struct Chain<T> {
    incarnation: Incarnation,
    acknowledged_head: Head,
    acknowledged_count: u64,
    pending: VecDeque<PendingBatch<T>>,
}

impl<T> Chain<T> {
    pub(crate) fn new(incarnation: Incarnation) -> Self {
        let acknowledged_head = compute_initial_head(&incarnation.token);
        Self { incarnation, acknowledged_head, acknowledged_count: 0, pending: VecDeque::new() }
    }

    /// The incarnation whose signatures the chain releases.
    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Appends `batch` and returns the extension to send for it. Returns a batch of another
    /// incarnation as the error.
    pub fn append_batch(
        &mut self,
        batch: UnreleasedBatch<T>,
    ) -> Result<Extension, UnreleasedBatch<T>> {
        if batch.incarnation != self.incarnation {
            return Err(batch);
        }
        Ok(self.push_batch(batch))
    }

    /// Appends an extension by `digest` that holds no signature.
    pub(crate) fn append_checkpoint(&mut self, digest: [u8; 32]) -> Extension {
        let (requests, signatures) = Default::default();
        self.push_batch(UnreleasedBatch {
            incarnation: self.incarnation,
            digest,
            requests,
            signatures,
        })
    }

    pub(crate) fn count_extensions(&self) -> u64 {
        self.acknowledged_count + self.pending.len() as u64
    }

    pub(crate) fn count_acknowledged_extensions(&self) -> u64 {
        self.acknowledged_count
    }

    fn push_batch(&mut self, batch: UnreleasedBatch<T>) -> Extension {
        let previous_head = self.pending.back().map_or(self.acknowledged_head, |last| last.head);
        let head = compute_next_head(&previous_head, &batch.digest);
        let extension = Extension { previous_head, batch_digest: batch.digest };
        self.pending.push_back(PendingBatch { batch, extension, head });
        extension
    }

    /// Passes the signatures up to the witness's `head` to `release`, since a head commits to all
    /// earlier batches. Returns the number of batches, or `None` if this chain did not compute `head`.
    pub fn acknowledge_head(
        &mut self,
        head: &Head,
        mut release: impl FnMut(T, ReleasedSignature),
    ) -> Option<usize> {
        if *head == self.acknowledged_head {
            return Some(0);
        }
        let batch_count = 1 + self.pending.iter().position(|pending| pending.head == *head)?;
        self.acknowledged_head = *head;
        self.acknowledged_count += batch_count as u64;
        for PendingBatch { batch, .. } in self.pending.drain(..batch_count) {
            for (request, signature) in zip(batch.requests, batch.signatures.iter()) {
                if let Some(request) = request {
                    release(request, ReleasedSignature(declassify_value(*signature)));
                }
            }
        }
        Some(batch_count)
    }

    /// Iterates over the unacknowledged extensions, oldest first.
    pub fn iter_pending_extensions(&self) -> impl Iterator<Item = Extension> {
        self.pending.iter().map(|pending| pending.extension)
    }

    /// Erases the unacknowledged signatures whose requests match `predicate`, and returns those
    /// requests. The extensions remain, because the witness may have applied them.
    pub fn withdraw_requests(&mut self, mut predicate: impl FnMut(&T) -> bool) -> Vec<T> {
        let mut withdrawn = Vec::new();
        for PendingBatch { batch, .. } in &mut self.pending {
            for (request, signature) in zip(&mut batch.requests, batch.signatures.iter_mut()) {
                if let Some(request) = request.take_if(|request| predicate(request)) {
                    signature.zeroize();
                    withdrawn.push(request);
                }
            }
        }
        withdrawn
    }
}
