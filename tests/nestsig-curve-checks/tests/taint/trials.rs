//! The planted programs and the binaries under test, as test cases.

use std::collections::BTreeSet;
use std::env;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use libtest_mimic::Trial;
use nestsig_curve::{Backend, Point, mark_secret};

use super::planted::{PROGRAMS, Program};
use super::tracker::{Mode, track_taint};

/// Makes this executable run the named planted program instead of the tests.
const PROGRAM_VARIABLE: &str = "NESTSIG_PLANTED_PROGRAM";
/// The paths of the binaries to check, separated by colons.
const BINARIES_VARIABLE: &str = "NESTSIG_CHECKED_BINARIES";
/// Each signer of `self-test` has one key, and one seed for its nonces.
const SIGNER_COUNT: usize = 2;

pub(crate) fn list_trials() -> Vec<Trial> {
    if let Ok(name) = env::var(PROGRAM_VARIABLE) {
        let mut secret = [0x5A; 32];
        mark_secret(&mut secret);
        PROGRAMS
            .iter()
            .filter(|program| program.name == name)
            .for_each(|program| (program.run)(&secret));
        std::process::exit(0);
    }
    let mut trials = Vec::new();
    for program in PROGRAMS {
        let trial =
            Trial::test(format!("planted::{}", program.name), || Ok(check_program(program)?));
        trials.push(trial.with_ignored_flag(!program.backend.is_supported()));
    }
    for path in env::var_os(BINARIES_VARIABLE).iter().flat_map(env::split_paths) {
        for backend in Backend::ALL {
            let (name, path) = (format!("binary::{}::{backend:?}", path.display()), path.clone());
            if !backend.is_supported() {
                eprintln!("warning: skipped {name}: this processor lacks the back end");
            }
            let trial = Trial::test(name, move || Ok(check_binary(&path, backend)?));
            trials.push(trial.with_ignored_flag(!backend.is_supported()));
        }
    }
    trials
}

fn check_program(program: &Program) -> Result<()> {
    let mut command = Command::new(env::current_exe()?);
    command.env(PROGRAM_VARIABLE, program.name);
    let report = track_taint(command, Mode::Complete)?;
    let actual: BTreeSet<_> = report.leaks.keys().map(|(leak, _)| leak).collect();
    let expected: BTreeSet<_> = program.expected_leaks.iter().collect();
    ensure!(actual == expected, "leaks are {:#?}, expected {expected:?}", report.leaks.values());
    Ok(())
}

fn check_binary(path: &Path, backend: Backend) -> Result<()> {
    // The blinding has one scalar per lane and one factor. libsecp256k1's has one seed.
    let (arithmetic, blinding_count) = match backend {
        Backend::Auto | Backend::Ifma => ("auto", 8 + 2),
        Backend::Avx2 => ("avx2", 4 + 2),
        Backend::Portable => ("portable", 1 + 2),
        Backend::Library => ("library", 1),
    };
    let run_self_test = |mode| {
        let mut command = Command::new(path);
        command.args(["self-test", "--arithmetic", arithmetic]);
        track_taint(command, mode)
    };
    let report = run_self_test(Mode::Complete)?;
    println!("{} instructions, {} erasures", report.instruction_count, report.erasure_count);
    ensure!(report.leaks.is_empty(), "found leaks: {:#?}", report.leaks.values());
    let (actual, expected) = (report.secret_count, 2 * SIGNER_COUNT + blinding_count);
    ensure!(actual == expected, "secret_count is {actual}, expected {expected}");
    // Each signer erases after each round.
    let (actual, expected) = (report.erasure_count, 2 * SIGNER_COUNT);
    ensure!(actual >= expected, "erasure_count is {actual}, expected at least {expected}");

    // A leak planted in the binary itself: taint must reach the public nonces, on which the
    // program then branches. The keys and libsecp256k1's seed are marked before any nonce.
    let mode = Mode::KeepSecret { size: size_of::<Point>(), after_secret_count: SIGNER_COUNT + 1 };
    let report = run_self_test(mode)?;
    let is_in_first_batch = report.secret_count == SIGNER_COUNT + 1 + blinding_count;
    ensure!(!report.leaks.is_empty() && is_in_first_batch, "taint did not reach the public nonces");
    Ok(())
}
