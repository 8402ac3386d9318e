//! Taint tracking over x86-64 machine code: no branch, address or variable-time instruction may
//! depend on a secret. Valgrind, the usual tool for this, does not support AVX-512.
//!
//! `scripts/check-constant-time` builds the release binaries and runs their cases, which are
//! skipped without `NESTSIG_RELEASE_DIR`.

#![allow(unsafe_code)]

#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
#[path = "."]
mod x86_64 {
    mod planted;
    mod semantics;
    mod shadow;
    mod tracee;
    mod tracker;
    pub(crate) mod trials;
}

fn main() -> std::process::ExitCode {
    #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
    let trials = x86_64::trials::list_trials();
    #[cfg(not(all(target_arch = "x86_64", target_os = "linux")))]
    let trials = vec![
        libtest_mimic::Trial::test("release", || Err("taint tracking needs x86-64 Linux".into()))
            .with_ignored_flag(true),
    ];
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), trials).exit_code()
}
