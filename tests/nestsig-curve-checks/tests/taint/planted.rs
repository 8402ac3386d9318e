//! Small programs with known leaks, which the tracker must report exactly.

use std::arch::asm;
use std::hint::black_box;

use nestsig_curve::*;

use super::semantics::Leak::{self, *};

pub(crate) struct Program {
    pub(crate) name: &'static str,
    /// The back end whose instructions the program needs.
    pub(crate) backend: Backend,
    pub(crate) expected_leaks: &'static [Leak],
    pub(crate) run: fn(&[u8; 32]),
}

/// A program in which `rsi` points to the secret, and `rdi` to 4 KiB of public memory.
macro_rules! assemble_program {
    ($name:ident, $backend:ident, $leaks:expr, $code:literal) => {
        Program {
            name: stringify!($name),
            backend: Backend::$backend,
            expected_leaks: &$leaks,
            run: |secret| {
                let mut table = [0_u8; 4096];
                // SAFETY: the code accesses only `secret`, `table` and clobbered registers.
                unsafe { asm!($code, in("rsi") secret, in("rdi") &mut table, clobber_abi("C")) }
            },
        }
    };
}

#[rustfmt::skip]
pub(crate) const PROGRAMS: &[Program] = &[
    assemble_program!(conditional_move, Portable, [], "cmp byte ptr [rsi], 9; cmovb eax, ecx; mov [rdi], eax"),
    assemble_program!(overwritten_secret, Portable, [], "mov rax, [rsi]; xor eax, eax; mov al, [rdi + rax]"),
    assemble_program!(zero_mask, Portable, [], "mov al, [rdi]; mov cl, [rsi]; test al, cl; jz 2f; nop; 2:"),
    assemble_program!(nonzero_mask, Portable, [Branch], "mov al, 1; mov cl, [rsi]; test al, cl; jz 2f; nop; 2:"),
    assemble_program!(secret_zero_mask, Portable, [Branch], "mov al, 1; cmp qword ptr [rsi], 1; sete cl; and al, cl; jz 2f; nop; 2:"),
    assemble_program!(branch, Portable, [Branch], "test byte ptr [rsi], 1; jz 2f; nop; 2:"),
    assemble_program!(branch_never_taken, Portable, [Branch], "cmp qword ptr [rsi], 1; je 2f; nop; 2:"),
    assemble_program!(branch_on_old_carry, Portable, [Branch], "cmp byte ptr [rsi], 9; inc rdi; jc 2f; nop; 2:"),
    assemble_program!(branch_after_zero_shift, Portable, [Branch], "mov cl, 0; cmp byte ptr [rsi], 9; shl rdi, cl; jc 2f; nop; 2:"),
    assemble_program!(indirect_jump, Portable, [Branch], "lea rcx, [rip + 2f]; mov eax, [rsi]; and eax, 1; add rax, rcx; jmp rax; 2: nop"),
    assemble_program!(table_load, Portable, [Address], "movzx eax, byte ptr [rsi + 31]; mov al, [rdi + rax]"),
    assemble_program!(table_store, Portable, [Address], "movzx eax, byte ptr [rsi]; mov byte ptr [rdi + rax], 1"),
    assemble_program!(prefetch, Portable, [Address], "movzx eax, byte ptr [rsi]; prefetcht0 [rdi + rax]"),
    assemble_program!(selected_pointer, Portable, [Address], "cmp byte ptr [rsi], 9; cmovb rdi, rsi; mov al, [rdi]"),
    assemble_program!(partial_register, Portable, [Address], "mov eax, [rsi]; mov al, 0; movzx eax, ah; mov al, [rdi + rax]"),
    assemble_program!(copy_through_stack, Portable, [Address], "push qword ptr [rsi]; pop rax; movzx eax, al; mov al, [rdi + rax]"),
    assemble_program!(string_copy, Portable, [Address], "mov ecx, 32; rep movsb; movzx eax, byte ptr [rdi - 1]; mov al, [rdi + rax]"),
    assemble_program!(string_length, Portable, [Address], "movzx ecx, byte ptr [rsi]; rep stosb"),
    assemble_program!(division, Portable, [VariableTimeInstruction], "mov rax, [rsi]; xor edx, edx; div rdi"),
    assemble_program!(floating_point, Portable, [VariableTimeInstruction], "mulsd xmm0, [rsi]"),
    assemble_program!(default_mxcsr, Avx2, [VariableTimeInstruction], "vpmuludq ymm0, ymm1, [rsi]"),
    assemble_program!(bit_deposit, Avx2, [VariableTimeInstruction], "pdep rax, rdi, [rsi]"),
    assemble_program!(vector_branch, Avx2, [Branch], "vpaddq ymm0, ymm1, [rsi]; vzeroupper; vptest xmm0, xmm0; jz 2f; nop; 2:"),
    assemble_program!(mask_branch, Ifma, [Branch], "vmovdqu64 ymm17, [rsi]; vpermt2q zmm17, zmm1, zmm2; vptestmq k1, zmm17, zmm17; kortestb k1, k1; jz 2f; nop; 2:"),
    assemble_program!(masked_load, Ifma, [Address], "kmovb k1, [rsi]; vmovdqu64 zmm0 {{k1}}, [rdi]"),
    assemble_program!(unused_mask_bits, Ifma, [], "mov eax, [rsi]; mov al, 1; kmovw k1, eax; vmovdqu64 zmm0 {{k1}}, [rdi]"),
    assemble_program!(narrow_vector_mask, Ifma, [], "mov eax, [rsi]; mov al, 1; kmovw k1, eax; vmovdqu32 ymm0 {{k1}}, [rdi]"),
    assemble_program!(upper_mask_bits, Ifma, [Address], "mov eax, [rsi]; mov al, 1; kmovw k1, eax; vmovdqu32 zmm0 {{k1}}, [rdi]"),
    assemble_program!(merged_lanes, Ifma, [Address], "vmovdqu ymm0, [rsi]; kmovb k1, [rdi]; vpaddq zmm0 {{k1}}, zmm1, zmm1; vpextrb eax, xmm0, 0; mov al, [rdi + rax]"),
    assemble_program!(gather_index, Avx2, [Address], "vpmovzxbq ymm1, [rsi]; vpcmpeqd ymm2, ymm2, ymm2; vpgatherqq ymm0, [rdi + ymm1], ymm2"),
    assemble_program!(gather_mask, Ifma, [Address], "vpxor xmm1, xmm1, xmm1; kmovb k1, [rsi]; vpgatherqq zmm0 {{k1}}, [rdi + zmm1]"),
    assemble_program!(gathered_public_lane, Avx2, [], "mov al, [rsi]; mov [rdi + 99], al; mov byte ptr [rdi + 3], 99; vpmovzxbd xmm1, [rdi]; vpcmpeqd ymm2, ymm2, ymm2; vpgatherdq ymm0, [rdi + xmm1], ymm2; vmovdqu [rdi], ymm0; movzx eax, byte ptr [rdi + 16]; mov al, [rdi + rax]"),
    assemble_program!(gathered_secret_lane, Avx2, [Address], "mov al, [rsi]; mov [rdi + 99], al; mov byte ptr [rdi + 3], 99; vpmovzxbq ymm1, [rdi]; vpcmpeqd ymm2, ymm2, ymm2; vpgatherqq ymm0, [rdi + ymm1], ymm2; vmovdqu [rdi], ymm0; movzx eax, byte ptr [rdi + 24]; mov al, [rdi + rax]"),
    assemble_program!(scattered_secret, Ifma, [Address], "mov byte ptr [rdi + 7], 99; vpmovzxbq zmm3, [rdi]; vmovdqa64 zmm19, zmm3; vpbroadcastq zmm0, [rsi]; mov eax, 128; kmovb k2, eax; vpscatterqq [rdi + zmm19] {{k2}}, zmm0; movzx eax, byte ptr [rdi + 99]; mov al, [rdi + rax]"),
    assemble_program!(scattered_upper_lane, Ifma, [Address], "mov byte ptr [rdi + 5], 99; vpmovzxbq zmm3, [rdi]; vpbroadcastq zmm0, [rsi]; mov eax, 32; kmovb k2, eax; vpscatterqq [rdi + zmm3] {{k2}}, zmm0; movzx eax, byte ptr [rdi + 99]; mov al, [rdi + rax]"),
    assemble_program!(unerased_register, Portable, [UnerasedRegister], "movups xmm9, [rsi]; nop dword ptr [rax + 0x5EC2E703]"),
    Program {
        name: "deep_stack_frame",
        backend: Backend::Portable,
        expected_leaks: &[UnerasedStack],
        run: |secret| run_and_erase(|| _ = black_box(&[*secret; 8192])),
    },
    Program {
        name: "variable_time_multiplication",
        backend: Backend::Auto,
        expected_leaks: &[Branch, Address, VariableTimeInstruction],
        run: |secret| _ = black_box(add_generator_multiples(&[(Point::INFINITY, reduce_scalar(secret))])),
    },
];
