//! Gathers and scatters, which compilers emit for recent processors. Each moves one element per
//! active lane, at an address from a vector register.

use std::arch::x86_64::__cpuid_count;

use anyhow::{Context, Result};
use iced_x86::{Instruction, OpKind, Register};

use super::semantics::Leak;
use super::shadow::{Location, Shadow, fill_taint};

/// The vector and mask registers, in the standard format of `xsave`.
pub(crate) struct VectorRegisters(pub(crate) Vec<u8>);

impl VectorRegisters {
    /// Returns `size` bytes of `register` from byte `start`, as an integer.
    fn read_element(&self, register: Register, start: usize, size: usize) -> u64 {
        let get_offset = |component| __cpuid_count(0xD, component).ebx as usize;
        let offset = match (register.number(), start) {
            (number, _) if register.is_k() => get_offset(5) + 8 * number,
            (number @ 16.., _) => get_offset(7) + 64 * (number - 16) + start,
            (number, 32..) => get_offset(6) + 32 * number + start - 32,
            (number, 16..) => get_offset(2) + 16 * number + start - 16,
            (number, _) => 160 + 16 * number + start,
        };
        let mut bytes = [0; 8];
        bytes[..size].copy_from_slice(&self.0[offset..][..size]);
        u64::from_le_bytes(bytes)
    }
}

/// Updates `shadow` for a gather or a scatter. `get_value` reads a general-purpose register.
pub(crate) fn propagate_elements(
    instruction: &Instruction,
    shadow: &mut Shadow,
    vectors: &VectorRegisters,
    get_value: impl Fn(Register) -> Option<u64>,
) -> Result<Option<Leak>> {
    let is_scatter = instruction.op0_kind() == OpKind::Memory;
    let data = instruction.op_register(is_scatter.into());
    let mask = match instruction.op_mask() {
        Register::None => instruction.op2_register(),
        mask => mask,
    };
    let (base, indices) = (instruction.memory_base(), instruction.memory_index());
    let is_secret = |register| shadow.read_taint(Location::Register(register)) != 0;
    if [base, indices, mask].into_iter().any(is_secret) {
        return Ok(Some(Leak::Address));
    }
    let size = instruction.memory_size().size();
    let index_size = if instruction.is_vsib64() { 8 } else { 4 };
    let mut taint = shadow.read_taint(Location::Register(data));
    for lane in 0..(data.size() / size).min(indices.size() / index_size) {
        let mask_bits = match mask.is_k() {
            true => vectors.read_element(mask, 0, 8) >> lane,
            false => vectors.read_element(mask, lane * size, size) >> (8 * size - 1),
        };
        if mask_bits & 1 == 0 {
            continue;
        }
        let index = vectors.read_element(indices, lane * index_size, index_size);
        let address = instruction.virtual_address((!is_scatter).into(), lane, |register, _, _| {
            if register == indices { Some(index) } else { get_value(register) }
        });
        let address = address.with_context(|| format!("cannot locate `{instruction}`"))?;
        let (element, shift) = (Location::Memory { address, size }, lane * size);
        if is_scatter {
            shadow.write_taint(element, taint >> shift);
        } else {
            taint = (taint & !(fill_taint(size) << shift)) | (shadow.read_taint(element) << shift);
        }
    }
    if !is_scatter {
        shadow.write_taint(Location::Register(data.full_register()), taint);
    }
    Ok(None)
}
