//! Emulates every ancestor of one node, so that the node can be tested without a cluster.

use std::iter::zip;

use bytes::Bytes;
use nestsig_musig::{
    Contribution, Counterparty, GroupKey, KeyPath, KeySelector, PartialCheck, PartialSignature,
    PathEncoding, PublicKey, PublicNonce, Result, SecretKey, SessionInput, SessionValues, TopInput,
    aggregate_contributions, begin_top_sessions, convert_nonce_paths, derive_keys,
};
use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::report::AuditSecretKey;
use nestsig_wire::{KeyBytes, SigningContext};

use crate::enrollment::Enrollment;

/// A tree in which the node under test and each of its ancestors have two invented siblings.
///
/// The siblings' keys and the audit key are derived from public constants, so the tree protects
/// nothing.
#[derive(Clone, Debug)]
pub struct SyntheticTree {
    name: String,
    key_path: KeyPath,
    /// Each ancestor and the index of its child on the path, top node first.
    levels: Vec<(GroupKey, usize)>,
    sibling_contribution: Contribution,
}

/// What to sign with one nonce of the node under test.
#[derive(Clone, Debug)]
pub struct SessionParameters {
    /// The node's round 1 contribution.
    pub contribution: Contribution,
    /// Selects the key.
    pub selector: KeySelector,
    /// The message.
    pub message: Bytes,
}

/// A valid signing context, and what is needed to verify the node's answer.
#[derive(Clone, Debug)]
pub struct SyntheticSession {
    /// The context that the node's parent sends.
    pub context: SigningContext,
    /// The correct hint for `context`, which has none.
    pub final_nonce: [u8; 64],
    /// The correct root point for `context`, if it has a counterparty.
    pub root_point: Option<[u8; 64]>,
    /// The public nonce that the counterparty receives, if there is one.
    pub tree_nonce: Option<PublicNonce>,
    /// The node's public nonce.
    pub nonce: PublicNonce,
    key: PublicKey,
    values: SessionValues,
}

impl SyntheticSession {
    /// Returns the claim that `signature` is the node's partial signature.
    pub fn create_check(&self, signature: &[u8; 32]) -> Result<PartialCheck> {
        let Self { key, nonce, values, .. } = *self;
        Ok(PartialCheck { values, key, nonce, signature: PartialSignature::from_bytes(signature)? })
    }
}

fn derive_point(tree_name: &str, level: usize, index: u8) -> Result<PublicKey> {
    let scalar =
        hash_parts("nestsig/synthetic-key", &[&[level as u8, index], tree_name.as_bytes()]);
    Ok(SecretKey::from_bytes(&scalar)?.public_key())
}

fn derive_nonce(label: &str) -> Result<PublicNonce> {
    let mut bytes = [0; 128];
    bytes[..64].copy_from_slice(&derive_point(label, 0, 1)?.to_uncompressed());
    bytes[64..].copy_from_slice(&derive_point(label, 0, 2)?.to_uncompressed());
    PublicNonce::from_uncompressed(&bytes)
}

impl SyntheticTree {
    /// Creates the tree `name` with `own_key` at `depth`. Trees with different names have different
    /// keys.
    pub fn new(name: &str, own_key: PublicKey, depth: usize) -> Result<Self> {
        let mut levels = Vec::new();
        let mut child_key = own_key;
        for level in 0..depth {
            let group = GroupKey::new([
                child_key,
                derive_point(name, level, 0)?,
                derive_point(name, level, 1)?,
            ])?;
            let child_index = group.child_keys().partition_point(|key| *key < child_key);
            child_key = group.key();
            levels.insert(0, (group, child_index));
        }
        let groups: Vec<_> = levels.iter().map(|(group, _)| group).collect();
        Ok(Self {
            name: name.to_owned(),
            key_path: KeyPath::from_groups(&groups, own_key)?,
            levels,
            sibling_contribution: Contribution {
                nonce: derive_nonce("sibling nonce")?,
                digest: [1; 32],
            },
        })
    }

    /// Returns the same tree, whose siblings contribute another nonce.
    pub fn replace_sibling_nonces(&self) -> Result<Self> {
        let sibling_contribution =
            Contribution { nonce: derive_nonce("other sibling nonce")?, digest: [2; 32] };
        Ok(Self { sibling_contribution, ..self.clone() })
    }

    /// Returns the key that opens the node's failure reports.
    pub fn get_audit_key() -> AuditSecretKey {
        AuditSecretKey::from_bytes(&hash_parts("nestsig/synthetic-audit-key", &[]))
    }

    /// Returns an invented BIP-327 counterparty.
    pub fn create_counterparty() -> Result<Counterparty> {
        let label = "counterparty nonce";
        Ok(Counterparty { key: derive_point(label, 0, 0)?, nonce: derive_nonce(label)? })
    }

    /// Returns the enrollment that the node needs.
    pub fn create_enrollment(&self, allow_counterparty: bool) -> Enrollment {
        Enrollment {
            parent_name: "parent".into(),
            tree_name: self.name.clone(),
            key_path: self.key_path.clone(),
            audit_key: Self::get_audit_key().public_key(),
            allow_counterparty,
        }
    }

    /// Returns the key that names the tree in a request.
    pub fn tree_key(&self) -> KeyBytes {
        self.key_path.tree_key().to_bytes()
    }

    /// Returns the key that the node's parent sends in its hello.
    pub fn parent_key(&self) -> KeyBytes {
        self.key_path.parent_key().to_bytes()
    }

    /// Iterates over the sorted child keys of each ancestor, top node first.
    pub fn iter_levels(&self) -> impl Iterator<Item = &[PublicKey]> {
        self.levels.iter().map(|(group, _)| group.child_keys())
    }

    /// Returns the compact encoding of the full nonce path of `context`.
    pub fn compact_nonce_path(&self, context: &SigningContext) -> Result<Bytes> {
        let SigningContext { selector, message, nonce_path, .. } = context;
        // Only an expansion reads the digest.
        let input = SessionInput {
            key_path: &self.key_path,
            selector,
            message,
            nonce_path,
            digest: &[0; 32],
        };
        convert_nonce_paths(&[(input, PathEncoding::Compact)], 0).remove(0).map(Bytes::from)
    }

    /// Computes what the ancestors compute in both rounds, for each of `parameters`.
    pub fn create_sessions(
        &self,
        parameters: &[SessionParameters],
    ) -> Result<Vec<SyntheticSession>> {
        let add_siblings = |own: Contribution, own_index: usize| -> [Contribution; 3] {
            std::array::from_fn(
                |index| if index == own_index { own } else { self.sibling_contribution },
            )
        };
        let mut contributions: Vec<_> = parameters.iter().map(|entry| entry.contribution).collect();
        let mut groups = Vec::new();
        for (group, index) in self.levels[1..].iter().rev() {
            let children: Vec<_> =
                contributions.iter().map(|own| add_siblings(*own, *index)).collect();
            let lists: Vec<_> = children.iter().map(|list| list.as_slice()).collect();
            let nonces: Vec<_> =
                aggregate_contributions(group, &lists).into_iter().collect::<Result<_>>()?;
            contributions = nonces.iter().map(|nonce| nonce.contribution()).collect();
            groups.insert(0, (group, *index, children, nonces));
        }

        let (top, top_index) = &self.levels[0];
        let key_requests: Vec<_> = parameters.iter().map(|entry| (top, &entry.selector)).collect();
        let keys: Vec<_> = derive_keys(&key_requests).into_iter().collect::<Result<_>>()?;
        let children: Vec<_> =
            contributions.iter().map(|own| add_siblings(*own, *top_index)).collect();
        let inputs: Vec<_> =
            zip(parameters, zip(&keys, &children))
                .map(|(SessionParameters { selector, message, .. }, (key, contributions))| {
                    TopInput { group_key: top, key, selector, message, contributions }
                })
                .collect();

        let sessions = zip(parameters, begin_top_sessions(&inputs)).enumerate();
        sessions
            .map(|(session_index, (entry, top_session))| {
                let top_session = top_session?;
                let mut nonce_path = top_session.nonce_path().to_vec();
                let mut values = top_session.child_values(*top_index);
                for (group, child_index, children, nonces) in &groups {
                    nonces[session_index].encode_level(
                        PathEncoding::Full,
                        &children[session_index],
                        &mut nonce_path,
                    );
                    values = values.descend(group, &nonces[session_index], *child_index);
                }
                let context = SigningContext {
                    selector: entry.selector,
                    message: entry.message.clone(),
                    policy_data: Bytes::new(),
                    nonce_path: nonce_path.into(),
                    final_nonce_hint: None,
                    root_point: None,
                };
                let (key, nonce) = (self.key_path.own_key(), entry.contribution.nonce);
                Ok(SyntheticSession {
                    context,
                    final_nonce: top_session.final_nonce(),
                    root_point: top_session.root_point(),
                    tree_nonce: top_session.public_nonce(),
                    key,
                    nonce,
                    values,
                })
            })
            .collect()
    }
}
