//! Describes the build in `NESTSIG_VERSION`, for `--version`, the log and the metrics.

use std::env;
use std::process::Command;

/// Names the commit if the sources are not in a git checkout, as in a container build.
const COMMIT_VARIABLE: &str = "NESTSIG_BUILD_COMMIT";

fn main() -> Result<(), env::VarError> {
    println!("cargo::rerun-if-env-changed={COMMIT_VARIABLE}");
    let (version, target) = (env::var("CARGO_PKG_VERSION")?, env::var("TARGET")?);
    let profile = env::var("PROFILE")?;
    let commit = (env::var(COMMIT_VARIABLE).ok().filter(|commit| !commit.is_empty()))
        .or_else(read_package_commit)
        .or_else(|| read_checkout_commit(profile == "release"))
        .unwrap_or_else(|| "unknown".into());
    let features = if cfg!(feature = "fault-injection") { ", fault-injection" } else { "" };
    println!("cargo::rustc-env=NESTSIG_COMMIT={commit}");
    println!(
        "cargo::rustc-env=NESTSIG_VERSION={version} ({commit}, {target}, {profile}{features})"
    );
    Ok(())
}

/// Reads the file that `cargo package` adds.
fn read_package_commit() -> Option<String> {
    let text = std::fs::read_to_string(".cargo_vcs_info.json").ok()?;
    let hash = text.split('"').skip_while(|part| *part != "sha1").nth(2)?.get(..12)?;
    Some(format!("{hash}{}", if text.contains("\"dirty\": true") { "-dirty" } else { "" }))
}

/// Tracking uncommitted changes rebuilds the binaries after every edit, so debug builds omit it.
fn read_checkout_commit(tracks_changes: bool) -> Option<String> {
    // An unpacked archive may be inside another project's checkout.
    run_git("ls-files --error-unmatch build.rs")?;
    for file_name in ["HEAD", "logs/HEAD"] {
        println!(
            "cargo::rerun-if-changed={}",
            run_git(&format!("rev-parse --git-path {file_name}"))?
        );
    }
    let mut commit = run_git("rev-parse --short=12 HEAD")?;
    if tracks_changes {
        println!("cargo::rerun-if-changed=..\ncargo::rerun-if-changed=../../Cargo.lock");
        if !run_git("--no-optional-locks status --porcelain .. ../../Cargo.*")?.is_empty() {
            commit += "-dirty";
        }
    }
    Some(commit)
}

fn run_git(arguments: &str) -> Option<String> {
    let output = Command::new("git").args(arguments.split(' ')).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}
