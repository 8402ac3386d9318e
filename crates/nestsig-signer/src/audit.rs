//! The lines of a signer's audit log. `docs/operations.md` describes their fields.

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
