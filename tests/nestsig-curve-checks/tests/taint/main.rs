//! Taint tracking over x86-64 machine code: no branch, address or variable-time instruction may
//! depend on a secret. Valgrind, the usual tool for this, does not support AVX-512.
//!
//! `scripts/check-constant-time` adds one case per release binary and back end.

#![allow(unsafe_code)]

#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
#[path = "."]
mod x86_64 {
    mod gather;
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
    let trials = {
        eprintln!("warning: skipped every back end: taint tracking needs x86-64 Linux");
        Vec::new()
    };
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), trials).exit_code()
}
