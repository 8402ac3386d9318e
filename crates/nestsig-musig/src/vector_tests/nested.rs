//! The vectors of the NestedMuSig2 BIP draft.

use std::collections::BTreeSet;

use super::*;
use crate::nonce_aggregation::compute_external_nonces;
use crate::signer::sign_with_scalars;
use crate::{
    PartialCheck, PartialSignature, SecretKey, SessionValues, verify_partial_signatures,
    verify_signature,
};

const ROOT: &str = "root";

/// One test case. A node is identified by its path, such as `root/G/A`.
struct Tree<'a> {
    file: &'a Value,
    case: &'a Value,
}

fn get_trees<'a>(file: &'a Value, name: &str, expected_count: usize) -> Vec<Tree<'a>> {
    get_cases(file, name, expected_count).iter().map(|case| Tree { file, case }).collect()
}

impl Tree<'_> {
    fn get_entry(&self, pool: &str, index: &Value) -> &Value {
        &self.file[pool][get_index(index)]
    }

    fn get_expected_values(&self) -> &serde_json::Map<String, Value> {
        self.case["expected"].as_object().unwrap()
    }

    fn get_message(&self) -> Vec<u8> {
        decode_hex(self.get_entry("msgs", &self.case["msg_index"]))
    }

    /// Applies `compute` to each child of `path`. The leaf paths determine the tree's structure.
    fn map_children<T>(
        &self,
        path: &str,
        compute: impl Fn(&Self, &str) -> Result<T, Failure>,
    ) -> Result<Vec<T>, Failure> {
        let leaves = self.case["leaf_key_indices"].as_object().unwrap().keys();
        let names: BTreeSet<_> = leaves
            .filter_map(|leaf| leaf.strip_prefix(path)?.strip_prefix('/')?.split('/').next())
            .collect();
        names.iter().map(|name| compute(self, &format!("{path}/{name}"))).collect()
    }

    fn aggregate_child_keys(&self, path: &str) -> Result<AggregateKey, Failure> {
        let mut keys = self.map_children(path, Self::compute_key)?;
        keys.sort();
        Ok(aggregate_keys(&keys))
    }

    fn compute_key(&self, path: &str) -> Result<PublicKey, Failure> {
        let Some(index) = self.case["leaf_key_indices"].get(path) else {
            return Ok(self.aggregate_child_keys(path)?.key);
        };
        parse_contribution(self.get_entry("pubkeys", index), PublicKey::from_bytes, "pubkey", path)
    }

    fn compute_root_key(&self) -> Result<SessionKey, Failure> {
        tweak_key(self.compute_key(ROOT)?, get_array(&self.case["tweaks"]), &self.case["is_xonly"])
    }

    fn compute_internal_nonce(&self, path: &str) -> Result<InternalNonce, Failure> {
        let Some(indices) = self.case.get("nonce_path_indices") else {
            return Ok(aggregate_nonces(&self.map_children(path, Self::compute_external_nonce)?));
        };
        let level = path.matches('/').count();
        parse_contribution(
            self.get_entry("aggnonces", &indices[level]),
            parse_internal_nonce,
            "aggnonce",
            level,
        )
    }

    fn compute_binding(&self, path: &str) -> Result<Scalar, Failure> {
        let (nonce, key) = (self.compute_internal_nonce(path)?, self.compute_key(path)?);
        Ok(crate::nonce::compute_group_bindings(&[(&nonce, key.to_x_only_bytes())])[0])
    }

    fn compute_external_nonce(&self, path: &str) -> Result<PublicNonce, Failure> {
        if let Some(index) = self.case["leaf_nonce_indices"].get(path) {
            return parse_contribution(
                self.get_entry("pubnonces", index),
                PublicNonce::from_bytes,
                "pubnonce",
                path,
            );
        }
        let operands = (self.compute_internal_nonce(path)?, self.compute_binding(path)?);
        let nonce = compute_external_nonces(&[operands]).remove(0);
        nonce.map_err(|_| Failure::Contribution("aggnonce".into(), Value::Null))
    }

    fn compute_root(&self) -> Result<(SessionKey, RootValues), Failure> {
        let key = self.compute_root_key()?;
        let values =
            compute_root_values(&key, self.compute_internal_nonce(ROOT)?, &self.get_message());
        Ok((key, values))
    }

    fn derive_values(&self, mut path: &str) -> Result<SessionValues, Failure> {
        let (mut binding, mut coefficient) = (Scalar::ONE, Scalar::ONE);
        while let Some((parent, _)) = path.rsplit_once('/') {
            let coefficients = self.aggregate_child_keys(parent)?.coefficients;
            coefficient *= coefficients.compute_coefficient(&self.compute_key(path)?);
            if parent != ROOT {
                binding *= self.compute_binding(parent)?;
            }
            path = parent;
        }
        let (key, root_values) = self.compute_root()?;
        Ok(root_values.get_participant_values(&key, binding, coefficient))
    }

    fn get_signer_path(&self) -> &str {
        self.case["signer"].as_str().unwrap()
    }

    fn sign_message(&self) -> Result<PartialSignature, Failure> {
        let secret_key = SecretKey::from_bytes(&decode_array(&self.file["sk"]))?;
        let values = self.derive_values(self.get_signer_path())?;
        let secret_nonce = self.get_entry("secnonces", &self.case["secnonce_index"]);
        let scalars = parse_secret_nonce(secret_nonce, secret_key.public_key())?;
        Ok(sign_with_scalars(&secret_key, scalars, &values)?)
    }

    fn verify_partial_signature(&self, path: &str, signature: &Value) -> Result<bool, Failure> {
        let values = self.derive_values(path)?;
        let (key, nonce) = (self.compute_key(path)?, self.compute_external_nonce(path)?);
        Ok(PartialSignature::from_bytes(&decode_array(signature)).is_ok_and(|signature| {
            verify_partial_signatures(&[PartialCheck { values, key, nonce, signature }])[0]
        }))
    }

    fn verify_signer(&self) -> Result<bool, Failure> {
        self.verify_partial_signature(
            self.get_signer_path(),
            self.get_entry("psigs", &self.case["psig_index"]),
        )
    }

    fn get_assigned_signature(&self, path: &str) -> &Value {
        self.get_entry("psigs", &self.case["psig_indices"][path])
    }

    fn parse_assigned_signature(&self, path: &str) -> Result<PartialSignature, Failure> {
        parse_contribution(
            self.get_assigned_signature(path),
            PartialSignature::from_bytes,
            "psig",
            path,
        )
    }

    fn sum_leaf_signatures(&self, path: &str) -> Result<PartialSignature, Failure> {
        match self.case["leaf_key_indices"].get(path) {
            Some(_) => self.parse_assigned_signature(path),
            None => Ok(self.map_children(path, Self::sum_leaf_signatures)?.iter().sum()),
        }
    }

    /// Returns the final signature and the result of its BIP-340 verification.
    fn aggregate_signature(&self) -> ([u8; 64], Result<()>) {
        let (key, root_values) = self.compute_root().unwrap();
        let signature =
            root_values.encode_signature(&key, self.sum_leaf_signatures(ROOT).unwrap().0);
        (
            signature,
            verify_signature(&key.public_key().to_x_only_bytes(), &self.get_message(), &signature),
        )
    }

    /// The signing vectors identify a malformed key by its sorted index; it is always `root/G/B`.
    fn assert_session_failure<T>(&self, result: Result<T, Failure>) {
        if self.case["error"]["contrib"] == "pubkey" {
            assert_eq!(
                result.err(),
                Some(Failure::Contribution("pubkey".into(), "root/G/B".into()))
            );
        } else {
            assert_failure(result, self.case);
        }
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn key_aggregation_matches_draft() {
    let file = read_json("nested/key_agg_vectors.json");
    for tree in get_trees(&file, "valid_test_cases", 14) {
        for (path, expected) in tree.get_expected_values() {
            let key = match path.as_str() {
                ROOT => tree.compute_root_key().unwrap().public_key(),
                _ => tree.compute_key(path).unwrap(),
            };
            assert_eq!(key.to_bytes(), decode_array(expected), "{path}: {}", tree.case);
        }
    }
    for tree in get_trees(&file, "error_test_cases", 18) {
        assert_failure(tree.compute_root_key(), tree.case);
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn nonce_aggregation_matches_draft() {
    let file = read_json("nested/nonce_agg_vectors.json");
    for tree in get_trees(&file, "valid_test_cases", 14) {
        for (path, expected) in tree.get_expected_values() {
            let internal = tree.compute_internal_nonce(path).unwrap().to_bytes();
            assert_eq!(
                internal,
                decode_array(&expected["internal_nonce"]),
                "{path}: {}",
                tree.case
            );
            if path != ROOT {
                let external = tree.compute_external_nonce(path).unwrap().to_bytes();
                assert_eq!(
                    external,
                    decode_array(&expected["external_nonce"]),
                    "{path}: {}",
                    tree.case
                );
            }
        }
    }
    for tree in get_trees(&file, "error_test_cases", 15) {
        assert_failure(tree.compute_internal_nonce(ROOT), tree.case);
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn signing_and_verification_match_draft() {
    let file = read_json("nested/sign_verify_vectors.json");
    for tree in get_trees(&file, "valid_test_cases", 14) {
        let expected = &tree.case["expected"];
        assert_eq!(
            tree.sign_message().unwrap().to_bytes(),
            decode_array(expected),
            "{}",
            tree.case
        );
        assert_eq!(tree.verify_partial_signature(tree.get_signer_path(), expected), Ok(true));
    }
    for tree in get_trees(&file, "sign_error_test_cases", 10) {
        tree.assert_session_failure(tree.sign_message());
    }
    for tree in get_trees(&file, "verify_fail_test_cases", 5) {
        assert_eq!(tree.verify_signer(), Ok(false), "{}", tree.case);
    }
    for tree in get_trees(&file, "verify_error_test_cases", 2) {
        tree.assert_session_failure(tree.verify_signer());
    }
}

#[test_with::env(NESTSIG_VECTORS_DIR)]
#[test]
fn signature_aggregation_matches_draft() {
    let file = read_json("nested/sig_agg_vectors.json");
    for tree in get_trees(&file, "valid_test_cases", 4) {
        for (path, expected) in tree.get_expected_values() {
            match path.as_str() {
                ROOT => assert_eq!(tree.aggregate_signature(), (decode_array(expected), Ok(()))),
                _ => assert_eq!(
                    tree.sum_leaf_signatures(path).unwrap().to_bytes(),
                    decode_array(expected)
                ),
            }
        }
        for path in tree.case["psig_indices"].as_object().unwrap().keys() {
            let is_valid = tree.verify_partial_signature(path, tree.get_assigned_signature(path));
            assert_eq!(is_valid, Ok(true), "{path}: {}", tree.case);
        }
    }
    for tree in get_trees(&file, "error_test_cases", 6) {
        let path = tree.case["error"]["node"].as_str().unwrap();
        assert_failure(tree.map_children(path, Tree::parse_assigned_signature), tree.case);
    }
    for tree in get_trees(&file, "verify_fail_test_cases", 1) {
        let path = tree.case["participant"].as_str().unwrap();
        assert_eq!(
            tree.verify_partial_signature(path, tree.get_assigned_signature(path)),
            Ok(false)
        );
        assert_eq!(tree.aggregate_signature().1, Err(Error::InvalidSignature));
    }
}
