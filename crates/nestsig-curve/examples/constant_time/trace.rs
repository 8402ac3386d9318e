//! Checks the compiled code: two forked children run an operation on different secrets, one
//! instruction at a time, and must execute the same instructions on the same addresses.
//!
//! Valgrind, the usual tool for this, does not support AVX-512.

#![allow(unsafe_code)]

use anyhow::{Context, Result, bail, ensure};
use iced_x86::{Decoder, DecoderOptions, InstructionInfoFactory, Register};
use nestsig_curve::{Scalar, reduce_scalar, serialize_scalar};
use nix::libc::user_regs_struct;
use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
use nix::sys::ptrace;
use nix::sys::signal::{Signal, kill, raise};
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, fork};

use crate::{Operation, Secrets};

/// A leak through the cache only, which the timing test cannot see.
pub(crate) fn read_at_secret_index(secrets: &Secrets) {
    let table = std::hint::black_box(&[0_u8; 256]);
    std::hint::black_box(table[usize::from(serialize_scalar(&secrets[0])[0])]);
}

/// Fails unless the traces differ exactly when `expects_leak` is set.
pub(crate) fn check_traces(name: &str, operation: Operation, expects_leak: bool) -> Result<()> {
    // Every step switches between processes, which is much faster on one CPU.
    let mut cpu_set = CpuSet::new();
    cpu_set.set(sched_getcpu()?)?;
    sched_setaffinity(Pid::this(), &cpu_set)?;

    // Initializes the tables and the blinding, so that both children inherit the same heap.
    let mut secrets: Secrets = [Scalar::ONE; _];
    operation(&secrets);
    let first = Tracee::spawn(operation, &secrets)?;
    secrets = std::array::from_fn(|index| reduce_scalar(&[index as u8 + 1; 32]).square());
    let second = Tracee::spawn(operation, &secrets)?;

    let mut step_count = 0;
    let has_leak = loop {
        match (first.execute_step()?, second.execute_step()?) {
            (None, None) => break false,
            (left, right) if left != right => break true,
            _ => step_count += 1,
        }
    };
    let comparison = if has_leak { "differ after" } else { "are equal for all" };
    println!("{name}: traces {comparison} {step_count} instructions");
    ensure!(has_leak == expects_leak, "{name}: trace leak is {has_leak}, expected {expects_leak}");
    Ok(())
}

struct Tracee(Pid);

impl Tracee {
    /// Forks a child that stops before and after `operation`.
    #[inline(never)]
    fn spawn(operation: Operation, secrets: &Secrets) -> Result<Self> {
        // SAFETY: this program has a single thread.
        if let ForkResult::Parent { child } = unsafe { fork() }? {
            let status = waitpid(child, None)?;
            ensure!(
                matches!(status, WaitStatus::Stopped(..)),
                "ptrace is not permitted: {status:?}"
            );
            return Ok(Self(child));
        }
        if ptrace::traceme().and_then(|()| raise(Signal::SIGSTOP)).is_ok() {
            operation(secrets);
            raise(Signal::SIGSTOP)?;
        }
        std::process::exit(1)
    }

    /// Executes one instruction, and returns the address of the next one and of its memory
    /// operands. Returns `None` when the operation has finished.
    fn execute_step(&self) -> Result<Option<Vec<u64>>> {
        ptrace::step(self.0, None)?;
        match waitpid(self.0, None)? {
            WaitStatus::Stopped(_, Signal::SIGTRAP) => {}
            WaitStatus::Stopped(_, Signal::SIGSTOP) => return Ok(None),
            status => bail!("child has status {status:?}, expected a single-step trap"),
        }
        let registers = ptrace::getregs(self.0)?;
        let read_code = |offset| ptrace::read(self.0, (registers.rip + offset) as _);
        let code = [read_code(0)?, read_code(8)?].map(i64::to_le_bytes);
        let instruction =
            Decoder::with_ip(64, code.as_flattened(), registers.rip, DecoderOptions::NONE).decode();
        ensure!(!instruction.is_invalid(), "cannot decode the instruction at {:#x}", registers.rip);
        let mut addresses = vec![registers.rip];
        for operand in InstructionInfoFactory::new().info(&instruction).used_memory() {
            let address =
                operand.virtual_address(0, |register, _, _| get_register(&registers, register));
            addresses.push(
                address.with_context(|| format!("gather or scatter at {:#x}", registers.rip))?,
            );
        }
        Ok(Some(addresses))
    }
}

impl Drop for Tracee {
    fn drop(&mut self) {
        let _ = kill(self.0, Signal::SIGKILL).and_then(|()| waitpid(self.0, None));
    }
}

fn get_register(registers: &user_regs_struct, register: Register) -> Option<u64> {
    let user_regs_struct { rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, .. } = *registers;
    let user_regs_struct { r8, r9, r10, r11, r12, r13, r14, r15, .. } = *registers;
    let values = [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15];
    match register {
        Register::FS => Some(registers.fs_base),
        _ if register.is_segment_register() => Some(0),
        _ => register.is_gpr().then(|| values[register.full_register().number()]),
    }
}
