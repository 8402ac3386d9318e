//! The lines of a signer's audit log.
//!
//! | Field | Meaning |
//! |---|---|
//! | `version`, `time` | 1; RFC 3339 in UTC |
//! | `attempt_id`, `parent` | The attempt, and the authenticated identity that asked |
//! | `tree`, or `tree_key` if that is not enrolled | The tree |
//! | `channel`, `taproot`, `counterparty_key` | The key selector's parts, where present |
//! | `message` | In hex |
//! | `decision`, `reason` | `signed`, `refused` or `failed`, and the policy's rule or the failure. A session can still fail after `signed`. |
//!
//! A line for a 32-byte message takes about 250 bytes. If a restriction arrives while a signature's line is being
//! written, the signer withholds the signature and adds a `refused` line. While writes fail, requests fail as
//! `unavailable`. While they fail or block, the signer issues no reservations, and sessions leave its existing ones
//! unused.
//!
//! All attempts of one request with a reserved nonce share an ID, and a kept reply gets a further line only after
//! a refusal or with a new approval. Refusals beyond a backlog of 16,384 lines are only counted, in
//! `nestsig_signer_unlogged_refusals_total`.

use nestsig_musig::Taproot;
use nestsig_node::signer::{AuditDecision, AuditEntry};
use serde::ser::{Serialize, SerializeMap, Serializer};

pub(crate) struct AuditLine(pub AuditEntry);

impl Serialize for AuditLine {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let AuditEntry { parent_name, header, enrollment, context, decision } = &self.0;
        let mut line = serializer.serialize_map(None)?;
        line.serialize_entry("attempt_id", &hex::encode(header.attempt_id))?;
        line.serialize_entry("parent", &**parent_name)?;
        match enrollment {
            Some(enrollment) => line.serialize_entry("tree", &enrollment.tree_name)?,
            None => line.serialize_entry("tree_key", &hex::encode(header.tree_key))?,
        }
        if let Some(channel) = &context.selector.channel {
            line.serialize_entry("channel", channel)?;
        }
        match context.selector.taproot {
            Some(Taproot::Bip86) => line.serialize_entry("taproot", "bip86")?,
            Some(Taproot::MerkleRoot(root)) => {
                line.serialize_entry("taproot", &hex::encode(root))?
            }
            None => {}
        }
        if let Some(counterparty) = &context.selector.counterparty {
            line.serialize_entry("counterparty_key", &counterparty.key.to_string())?;
        }
        line.serialize_entry("message", &hex::encode(&context.message))?;
        let (decision, reason) = match *decision {
            AuditDecision::Signed => ("signed", None),
            AuditDecision::Refused(rule) => ("refused", Some(rule)),
            AuditDecision::Failed(reason) => ("failed", Some(reason.as_str())),
        };
        line.serialize_entry("decision", decision)?;
        if let Some(reason) = reason {
            line.serialize_entry("reason", reason)?;
        }
        line.end()
    }
}
