//! Erasure of what a computation on secrets leaves behind, and markers for taint tracking.
//!
//! A marker is one no-op instruction in the machine code. `docs/arithmetic.md` describes the check
//! that reads it.

#![allow(unsafe_code)]

use std::arch::asm;

/// Exceeds the depth at which a secret is spilled in a release build, as the taint check verifies.
const ERASED_STACK_BYTES: usize = 48 * 1024;

/// The displacement of a marker's `nop dword ptr [rax + displacement]`. `rax` holds the address of
/// the marked value, and `rcx` its size.
#[derive(Clone, Copy, Debug)]
#[repr(u32)]
pub enum TaintMarker {
    /// See [`mark_secret`].
    Secret = 0x5EC2_E701,
    /// See [`declassify_value`].
    Public = 0x5EC2_E702,
    /// No secret is left in a scratch register or below the stack pointer.
    Erased = 0x5EC2_E703,
}

#[inline(always)]
fn emit_marker<const MARKER: u32, T: ?Sized>(value: &mut T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the instruction has no effect. The compiler must assume that it rewrites `value`.
    unsafe {
        asm!(
            "nop dword ptr [rax + {}]",
            const MARKER,
            in("rcx") size_of_val(value),
            in("rax") std::ptr::from_mut(value).cast::<u8>(),
            options(nostack, preserves_flags),
        );
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(value);
}

/// States that no branch, address or variable-time instruction may depend on the bytes of `value`.
#[inline(always)]
pub fn mark_secret<T: ?Sized>(value: &mut T) {
    emit_marker::<{ TaintMarker::Secret as u32 }, _>(value);
}

/// Returns `value`, and states that it is public although it was computed from secrets.
#[inline(always)]
pub fn declassify_value<T: Copy>(mut value: T) -> T {
    emit_marker::<{ TaintMarker::Public as u32 }, _>(&mut value);
    value
}

/// Runs `operation`, and then zeroizes the stack that it used, the vector and mask registers, and
/// the general-purpose scratch registers.
#[inline(always)]
pub fn run_and_erase<Output>(operation: impl FnOnce() -> Output) -> Output {
    /// Not inlined, so that its frame lies in the part of the stack that is erased.
    #[inline(never)]
    fn run_operation<Output>(operation: impl FnOnce() -> Output) -> Output {
        operation()
    }
    configure_multiplier();
    let output = run_operation(operation);
    erase_registers();
    zeroize::zeroize_stack::<ERASED_STACK_BYTES>();
    emit_marker::<{ TaintMarker::Erased as u32 }, _>(&mut ());
    output
}

/// Sets all sticky exception flags. Otherwise some Intel processors delay a vector multiplication
/// for certain operands; see Intel's "MXCSR Configuration Dependent Timing".
#[inline(always)]
fn configure_multiplier() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the control bits are the defaults, which Rust requires, and the flags are clobbered.
    unsafe {
        asm!("ldmxcsr [{}]", "lfence", in(reg) &0x1FBF_u32, options(nostack));
    }
}

/// Executes `$instruction` with each of `$registers` in place of `\r`.
macro_rules! zeroize_registers {
    ($instruction:literal, $registers:literal) => {
        // SAFETY: the processor has the instruction, which writes only clobbered registers.
        unsafe {
            asm!(
                concat!(".irp r,", $registers),
                $instruction,
                ".endr",
                clobber_abi("C"),
                options(nostack)
            )
        }
    };
}

#[cfg(target_arch = "x86_64")]
#[inline(never)]
fn erase_registers() {
    zeroize_registers!(r"xor \r, \r", "rax,rcx,rdx,rsi,rdi,r8,r9,r10,r11");
    zeroize_registers!(r"pxor xmm\r, xmm\r", "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15");
    if is_x86_feature_detected!("avx") {
        zeroize_registers!("vzeroupper", "0");
    }
    if is_x86_feature_detected!("avx512f") {
        zeroize_registers!(
            r"vpxord zmm\r, zmm\r, zmm\r",
            "16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31"
        );
        zeroize_registers!(r"kxorw k\r, k\r, k\r", "0,1,2,3,4,5,6,7");
    }
}

#[cfg(target_arch = "aarch64")]
#[inline(never)]
fn erase_registers() {
    zeroize_registers!(r"mov x\r, xzr", "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17");
    // A write to `d0` also zeroizes the rest of `v0`.
    zeroize_registers!(r"movi d\r, #0", "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15");
    zeroize_registers!(r"movi d\r, #0", "16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31");
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn erase_registers() {}
