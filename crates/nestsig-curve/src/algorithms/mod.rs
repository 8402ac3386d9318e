//! Batched curve algorithms, generic over a [`Field`] of `N` lanes.
//!
//! A function that computes on field elements is either `#[inline(always)]` or wraps its body in
//! [`Field::run_with_features`]. Otherwise it would be compiled without the back end's
//! processor features, and each vector instruction would become a call.

mod digits;
pub(crate) mod field;
mod fixed_base;
pub(crate) mod group;
pub(crate) mod inverse;
mod joint_digits;
mod linear_combination;
pub(crate) mod normalize;
pub(crate) mod parse;
mod sum;
mod variable_base;

use self::field::Field;
use crate::backend::Operations;

pub(crate) fn instantiate_operations<F: Field<N>, const N: usize>() -> Operations {
    macro_rules! instantiate {
        ($module:ident::$function:ident) => {
            |input| {
                F::run_with_features(
                    #[inline(always)]
                    || $module::$function::<F, N>(input),
                )
            }
        };
    }
    Operations {
        parse_raw_points: instantiate!(parse::parse_raw_points),
        sum_point_lists: instantiate!(sum::sum_point_lists),
        add_generator_multiples: instantiate!(fixed_base::add_generator_multiples),
        add_point_multiples: instantiate!(variable_base::add_point_multiples),
        compute_linear_combination: instantiate!(linear_combination::compute_linear_combination),
    }
}
