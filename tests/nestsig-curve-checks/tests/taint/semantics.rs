//! How one instruction propagates taint, and when it leaks.
//!
//! The operands come from iced-x86's instruction tables. Plain moves copy taint byte by byte. Any
//! other instruction taints all its outputs if any input is tainted, except a conjunction with a
//! public zero.

use iced_x86::{
    FlowControl, Instruction, InstructionInfo, InstructionInfoFactory, Mnemonic, OpAccess, OpKind,
    Register,
};

use super::shadow::{Location, Shadow, Taint, fill_taint};

/// The only instructions that may read a secret, as prefixes of the mnemonic without a leading `v`.
/// Division, floating-point arithmetic, bit scans, `pdep`, `pext`, compressions and
/// `vmaskmov` are absent because their time depends on their operands on some processors.
const CONSTANT_TIME_PREFIXES: &str = "adc adox align and bextr blend broadcast bswap bzhi cdq cmov cqo cwde \
    dec extract imul inc insert kand kmov knot kor kshift ktest kunpck kxnor kxor lea mov mulx neg \
    not or pack padd palignr pand pblend pbroadcast pcmpeq pcmpgt pcmpq pcmpuq perm pextr pinsr \
    pmov pop por prol pror pshld pshrd pshuf psll psra psrl psub pternlog ptest \
    punpck push pxor rol ror sar sbb set sha256 shl shr shuf stos test unpck xchg xor zeroupper";
/// On some Intel processors, these are constant time only with [`CONSTANT_TIME_MXCSR`].
const VECTOR_MULTIPLICATION_PREFIXES: &str = "pmadd52 pmuldq pmullq pmuludq";
const CONSTANT_TIME_MXCSR: u32 = 0x1FBF;
/// These are also prefixes of floating-point instructions, and must match in full.
const CONSTANT_TIME_MNEMONICS: [Mnemonic; 4] =
    [Mnemonic::Add, Mnemonic::Cmp, Mnemonic::Mul, Mnemonic::Sub];

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Leak {
    Branch,
    Address,
    VariableTimeInstruction,
    UnerasedRegister,
    UnerasedStack,
}

pub(crate) struct Semantics {
    pub(crate) instruction: Instruction,
    pub(crate) info: InstructionInfo,
    is_constant_time: bool,
    is_vector_multiplication: bool,
    is_plain_move: bool,
}

pub(crate) fn is_written(access: OpAccess) -> bool {
    use OpAccess::*;
    matches!(access, Write | CondWrite | ReadWrite | ReadCondWrite)
}

/// A conditional write may keep the old value, which is thus an input.
fn is_input(access: OpAccess) -> bool {
    !matches!(access, OpAccess::None | OpAccess::Write | OpAccess::NoMemAccess)
}

/// Recognizes the idioms for all ones, and for a mask from the carry flag. iced-x86 knows those for
/// zero, except in a mask register.
fn ignores_operands(instruction: &Instruction) -> bool {
    let has_equal_registers = |index| {
        instruction.op_kind(index) == OpKind::Register
            && instruction.op_register(index) == instruction.op_register(index + 1)
    };
    instruction.op_mask() == Register::None
        && match instruction.mnemonic() {
            Mnemonic::Sbb | Mnemonic::Pcmpeqd => has_equal_registers(0),
            Mnemonic::Kxorw | Mnemonic::Vpcmpeqd => has_equal_registers(1),
            Mnemonic::Vpternlogd => instruction.immediate8() == 0xFF,
            _ => false,
        }
}

impl Semantics {
    pub(crate) fn new(instruction: Instruction) -> Self {
        let name = format!("{:?}", instruction.mnemonic()).to_lowercase();
        let name = name.trim_start_matches('v');
        let has_prefix =
            |prefixes: &str| prefixes.split_whitespace().any(|prefix| name.starts_with(prefix));
        // With a memory operand, the bit index of `bt` is part of the address.
        let is_register_bit_test = name == "bt" && instruction.op0_kind() == OpKind::Register;
        Self {
            instruction,
            info: InstructionInfoFactory::new().info(&instruction).clone(),
            is_constant_time: has_prefix(CONSTANT_TIME_PREFIXES)
                || CONSTANT_TIME_MNEMONICS.contains(&instruction.mnemonic())
                || is_register_bit_test,
            is_vector_multiplication: has_prefix(VECTOR_MULTIPLICATION_PREFIXES),
            is_plain_move: (name == "mov" || has_prefix("kmov movzx movap movup movdqa movdqu"))
                && instruction.op_mask() == Register::None,
        }
    }

    /// Whether `rcx` is the number of iterations.
    pub(crate) fn is_repeated(&self) -> bool {
        self.instruction.is_string_instruction()
            && (self.instruction.has_rep_prefix() || self.instruction.has_repne_prefix())
    }

    /// Returns the public operand of a conjunction of a public and a secret byte. The compiler makes
    /// one from `is_some && condition(payload)`, where the payload of `None` is stale stack memory.
    pub(crate) fn get_public_mask(&self, shadow: &Shadow) -> Option<Register> {
        let operands = [self.instruction.op0_register(), self.instruction.op1_register()];
        let is_low_byte = |register: &Register| {
            register.is_gpr8() && !(Register::AH..=Register::BH).contains(register)
        };
        if !matches!(self.instruction.mnemonic(), Mnemonic::And | Mnemonic::Test)
            || !operands.iter().all(is_low_byte)
        {
            return None;
        }
        match operands.map(|register| shadow.read_taint(Location::Register(register)) != 0) {
            [false, true] => Some(operands[0]),
            [true, false] => Some(operands[1]),
            _ => None,
        }
    }

    /// Updates `shadow`. `memory` has the location of each of `info.used_memory()`. With
    /// `has_zero_mask`, the register of [`Self::get_public_mask`] is zero.
    pub(crate) fn propagate_taint(
        &self,
        shadow: &mut Shadow,
        memory: &[Location],
        mxcsr: u32,
        has_zero_mask: bool,
    ) -> Option<Leak> {
        let instruction = &self.instruction;
        let has_secret_address = self.has_secret_address(shadow);
        let registers = self.info.used_registers().iter();
        let registers = registers.map(|used| (Location::Register(used.register()), used.access()));
        let accesses = self.info.used_memory().iter().map(|used| match used.access() {
            // The location of a string instruction is exactly what it writes.
            OpAccess::CondWrite if self.is_repeated() => OpAccess::Write,
            access => access,
        });
        let operands = registers.chain(memory.iter().copied().zip(accesses));
        let mut inputs = operands.clone().filter(|&(_, access)| is_input(access));
        let reads_secret = shadow.flags & instruction.rflags_read() != 0
            || !ignores_operands(instruction)
                && !has_zero_mask
                && inputs.any(|(location, _)| shadow.read_taint(location) != 0);

        let taint = match instruction.op1_kind() {
            OpKind::Register if self.is_plain_move => {
                shadow.read_taint(Location::Register(instruction.op1_register()))
            }
            OpKind::Memory if self.is_plain_move => shadow.read_taint(memory[0]),
            _ if reads_secret => Taint::MAX,
            _ => 0,
        };
        for (location, _) in operands.filter(|&(_, access)| is_written(access)) {
            if instruction.mnemonic() == Mnemonic::Vzeroupper {
                shadow.write_taint(location, shadow.read_taint(location) & 0xFFFF);
            } else if !self.is_advanced_pointer(location) {
                shadow.write_taint(location, taint);
            }
        }
        self.update_flags(shadow, reads_secret);

        if has_secret_address {
            Some(Leak::Address)
        } else if reads_secret && instruction.flow_control() != FlowControl::Next {
            Some(Leak::Branch)
        } else {
            let is_constant_time = self.is_constant_time
                || self.is_vector_multiplication && mxcsr == CONSTANT_TIME_MXCSR;
            (reads_secret && !is_constant_time).then_some(Leak::VariableTimeInstruction)
        }
    }

    /// A mask and a repeat count also decide which addresses are accessed.
    fn has_secret_address(&self, shadow: &Shadow) -> bool {
        let instruction = &self.instruction;
        let is_secret = |register| shadow.read_taint(Location::Register(register)) != 0;
        let count = if self.is_repeated() { Register::RCX } else { Register::None };
        // A prefetch has an explicit operand but no used memory, and `push` has the opposite.
        let has_explicit_operand = instruction.op_kinds().any(|kind| kind == OpKind::Memory)
            && !matches!(instruction.mnemonic(), Mnemonic::Lea | Mnemonic::Nop);
        let explicit = (instruction.memory_base(), instruction.memory_index());
        let used = self.info.used_memory().iter().map(|used| (used.base(), used.index()));
        // A mask has one bit per element of the widest operand. Its other bits may be stale secrets.
        let sizes = (0..instruction.op_count()).map(|index| instruction.op_register(index).size());
        let vector_size = sizes.fold(instruction.memory_size().size(), usize::max);
        let mask_size = vector_size.div_ceil(8 * instruction.memory_size().element_size().max(1));
        let mask_taint = shadow.read_taint(Location::Register(instruction.op_mask()));
        used.chain(has_explicit_operand.then_some(explicit)).any(|(base, index)| {
            [base, index, count].into_iter().any(is_secret)
                || mask_taint & fill_taint(mask_size) != 0
        })
    }

    /// Whether the instruction changes `location` by an amount that does not depend on its data.
    fn is_advanced_pointer(&self, location: Location) -> bool {
        match location {
            Location::Register(Register::RSP) => self.instruction.is_stack_instruction(),
            Location::Register(Register::RSI | Register::RDI | Register::RCX) => {
                self.instruction.is_string_instruction()
            }
            _ => false,
        }
    }

    fn update_flags(&self, shadow: &mut Shadow, reads_secret: bool) {
        use Mnemonic::*;
        let instruction = &self.instruction;
        // A shift by `cl` keeps the flags if `cl` is zero.
        let is_variable_shift =
            matches!(instruction.mnemonic(), Shl | Shr | Sar | Shld | Shrd | Rol | Ror | Rcl | Rcr)
                && instruction.op_kind(instruction.op_count() - 1) == OpKind::Register;
        if !is_variable_shift {
            shadow.flags &= !instruction.rflags_modified();
        }
        if reads_secret {
            shadow.flags |= instruction.rflags_written() | instruction.rflags_undefined();
        }
    }
}
