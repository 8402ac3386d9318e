//! Follows a process from its first secret to its exit, and collects the leaks.
//!
//! The processor executes the instructions; the tracker needs values only for addresses and masks. It
//! therefore analyses straight-line code ahead of the process, up to a branch or to an address
//! whose register has changed, and then lets the process run to there.

use std::collections::{BTreeMap, HashMap, btree_map, hash_map};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use iced_x86::{FlowControl, Instruction, Mnemonic, Register};
use nestsig_curve::TaintMarker;
use nix::libc::user_regs_struct;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use super::gather::propagate_elements;
use super::semantics::{Leak, Semantics, is_written};
use super::shadow::{Location, Shadow, Taint};
use super::tracee::Tracee;

/// The default stack size of a main thread.
const STACK_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(crate) struct Report {
    /// A description of each leak, by kind and instruction address.
    pub(crate) leaks: BTreeMap<(Leak, u64), String>,
    pub(crate) instruction_count: u64,
    /// The number of values that were marked secret.
    pub(crate) secret_count: usize,
    pub(crate) erasure_count: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Mode {
    Complete,
    /// Ignores the declassification of values of this size, and stops at the first leak.
    KeepSecret {
        size: usize,
        after_secret_count: usize,
    },
}

/// The general-purpose registers, where `None` is a value that the process has yet to compute.
struct KnownRegisters {
    values: [Option<u64>; 16],
    fs_base: u64,
}

impl KnownRegisters {
    fn new(registers: &user_regs_struct) -> Self {
        let user_regs_struct { rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, .. } = *registers;
        let user_regs_struct { r8, r9, r10, r11, r12, r13, r14, r15, fs_base, .. } = *registers;
        let values = [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15];
        Self { values: values.map(Some), fs_base }
    }

    fn get_value(&self, register: Register) -> Option<u64> {
        match register {
            Register::FS => Some(self.fs_base),
            _ if register.is_segment_register() => Some(0),
            _ if register.is_gpr() => self.values[register.full_register().number()],
            _ => None,
        }
    }

    fn locate_memory(&self, semantics: &Semantics) -> Option<Vec<Location>> {
        let count = if semantics.is_repeated() { self.get_value(Register::RCX)? } else { 1 };
        let operands = semantics.info.used_memory().iter().map(|used| {
            let address = used.virtual_address(0, |register, _, _| self.get_value(register))?;
            // iced-x86 gives the element size of a repeated instruction only for the instruction.
            let size = if semantics.is_repeated() {
                semantics.instruction.memory_size()
            } else {
                used.memory_size()
            };
            Some(Location::Memory { address, size: size.size() * count as usize })
        });
        operands.collect()
    }

    /// Forgets the registers that an instruction writes, except after simple pointer arithmetic.
    fn apply_instruction(&mut self, semantics: &Semantics) {
        let result = self.predict_result(&semantics.instruction);
        for used in semantics.info.used_registers() {
            if used.register().is_gpr() && is_written(used.access()) {
                self.values[used.register().full_register().number()] = None;
            }
        }
        if let Some((register, value)) = result.filter(|(register, _)| register.is_gpr64()) {
            self.values[register.number()] = Some(value);
        }
    }

    fn predict_result(&self, instruction: &Instruction) -> Option<(Register, u64)> {
        let target = instruction.op0_register();
        let get_source = || {
            instruction.try_immediate(1).ok().or_else(|| self.get_value(instruction.op1_register()))
        };
        let value = match instruction.mnemonic() {
            Mnemonic::Push | Mnemonic::Pop => {
                let increment = instruction.stack_pointer_increment().into();
                return Some((
                    Register::RSP,
                    self.get_value(Register::RSP)?.wrapping_add_signed(increment),
                ));
            }
            Mnemonic::Mov => get_source()?,
            Mnemonic::Add => self.get_value(target)?.wrapping_add(get_source()?),
            Mnemonic::Sub => self.get_value(target)?.wrapping_sub(get_source()?),
            Mnemonic::Lea => {
                instruction.virtual_address(1, 0, |register, _, _| self.get_value(register))?
            }
            _ => return None,
        };
        Some((target, value))
    }
}

struct Tracker {
    tracee: Tracee,
    shadow: Shadow,
    report: Report,
    mode: Mode,
}

/// Runs `command`, which must use its secrets on its main thread and exit with code 0.
pub(crate) fn track_taint(command: Command, mode: Mode) -> Result<Report> {
    pin_thread()?;
    let mut tracee = Tracee::spawn(command)?;
    let marker = [&[0x0F, 0x1F, 0x80], &(TaintMarker::Secret as u32).to_le_bytes()[..]].concat();
    tracee.run_until(&tracee.find_code(&marker)?)?;
    let mut tracker =
        Tracker { tracee, shadow: Shadow::default(), report: Report::default(), mode };
    let mut cache = HashMap::new();
    while !tracker.tracee.has_exited()
        && (mode == Mode::Complete || tracker.report.leaks.is_empty())
    {
        tracker.run_block(&mut cache)?;
    }
    Ok(tracker.report)
}

/// Every stop switches between the two processes, which is much faster on one CPU. The threads of
/// this process take different CPUs.
fn pin_thread() -> Result<()> {
    static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    let cpus: Vec<_> =
        (0..CpuSet::count()).filter(|&cpu| allowed.is_set(cpu) == Ok(true)).collect();
    if cpus.len() > 1 {
        let index = std::process::id() as usize + THREAD_COUNT.fetch_add(1, Ordering::Relaxed);
        let mut cpu_set = CpuSet::new();
        cpu_set.set(cpus[index % cpus.len()])?;
        sched_setaffinity(Pid::from_raw(0), &cpu_set)?;
    }
    Ok(())
}

fn parse_marker(instruction: &Instruction) -> Option<TaintMarker> {
    [TaintMarker::Secret, TaintMarker::Public, TaintMarker::Erased].into_iter().find(|&marker| {
        instruction.mnemonic() == Mnemonic::Nop
            && instruction.memory_displacement32() == marker as u32
    })
}

impl Tracker {
    fn run_block(&mut self, cache: &mut HashMap<u64, Semantics>) -> Result<()> {
        let (registers, mxcsr) = (self.tracee.read_registers()?, self.tracee.read_mxcsr()?);
        let (mut known, mut address) = (KnownRegisters::new(&registers), registers.rip);
        loop {
            let semantics = match cache.entry(address) {
                hash_map::Entry::Occupied(entry) => entry.into_mut(),
                hash_map::Entry::Vacant(entry) => {
                    entry.insert(Semantics::new(self.tracee.decode_instruction(address)?))
                }
            };
            let (instruction, is_first) = (&semantics.instruction, address == registers.rip);
            if is_first && instruction.is_vsib() {
                return self.run_gather(instruction, &known);
            }
            // A breakpoint within the block would stop the process too early.
            let target = Some(instruction.near_branch_target()).filter(|target| {
                *target != 0 && !(registers.rip..=instruction.next_ip()).contains(target)
            });
            let needs_step = instruction.flow_control() != FlowControl::Next && target.is_none();
            let marker = parse_marker(instruction);
            let mask = semantics.get_public_mask(&self.shadow).map(|mask| known.get_value(mask));
            let has_zero_mask = mask.flatten().is_some_and(|value| value as u8 == 0);
            let memory = known.locate_memory(semantics).filter(|_| mask != Some(None));
            let Some(memory) = memory.filter(|_| is_first || !needs_step && marker.is_none())
            else {
                ensure!(!is_first, "cannot compute the addresses of `{instruction}`");
                return self.tracee.run_until(&[address]);
            };
            ensure!(!instruction.is_save_restore_instruction(), "cannot follow `{instruction}`");
            if let Some(marker) = marker {
                self.apply_marker(marker, &registers)?;
            } else if let Some(leak) =
                semantics.propagate_taint(&mut self.shadow, &memory, mxcsr, has_zero_mask)
            {
                self.record_leak(leak, address, instruction.to_string())?;
            }
            self.report.instruction_count += 1;
            if needs_step {
                return self.tracee.execute_instruction();
            }
            if let Some(target) = target {
                return self.tracee.run_until(&[target, instruction.next_ip()]);
            }
            known.apply_instruction(semantics);
            address = instruction.next_ip();
        }
    }

    fn run_gather(&mut self, instruction: &Instruction, known: &KnownRegisters) -> Result<()> {
        let vectors = self.tracee.read_vector_registers()?;
        let get_value = |register| known.get_value(register);
        if let Some(leak) = propagate_elements(instruction, &mut self.shadow, &vectors, get_value)?
        {
            self.record_leak(leak, instruction.ip(), instruction.to_string())?;
        }
        self.report.instruction_count += 1;
        self.tracee.run_until(&[instruction.next_ip()])
    }

    fn apply_marker(&mut self, marker: TaintMarker, registers: &user_regs_struct) -> Result<()> {
        let user_regs_struct { rax, rcx, rsp, rip, .. } = *registers;
        let location = Location::Memory { address: rax, size: rcx as usize };
        match (marker, self.mode) {
            (TaintMarker::Secret, _) => {
                self.report.secret_count += 1;
                self.shadow.write_taint(location, Taint::MAX);
            }
            (TaintMarker::Public, Mode::KeepSecret { size, after_secret_count })
                if size as u64 == rcx && self.report.secret_count > after_secret_count => {}
            (TaintMarker::Public, _) => self.shadow.write_taint(location, 0),
            (TaintMarker::Erased, _) => {
                self.report.erasure_count += 1;
                let secret_registers: Vec<_> = self.shadow.iterate_secret_registers().collect();
                if !secret_registers.is_empty() {
                    self.record_leak(Leak::UnerasedRegister, rip, format!("{secret_registers:?}"))?;
                }
                let deepest = self.shadow.iterate_secret_bytes(rsp - STACK_BYTES, rsp).next();
                if let Some(address) = deepest {
                    self.record_leak(Leak::UnerasedStack, rip, format!("rsp - {}", rsp - address))?;
                }
            }
        }
        Ok(())
    }

    fn record_leak(&mut self, leak: Leak, address: u64, detail: String) -> Result<()> {
        if let btree_map::Entry::Vacant(entry) = self.report.leaks.entry((leak, address)) {
            entry.insert(format!(
                "{leak:?}: {detail} at {}",
                self.tracee.describe_address(address)?
            ));
        }
        Ok(())
    }
}
