//! A child process under `ptrace`, which runs from breakpoint to breakpoint.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use iced_x86::{Decoder, DecoderOptions, Instruction};
use nix::errno::Errno;
use nix::libc::{self, user_regs_struct};
use nix::sys::ptrace;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::Pid;

use super::gather::VectorRegisters;

const BREAKPOINT_OPCODE: u8 = 0xCC;

pub(crate) struct Tracee {
    pid: Pid,
    memory: File,
    has_exited: bool,
}

/// One line of `/proc/PID/maps`.
struct Mapping {
    start: u64,
    end: u64,
    is_executable: bool,
    path: String,
}

impl Tracee {
    /// Starts `command`, and stops it before its first instruction.
    pub(crate) fn spawn(mut command: Command) -> Result<Self> {
        // SAFETY: the closure makes one system call, which is async-signal-safe.
        unsafe { command.pre_exec(|| Ok(ptrace::traceme()?)) };
        // glibc's AVX-512 `memset` uses masked stores, after which the old taint would remain.
        command.env("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-AVX512VL");
        // Lazy symbol binding would execute `xsave`, which the tracker cannot follow.
        let child = command.env("LD_BIND_NOW", "1").stdout(Stdio::null()).spawn();
        let child = child.with_context(|| format!("cannot trace {command:?}"))?;
        let pid = Pid::from_raw(child.id().try_into()?);
        waitpid(pid, None)?;
        ptrace::setoptions(pid, ptrace::Options::PTRACE_O_EXITKILL)?;
        let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))?;
        Ok(Self { pid, memory, has_exited: false })
    }

    pub(crate) fn has_exited(&self) -> bool {
        self.has_exited
    }

    pub(crate) fn read_registers(&self) -> Result<user_regs_struct> {
        Ok(ptrace::getregs(self.pid)?)
    }

    pub(crate) fn read_mxcsr(&self) -> Result<u32> {
        Ok(ptrace::getregset::<ptrace::regset::NT_PRFPREG>(self.pid)?.mxcsr)
    }

    pub(crate) fn read_vector_registers(&self) -> Result<VectorRegisters> {
        const NT_X86_XSTATE: usize = 0x202;
        let mut bytes = vec![0_u8; std::arch::x86_64::__cpuid_count(0xD, 0).ecx as usize];
        let mut buffer = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        let pid = self.pid.as_raw();
        // SAFETY: the kernel writes at most `iov_len` bytes to `bytes`, and then updates `buffer`.
        Errno::result(unsafe {
            libc::ptrace(libc::PTRACE_GETREGSET, pid, NT_X86_XSTATE, &raw mut buffer)
        })?;
        Ok(VectorRegisters(bytes))
    }

    pub(crate) fn decode_instruction(&self, address: u64) -> Result<Instruction> {
        let mut code = [0; 15];
        let size = self.memory.read_at(&mut code, address)?;
        let instruction =
            Decoder::with_ip(64, &code[..size], address, DecoderOptions::NONE).decode();
        ensure!(!instruction.is_invalid(), "cannot decode the instruction at {address:#x}");
        Ok(instruction)
    }

    /// Returns every address in executable memory at which `pattern` starts.
    pub(crate) fn find_code(&self, pattern: &[u8]) -> Result<Vec<u64>> {
        let mut addresses = Vec::new();
        for mapping in self.read_mappings()?.iter().filter(|mapping| mapping.is_executable) {
            let mut code = vec![0; (mapping.end - mapping.start).try_into()?];
            self.memory.read_exact_at(&mut code, mapping.start)?;
            let candidates = (mapping.start..).zip(code.windows(pattern.len()));
            addresses.extend(candidates.filter(|(_, bytes)| *bytes == pattern).map(|pair| pair.0));
        }
        Ok(addresses)
    }

    /// Returns `PATH OFFSET`, the arguments of `addr2line --functions --demangle --exe`.
    pub(crate) fn describe_address(&self, address: u64) -> Result<String> {
        let mappings = self.read_mappings()?;
        let owner = mappings.iter().find(|mapping| (mapping.start..mapping.end).contains(&address));
        let first = owner.and_then(|owner| mappings.iter().find(|other| other.path == owner.path));
        let (path, start) = first.map_or(("", 0), |first| (&first.path, first.start));
        Ok(format!("{path} {:#x}", address - start))
    }

    /// Returns the mappings of files.
    fn read_mappings(&self) -> Result<Vec<Mapping>> {
        let parse_line = |line: &str| {
            let mut fields = line.splitn(3, ['-', ' ']);
            Some(Mapping {
                start: u64::from_str_radix(fields.next()?, 16).ok()?,
                end: u64::from_str_radix(fields.next()?, 16).ok()?,
                is_executable: fields.next()?.starts_with("r-x"),
                path: line[line.find('/')?..].to_owned(),
            })
        };
        let text = fs::read_to_string(format!("/proc/{}/maps", self.pid))?;
        Ok(text.lines().filter_map(parse_line).collect())
    }

    pub(crate) fn execute_instruction(&mut self) -> Result<()> {
        ptrace::step(self.pid, None)?;
        self.wait_for_trap()
    }

    /// Runs until the next instruction is at one of `addresses`.
    pub(crate) fn run_until(&mut self, addresses: &[u64]) -> Result<()> {
        let mut opcodes = vec![[0]; addresses.len()];
        for (opcode, &address) in opcodes.iter_mut().zip(addresses) {
            self.memory.read_exact_at(opcode, address)?;
            self.memory.write_all_at(&[BREAKPOINT_OPCODE], address)?;
        }
        ptrace::cont(self.pid, None)?;
        self.wait_for_trap()?;
        ensure!(!self.has_exited, "the process exited before any of the addresses {addresses:x?}");
        for (opcode, &address) in opcodes.iter().zip(addresses) {
            self.memory.write_all_at(opcode, address)?;
        }
        let mut registers = self.read_registers()?;
        registers.rip -= 1;
        ensure!(addresses.contains(&registers.rip), "unexpected trap at {:#x}", registers.rip);
        Ok(ptrace::setregs(self.pid, registers)?)
    }

    fn wait_for_trap(&mut self) -> Result<()> {
        let status = waitpid(self.pid, None)?;
        self.has_exited = matches!(status, WaitStatus::Exited(..) | WaitStatus::Signaled(..));
        match status {
            WaitStatus::Stopped(_, Signal::SIGTRAP) | WaitStatus::Exited(_, 0) => Ok(()),
            _ => bail!("the process has status {status:?}, expected a trap or exit code 0"),
        }
    }
}

impl Drop for Tracee {
    fn drop(&mut self) {
        if !self.has_exited {
            let _ = kill(self.pid, Signal::SIGKILL).and_then(|()| waitpid(self.pid, None));
        }
    }
}
