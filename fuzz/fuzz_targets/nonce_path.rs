//! Checks and converts altered nonce paths. Every encoding of an accepted path must give the same result.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use nestsig_musig::{
    Contribution, KeyPath, KeySelector, MAX_DEPTH, PathEncoding, SessionInput, check_nonce_paths,
    convert_nonce_paths,
};
use nestsig_node::synthetic_tree::{SessionParameters, SyntheticTree};

const SELECTOR: KeySelector = KeySelector { channel: None, taproot: None, counterparty: None };
const DIGEST: [u8; 32] = [7; 32];
const ENCODINGS: [PathEncoding; 2] = [PathEncoding::Full, PathEncoding::Compact];

/// A key path of each depth, with a valid full nonce path.
static PATHS: LazyLock<Vec<(KeyPath, Vec<u8>)>> = LazyLock::new(|| {
    let node = SyntheticTree::create_counterparty().unwrap();
    let contribution = Contribution { nonce: node.nonce, digest: DIGEST };
    let parameters = [SessionParameters { contribution, selector: SELECTOR, message: "".into() }];
    Vec::from_iter((1..=MAX_DEPTH).map(|depth| {
        let tree = SyntheticTree::new("tree", node.key, depth).unwrap();
        let session = tree.create_sessions(&parameters).unwrap().remove(0);
        (tree.create_enrollment(false).key_path, session.context.nonce_path.into())
    }))
});

/// A depth, whether the path is compact, a change of its length, and bytes to overwrite.
type Alteration = (u8, bool, Option<i8>, Vec<(u16, u8)>);

fn create_input<'a>(key_path: &'a KeyPath, nonce_path: &'a [u8]) -> SessionInput<'a> {
    SessionInput { key_path, selector: &SELECTOR, message: b"", nonce_path, digest: &DIGEST }
}

fn alter_path((depth, is_compact, growth, edits): Alteration) -> (&'static KeyPath, Vec<u8>) {
    let (key_path, full_path) = &PATHS[usize::from(depth) % MAX_DEPTH];
    let item = (create_input(key_path, full_path), ENCODINGS[usize::from(is_compact)]);
    let mut path = convert_nonce_paths(&[item], 0).remove(0).unwrap();
    for (index, byte) in edits {
        let index = usize::from(index) % path.len();
        path[index] = byte;
    }
    path.resize(path.len().saturating_add_signed(growth.unwrap_or(0).into()), 2);
    (key_path, path)
}

fuzz_target!(|alterations: Vec<Alteration>| {
    let paths = Vec::from_iter(alterations.into_iter().map(alter_path));
    let inputs = Vec::from_iter(paths.iter().map(|(key_path, path)| create_input(key_path, path)));
    let results = check_nonce_paths(&inputs);
    for encoding in ENCODINGS {
        let items = Vec::from_iter(inputs.iter().map(|input| (*input, encoding)));
        for (index, converted) in convert_nonce_paths(&items, 0).into_iter().enumerate() {
            if let (Ok(_), Ok(nonce_path)) = (results[index], &converted) {
                let input = SessionInput { nonce_path, ..inputs[index] };
                assert_eq!(check_nonce_paths(&[input]), [results[index]]);
            }
        }
    }
});
