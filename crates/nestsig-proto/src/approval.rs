//! The ID that binds an approval to the request that the approver received.

use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::v1::ApproveRequest;

impl ApproveRequest {
    /// Computes the `request_id` of the response, as `approver.proto` specifies.
    pub fn compute_request_id(&self) -> Bytes {
        let Self {
            tree,
            tree_key,
            channel,
            taproot,
            counterparty_key,
            message,
            policy_data,
            request_id: _,
            salt,
        } = self;
        let channel = channel.map(u32::to_be_bytes);
        let fields: [Option<&[u8]>; _] = [
            Some(tree.as_bytes()),
            Some(tree_key),
            channel.as_ref().map(|bytes| &bytes[..]),
            taproot.as_ref().map(|taproot| taproot.merkle_root.as_deref().unwrap_or_default()),
            counterparty_key.as_deref(),
            Some(message),
            Some(policy_data),
            Some(salt),
        ];
        let mut hasher = Sha256::new_with_prefix("nestsig/approval-id");
        for field in fields {
            hasher.update(field.map_or(u32::MAX, |bytes| bytes.len() as u32).to_be_bytes());
            hasher.update(field.unwrap_or_default());
        }
        Bytes::copy_from_slice(&hasher.finalize())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::v1::Taproot;

    /// The expected IDs are from Python's `hashlib`, following `approver.proto`.
    #[test]
    fn request_id_matches_the_specification() {
        let request = ApproveRequest {
            tree: "tree".into(),
            tree_key: "key".into(),
            channel: Some(7),
            taproot: Some(Taproot { merkle_root: Some("root".into()) }),
            counterparty_key: Some("other".into()),
            message: "message".into(),
            policy_data: "data".into(),
            request_id: "ignored".into(),
            salt: "salt".into(),
        };
        let bip86_request = ApproveRequest { taproot: Some(Taproot::BIP86), ..Default::default() };
        assert_eq!(
            [request, bip86_request].map(|request| hex::encode(request.compute_request_id())),
            [
                "aef7ca78f189951118b977dd39c2409f9f8b5f618d4ec1e3aef937254ae12232",
                "124433816eec75bb1b15ee2efa64437cde9eadcad9d0f07c2dc92256261e4bf4"
            ]
        );
    }
}
