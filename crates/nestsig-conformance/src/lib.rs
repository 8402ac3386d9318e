//! Checks a signer implementation against `docs/signer-interface.md`, by acting as its parent.

mod backlog;
mod capabilities;
mod checks;
mod infinity;
mod link;
mod link_rules;
mod listing;

use anyhow::Result;
use nestsig_musig::{MAX_DEPTH, PublicKey};
use nestsig_node::synthetic_tree::SyntheticTree;
use nestsig_tls::{Credentials, Target};

pub use crate::capabilities::{CAPABILITY_CHECKS, COUNTERPARTY_CAPABILITY_CHECKS};
pub use crate::checks::{CHECKS, COUNTERPARTY_CHECKS, Check, UNLISTED_CLIENT_CHECKS};
pub use crate::link::{ChildLink, IssuedNonce, PreparedRequest};

/// The trees in which the signer under test must be enrolled.
#[derive(Clone, Debug)]
pub struct TestTrees {
    /// The signer is a child of the top node.
    pub flat: SyntheticTree,
    /// The signer is at depth 4.
    pub nested: SyntheticTree,
    /// The signer is at the greatest depth.
    pub deep: SyntheticTree,
    /// The only tree whose enrollment allows a counterparty.
    pub counterparty: SyntheticTree,
    /// Its enrollment names another parent than the one that runs the checks.
    pub foreign: SyntheticTree,
}

impl TestTrees {
    /// Derives the trees for the signer with `key`.
    pub fn new(key: PublicKey) -> Result<Self> {
        Ok(Self {
            flat: SyntheticTree::new("conformance-flat", key, 1)?,
            nested: SyntheticTree::new("conformance-nested", key, 4)?,
            deep: SyntheticTree::new("conformance-deep", key, MAX_DEPTH)?,
            counterparty: SyntheticTree::new("conformance-counterparty", key, 2)?,
            foreign: SyntheticTree::new("conformance-foreign", key, 1)?,
        })
    }

    /// Returns each tree except `foreign`, and whether its enrollment allows a counterparty.
    pub fn list_trees(&self) -> [(&SyntheticTree, bool); 4] {
        [
            (&self.flat, false),
            (&self.nested, false),
            (&self.deep, false),
            (&self.counterparty, true),
        ]
    }
}

/// The signer under test.
#[derive(Clone, Debug)]
pub struct Device {
    /// Its public key.
    pub key: PublicKey,
    /// The trees derived from `key`.
    pub trees: TestTrees,
    /// An identity that the signer's CA certifies, and that is not one of its parents.
    pub unlisted_credentials: Option<Credentials>,
    target: Target,
    parent_credentials: Credentials,
}

impl Device {
    /// Describes the signer at `target`, which accepts `parent_credentials` as a parent's.
    pub fn new(key: PublicKey, target: Target, parent_credentials: Credentials) -> Result<Self> {
        Ok(Self {
            key,
            trees: TestTrees::new(key)?,
            unlisted_credentials: None,
            target,
            parent_credentials,
        })
    }
}
