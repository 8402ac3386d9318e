//! What the lane types of the vector back ends have in common.

/// Calls intrinsics that operate on registers only.
macro_rules! call_intrinsic {
    ($call:expr) => {
        // SAFETY: the only requirement is processor support, which each back end detects before
        // any of its code runs.
        unsafe { $call }
    };
}

/// Executes instructions that read and write only their register operands.
///
/// Every selection by a secret must use this. From an intrinsic, the optimizer may make a masked
/// load or store, whose timing depends on the mask.
macro_rules! execute_assembly {
    (
        $features:literal, $vector:ty, $($operand:ident: $type:ty = $value:expr),*
        => $($template:literal),*; $result:ident $($operands:tt)*
    ) => {{
        #[inline]
        #[target_feature(enable = $features)]
        fn execute($($operand: $type),*) -> $vector {
            let $result;
            // SAFETY: the function's target features provide the instructions.
            unsafe { std::arch::asm!($($template),* $($operands)*, options(nomem, nostack, preserves_flags)) };
            $result
        }
        call_intrinsic!(execute($($value),*))
    }};
}

/// Defines `Lanes`, a `$vector` of `LANE_COUNT` 64-bit integers, and `run_with_features`.
///
/// Rust allows `#[target_feature]` neither on operator traits nor with `#[inline(always)]`. The
/// operators therefore omit it, and are inlined into `run_with_features`.
macro_rules! define_lanes {
    ($vector:ty, $features:literal, $($operator:ident::$method:ident = $intrinsic:ident,)*) => {
        #[inline(always)]
        pub(super) fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output {
            #[inline(never)]
            #[target_feature(enable = $features)]
            fn run_operation<Output>(operation: impl FnOnce() -> Output) -> Output {
                // LLVM aligns a frame for its variables, but not for its spills. Without this, the
                // spills cross cache lines in half of all processes, depending on the stack's address.
                std::hint::black_box(&mut std::mem::MaybeUninit::<$vector>::uninit());
                operation()
            }
            // SAFETY: each back end detects its features before any of its code runs.
            unsafe { run_operation(operation) }
        }

        #[derive(Clone, Copy)]
        #[repr(transparent)]
        pub(super) struct Lanes($vector);

        impl Lanes {
            pub(super) const ZERO: Self = Self::splat(0);

            #[inline(always)]
            pub(super) const fn splat(value: u64) -> Self {
                Self::from_array([value; LANE_COUNT])
            }

            #[inline(always)]
            const fn from_array(values: [u64; LANE_COUNT]) -> Self {
                // SAFETY: both types consist of the same number of plain integers.
                unsafe { std::mem::transmute(values) }
            }

            #[inline(always)]
            fn to_array(self) -> [u64; LANE_COUNT] {
                // SAFETY: both types consist of the same number of plain integers.
                unsafe { std::mem::transmute(self) }
            }

            #[inline(always)]
            pub(super) fn get_first_lane(self) -> u64 {
                self.to_array()[0]
            }
        }

        impl Default for Lanes {
            fn default() -> Self {
                Self::ZERO
            }
        }

        impl zeroize::DefaultIsZeroes for Lanes {}

        $(impl std::ops::$operator for Lanes {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(call_intrinsic!($intrinsic(self.0, other.0)))
            }
        }

        impl std::ops::$operator<u64> for Lanes {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: u64) -> Self {
                self.$method(Self::splat(other))
            }
        })*
    };
}

pub(crate) use {call_intrinsic, define_lanes, execute_assembly};
