//! BIP-340 tagged hashes, with the tag's block compressed once per process.

use std::sync::OnceLock;

use nestsig_curve::{BatchHasher, Scalar, SecretScalar, reduce_scalar, reduce_secret_scalar};
use sha2::{Digest, Sha256};

pub(crate) static CHALLENGE: Tag = Tag::new("BIP0340/challenge");
pub(crate) static TAP_TWEAK: Tag = Tag::new("TapTweak");
pub(crate) static KEY_LIST: Tag = Tag::new("KeyAgg list");
pub(crate) static KEY_COEFFICIENT: Tag = Tag::new("KeyAgg coefficient");
pub(crate) static NONCE_AUX: Tag = Tag::new("MuSig/aux");
pub(crate) static NONCE: Tag = Tag::new("MuSig/nonce");
pub(crate) static ROOT_BINDING: Tag = Tag::new("MuSig/noncecoef");
pub(crate) static GROUP_BINDING: Tag = Tag::new("NestedMuSig/aggnoncecoef");
pub(crate) static SIGNER_DIGEST: Tag = Tag::new("nestsig/signer-digest");
pub(crate) static GROUP_DIGEST: Tag = Tag::new("nestsig/group-digest");
pub(crate) static PATH_COMMITMENT: Tag = Tag::new("nestsig/path-commitment");
pub(crate) static CHANNEL_PARTICIPANT: Tag = Tag::new("nestsig/channel-participant");
pub(crate) static BATCH_VERIFICATION: Tag = Tag::new("nestsig/batch-verification");
pub(crate) static SELF_VERIFICATION: Tag = Tag::new("nestsig/self-verification");
pub(crate) static SIGNATURE_BATCH: Tag = Tag::new("nestsig/signature-batch");
pub(crate) static NONCE_OFFSET: Tag = Tag::new("nestsig/nonce-offset");
pub(crate) static BATCH_WEIGHT: Tag = Tag::new("nestsig/batch-weight");
pub(crate) static KEY_CACHE: Tag = Tag::new("nestsig/key-cache");

/// A hash domain.
pub(crate) struct Tag {
    name: &'static str,
    midstate: OnceLock<Sha256>,
    batch_hasher: OnceLock<BatchHasher>,
}

impl Tag {
    const fn new(name: &'static str) -> Self {
        Self { name, midstate: OnceLock::new(), batch_hasher: OnceLock::new() }
    }

    /// Starts a hash in this domain with `data` as its first input.
    #[inline]
    pub(crate) fn chain(&self, data: impl AsRef<[u8]>) -> TaggedHash {
        let midstate = self.midstate.get_or_init(|| Sha256::new_with_prefix(self.compute_prefix()));
        let mut hash = TaggedHash(midstate.clone());
        hash.chain(data);
        hash
    }

    /// Hashes what `append_input` appends for each item. The inputs must be public.
    pub(crate) fn hash_items<Item>(
        &self,
        items: &[Item],
        append_input: impl Fn(&Item, &mut Vec<u8>),
    ) -> Vec<[u8; 32]> {
        let hasher = self.batch_hasher.get_or_init(|| BatchHasher::new(&[self.compute_prefix()]));
        hasher.hash_items(items, append_input)
    }

    /// [`hash_items`](Self::hash_items), reduced modulo the group order.
    pub(crate) fn hash_to_scalars<Item>(
        &self,
        items: &[Item],
        append_input: impl Fn(&Item, &mut Vec<u8>),
    ) -> Vec<Scalar> {
        self.hash_items(items, append_input).iter().map(reduce_scalar).collect()
    }

    fn compute_prefix(&self) -> [u8; 64] {
        let tag_hash = Sha256::digest(self.name);
        tag_hash.concat(tag_hash).into()
    }
}

/// A tagged hash in progress. Its state is zeroized on drop.
#[derive(Clone)]
pub(crate) struct TaggedHash(Sha256);

impl TaggedHash {
    #[inline]
    pub(crate) fn chain(&mut self, data: impl AsRef<[u8]>) -> &mut Self {
        self.0.update(data);
        self
    }

    #[inline]
    pub(crate) fn chain_all(&mut self, parts: impl IntoIterator<Item: AsRef<[u8]>>) -> &mut Self {
        parts.into_iter().fold(self, Self::chain)
    }

    #[inline]
    pub(crate) fn finalize(&mut self) -> [u8; 32] {
        self.0.finalize_reset().into()
    }

    #[inline]
    pub(crate) fn finalize_scalar(&mut self) -> Scalar {
        reduce_scalar(&self.finalize())
    }

    #[inline]
    pub(crate) fn finalize_secret_scalar(&mut self) -> SecretScalar {
        reduce_secret_scalar(&self.finalize())
    }
}
