//! Taint tracking over x86-64 machine code: no branch, address or variable-time instruction may
//! depend on a secret. Valgrind, the usual tool for this, does not support AVX-512.
//!
//! `scripts/check-constant-time` adds one case per release binary and back end.
//!
//! A case runs `self-test` under `ptrace`, and follows each secret byte through memory, registers and flags. It fails
//! on:
//!
//! - a branch, address, memory mask or repeat count that depends on a secret;
//! - a secret operand of an instruction that is not on a list of constant-time ones, or of a vector multiplication
//!   unless MXCSR is `0x1FBF`, as Intel prescribes;
//! - a secret left in a register, or below the stack pointer, after an erasure;
//! - an instruction that it cannot follow.
//!
//! The trace covers key and nonce generation, signing for tree keys, channels, Taproot and counterparties with right
//! and wrong hints, and the table of bindings with its derived nonces and its HMAC. It sees generic code that only
//! moves secrets in the self-test's own instantiation.
//!
//! These values are declared public: keys' and nonces' points and validity, the nonce digest, whether a sum is
//! infinity, the weights of self-verification and `G` times its secret side, a released signature, a member ID, and a
//! table frame's HMAC and its validity.
//!
//! The check must also report exactly the leaks of its planted programs, and find one in each binary when the public
//! nonces are kept secret.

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
