//! Which bytes of the registers and of memory depend on a secret.

use std::collections::BTreeMap;

use iced_x86::Register;

/// One bit per byte of a value, least significant byte first.
pub(crate) type Taint = u64;

const LINE_BYTES: u64 = Taint::BITS as u64;

/// Returns the taint of a value of `byte_count` secret bytes.
pub(crate) fn fill_taint(byte_count: usize) -> Taint {
    !Taint::MAX.unbounded_shl(byte_count as u32)
}

#[derive(Clone, Copy)]
pub(crate) enum Location {
    Register(Register),
    Memory { address: u64, size: usize },
}

#[derive(Default)]
pub(crate) struct Shadow {
    /// By the widest register, such as `rax` or `zmm0`.
    registers: BTreeMap<Register, Taint>,
    /// By address divided by [`LINE_BYTES`].
    lines: BTreeMap<u64, Taint>,
    /// A set of `RflagsBits`.
    pub(crate) flags: u32,
}

impl Shadow {
    /// The bytes of a location beyond the first 64 count as its byte 63.
    pub(crate) fn read_taint(&self, location: Location) -> Taint {
        match location {
            Location::Register(register) => {
                let taint = self.registers.get(&register.full_register()).unwrap_or(&0);
                (taint >> get_byte_offset(register)) & fill_taint(register.size())
            }
            Location::Memory { address, size } => self
                .iterate_secret_bytes(address, address + size as u64)
                .fold(0, |taint, byte_address| taint | 1 << (byte_address - address).min(63)),
        }
    }

    pub(crate) fn write_taint(&mut self, location: Location, taint: Taint) {
        match location {
            Location::Register(register) => {
                let (offset, bytes) = (get_byte_offset(register), fill_taint(register.size()));
                let entry = self.registers.entry(register.full_register()).or_default();
                *entry = (*entry & !(bytes << offset)) | ((taint & bytes) << offset);
            }
            Location::Memory { address, size } => {
                let mut offset = 0;
                while offset < size as u64 {
                    let shift = (address + offset) % LINE_BYTES;
                    let count = (size as u64 - offset).min(LINE_BYTES - shift);
                    let bytes = fill_taint(count as usize);
                    let part = (taint.cast_signed() >> offset.min(63)).cast_unsigned() & bytes;
                    let line = self.lines.entry((address + offset) / LINE_BYTES).or_default();
                    *line = (*line & !(bytes << shift)) | (part << shift);
                    offset += count;
                }
            }
        }
    }

    /// Yields the secret addresses from `start` up to `end`.
    pub(crate) fn iterate_secret_bytes(&self, start: u64, end: u64) -> impl Iterator<Item = u64> {
        let lines = self.lines.range(start / LINE_BYTES..end.div_ceil(LINE_BYTES));
        lines.filter(|(_, taint)| **taint != 0).flat_map(move |(line, taint)| {
            let addresses = start.max(line * LINE_BYTES)..end.min((line + 1) * LINE_BYTES);
            addresses.filter(move |address| (taint >> (address % LINE_BYTES)) & 1 == 1)
        })
    }

    pub(crate) fn iterate_secret_registers(&self) -> impl Iterator<Item = Register> {
        self.registers.iter().filter(|(_, taint)| **taint != 0).map(|(register, _)| *register)
    }
}

fn get_byte_offset(register: Register) -> u32 {
    matches!(register, Register::AH | Register::BH | Register::CH | Register::DH).into()
}
