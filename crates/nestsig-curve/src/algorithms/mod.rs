//! Batched curve algorithms, generic over a [`Field`] of `N` lanes.
//!
//! A function that computes on field elements is either `#[inline(always)]` or wraps its body in
//! [`Field::run_with_features`]. Otherwise it would be compiled without the back end's
//! processor features, and each vector instruction would become a call.

mod affine;
mod digits;
pub mod field;
mod fixed_base;
mod group;
mod inverse;
mod joint_digits;
mod linear_combination;
mod list_layout;
mod list_sums;
mod normalize;
pub(crate) mod parse;
mod secret;
mod sum;
mod variable_base;

use self::field::Field;
use crate::scratch::run_with_scratch;
use crate::sha256::{CompressFunction, compress_serially};
use crate::{Point, PointError, PointTable, Scalar, SecretScalar};

type ParseFunction<const SIZE: usize> = fn(&[&[u8; SIZE]]) -> Vec<Result<Point, PointError>>;
type BatchFunction<Item> = fn(&[Item]) -> Vec<Point>;

/// One back end's implementation of the crate's batch functions of the same names.
#[allow(missing_docs)]
pub struct Operations {
    pub parse_raw_points: ParseFunction<64>,
    pub parse_compressed_points: ParseFunction<33>,
    pub sum_point_lists: fn(&[&[Point]]) -> Vec<Point>,
    pub add_generator_multiples: BatchFunction<(Point, Scalar)>,
    pub add_point_multiples: BatchFunction<(Point, Scalar, Point)>,
    pub multiply_tables: fn(&[(Scalar, &PointTable)]) -> Vec<Point>,
    pub compute_linear_combination: fn(&[(Scalar, Point)]) -> Point,
    pub multiply_generator_secret: BatchFunction<SecretScalar>,
    pub compress_messages: CompressFunction,
}

impl Operations {
    /// Instantiates the algorithms for the field `F`.
    pub fn new<F: Field<N>, const N: usize>() -> Self {
        macro_rules! instantiate {
            ($module:ident::$function:ident) => {
                |input| {
                    run_with_scratch(|scratch| {
                        F::run_with_features(
                            #[inline(always)]
                            || $module::$function::<F, N>(input, scratch),
                        )
                    })
                }
            };
        }
        Self {
            parse_raw_points: instantiate!(parse::parse_raw_points),
            parse_compressed_points: instantiate!(parse::parse_compressed_points),
            sum_point_lists: instantiate!(sum::sum_point_lists),
            add_generator_multiples: instantiate!(fixed_base::add_generator_multiples),
            add_point_multiples: instantiate!(variable_base::add_point_multiples),
            multiply_tables: instantiate!(fixed_base::multiply_tables),
            compute_linear_combination: instantiate!(
                linear_combination::compute_linear_combination
            ),
            multiply_generator_secret: instantiate!(secret::multiply_generator_secret),
            compress_messages: compress_serially,
        }
    }
}
