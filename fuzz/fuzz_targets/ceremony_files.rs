//! Edits the files that move between a ceremony's owners: the manifest, a request and the bundle. An edited
//! bundle must never be installed under the original's confirmation code.

#![no_main]

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use nestsig_ceremony::GuidedCeremony;
use nestsig_config::HexBytes;
use nestsig_fuzz::{Edit, apply_edits};
use serde_json::Value;
use tempfile::TempDir;

const MANIFEST: &[u8] = include_bytes!("ceremony.toml");
const MANIFEST_FILE: &str = "ceremony.toml";
const REQUEST_FILE: &str = "own.request";
const BUNDLE_FILE: &str = "ceremony.bundle";

#[derive(Arbitrary, Debug)]
enum Input {
    Manifest(Vec<Edit>),
    Request(Vec<Edit>),
    Bundle(Vec<Edit>),
}

/// A ceremony in which every owner has keys and none has installed, and its confirmation code.
static TEMPLATE: LazyLock<(TempDir, HexBytes<32>)> = LazyLock::new(|| {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join(MANIFEST_FILE), MANIFEST).unwrap();
    run_steps(directory.path(), "own", None).unwrap();
    let code = review_bundle(directory.path(), "pki").unwrap();
    (directory, code)
});

fn run_steps(directory: &Path, owner: &str, code: Option<HexBytes<32>>) -> Result<Vec<String>> {
    let mut ceremony = GuidedCeremony::open(&directory.join(MANIFEST_FILE), owner.parse()?)?;
    ceremony.run_steps(code, &|_| Ok(()))?;
    Ok(ceremony.lines)
}

fn review_bundle(directory: &Path, owner: &str) -> Result<HexBytes<32>> {
    let lines = run_steps(directory, owner, None)?;
    let code = lines.iter().find_map(|line| line.strip_prefix("Confirmation code: "));
    Ok(code.context("expected a confirmation code")?.parse()?)
}

fn copy_directory(source: &Path, destination: &Path) {
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        if source.is_dir() {
            fs::create_dir(&destination).unwrap();
            copy_directory(&source, &destination);
        } else {
            fs::copy(source, destination).unwrap();
        }
    }
}

fn run_input(input: Input) -> Result<()> {
    let ((template, original_code), directory) = (&*TEMPLATE, TempDir::new().unwrap());
    let root = directory.path();
    let edit_file = |file_name, edits: &[Edit]| {
        let original = fs::read(template.path().join(file_name)).unwrap();
        let edited = apply_edits(&original, edits);
        fs::write(root.join(file_name), &edited).unwrap();
        [original, edited].map(|bytes| serde_json::from_slice::<Value>(&bytes).ok())
    };
    match input {
        Input::Manifest(edits) => {
            edit_file(MANIFEST_FILE, &edits);
            GuidedCeremony::open(&root.join(MANIFEST_FILE), "own".parse()?)?;
        }
        Input::Request(edits) => {
            copy_directory(template.path(), root);
            edit_file(REQUEST_FILE, &edits);
            review_bundle(root, "pki")?;
        }
        Input::Bundle(edits) => {
            copy_directory(template.path(), root);
            let bundles = edit_file(BUNDLE_FILE, &edits);
            let code = review_bundle(root, "own")?;
            // Hex may have either case.
            let [original, edited] = bundles.map(|bundle| format!("{bundle:?}").to_lowercase());
            assert!(code != *original_code || original == edited);
            run_steps(root, "own", Some(code))?;
        }
    }
    Ok(())
}

/// Fails if a change of a format makes the unedited files invalid.
fn check_set_up() {
    for create_input in [Input::Manifest, Input::Request, Input::Bundle] {
        run_input(create_input(Vec::new())).unwrap();
    }
}

fuzz_target!(init: check_set_up(), |input: Input| {
    drop(run_input(input));
});
