//! Sums of many point lists, one list per lane, in variable time.
//!
//! A round adds the adjacent vectors of every bundle in affine coordinates with one shared
//! inversion, which takes 6 multiplications per addition instead of 11. A bundle's first round
//! loads its points twice instead of storing them, because a cache miss costs more than that.

use super::affine::Affine;
use super::field::{Field, Loose};
use super::group::Jacobian;
use super::inverse::invert_public;
use super::list_layout::{Layout, List, PointLists};
use super::normalize::{invert_lanes, normalize_points};
use crate::Point;

/// The fewest vector additions that save more multiplications than an inversion costs.
const MIN_ROUND_ADDITIONS: usize = 12;
/// A round takes no further bundle beyond this working set.
const ROUND_BYTES: usize = 192 * 1024;

#[inline(always)]
pub(super) fn compute_sums<'a, F: Field<N>, const N: usize>(
    lists: &impl PointLists<'a>,
) -> Vec<Point> {
    let mut sums = vec![Point::INFINITY; lists.count_lists()];
    run_rounds::<F, N>(&Layout::new(lists), &mut sums);
    sums
}

/// Up to `N` lists, and the consecutive vectors that remain to be added for them.
#[derive(Clone, Copy)]
struct Bundle<'a> {
    lists: &'a [List],
    /// Whether the vectors are partial sums. Otherwise they are still in the layout.
    is_stored: bool,
    first_index: usize,
    vector_count: usize,
}

impl Bundle<'_> {
    #[inline(always)]
    fn store_sums<const N: usize>(&self, points: &[Point; N], sums: &mut [Point]) {
        for (lane, point) in points.iter().enumerate() {
            if let Some(list) = self.lists.get(lane) {
                sums[list.index as usize] = *point;
            }
        }
    }
}

struct Rounds<'a, F: Field<N>, const N: usize> {
    layout: &'a Layout<'a, N>,
    /// The partial sums, in the order of their bundles.
    vectors: Vec<Affine<F, N>>,
    /// The numerator of each slope times all later denominators, last addition first.
    numerators: Vec<F>,
}

#[inline(always)]
fn run_rounds<F: Field<N>, const N: usize>(layout: &Layout<N>, sums: &mut [Point]) {
    F::run_with_features(
        #[inline(always)]
        || {
            let Some(longest) = layout.lists.first() else { return };
            let round_size = ROUND_BYTES / (size_of::<Affine<F, N>>() + size_of::<F>());
            let capacity = (layout.count_vectors() / 2).min(round_size + longest.length as usize);
            let (mut pending, mut first_index) = (layout.lists.chunks(N), 0);
            let mut bundles: Vec<Bundle> = Vec::with_capacity(pending.len());
            let mut rounds = Rounds::<F, N> {
                layout,
                vectors: Vec::with_capacity(capacity + pending.len().min(capacity) + 1),
                numerators: Vec::with_capacity(capacity),
            };
            loop {
                let mut addition_count: usize =
                    bundles.iter().map(|bundle| bundle.vector_count / 2).sum();
                while addition_count < round_size
                    && let Some(lists) = pending.next()
                {
                    let vector_count = lists[0].length as usize;
                    bundles.push(Bundle { lists, is_stored: false, first_index, vector_count });
                    first_index += vector_count;
                    addition_count += vector_count / 2;
                }
                if bundles.is_empty() {
                    return;
                }
                // Jacobian sums need an inversion too, so a last round is always cheaper.
                let is_last = bundles.iter().all(|bundle| bundle.vector_count <= 2);
                if addition_count < MIN_ROUND_ADDITIONS && !is_last {
                    return rounds.finish_bundles(&bundles, sums);
                }
                // Equal x coordinates are rare, and one test of the product detects them all.
                let mut handles_equal_x = false;
                let product = loop {
                    let product = rounds.collect_numerators(&bundles, handles_equal_x);
                    if handles_equal_x || product.find_zeros() == 0 {
                        break product;
                    }
                    handles_equal_x = true;
                };
                let inverse = invert_lanes(product, invert_public);
                rounds.halve_bundles(&mut bundles, inverse, handles_equal_x, sums);
            }
        },
    )
}

impl<F: Field<N>, const N: usize> Rounds<'_, F, N> {
    #[inline(always)]
    fn load_vector(&self, bundle: &Bundle, offset: usize) -> Affine<F, N> {
        let index = bundle.first_index + offset;
        if bundle.is_stored { self.vectors[index] } else { self.layout.load_vector(index) }
    }

    /// Fills `numerators`, and returns the product of all denominators.
    #[inline(always)]
    fn collect_numerators(&mut self, bundles: &[Bundle], handles_equal_x: bool) -> F {
        self.numerators.clear();
        let mut product = F::ONE;
        for bundle in bundles.iter().rev() {
            for pair in (0..bundle.vector_count / 2).rev() {
                let (left, right) =
                    (self.load_vector(bundle, 2 * pair), self.load_vector(bundle, 2 * pair + 1));
                let slope = left.compute_slope(&right, handles_equal_x);
                let next_product = (slope.denominator * product).carry();
                self.numerators.push((slope.numerator * product).carry());
                product = next_product;
            }
        }
        product
    }

    /// Replaces each pair of vectors with its sum, and moves the complete bundles to `sums`.
    #[inline(always)]
    fn halve_bundles(
        &mut self,
        bundles: &mut Vec<Bundle>,
        mut inverse: F,
        handles_equal_x: bool,
        sums: &mut [Point],
    ) {
        let mut write_index = 0;
        for bundle in bundles.iter_mut() {
            let (first_index, vector_count) = (write_index, bundle.vector_count.div_ceil(2));
            for pair in 0..vector_count {
                let mut sum = self.load_vector(bundle, 2 * pair);
                if let Some(numerator) = self.numerators.pop_if(|_| pair < bundle.vector_count / 2)
                {
                    let quotient = (numerator * inverse).carry();
                    let right = self.load_vector(bundle, 2 * pair + 1);
                    let slope = sum.compute_slope(&right, handles_equal_x);
                    inverse = (slope.denominator * inverse).carry();
                    sum = sum.add_along(&right, quotient, slope.regular);
                }
                if vector_count == 1 {
                    bundle.store_sums(&sum.store_points(), sums);
                    break;
                }
                match self.vectors.get_mut(write_index) {
                    Some(vector) => *vector = sum,
                    None => self.vectors.push(sum),
                }
                write_index += 1;
            }
            *bundle = Bundle { is_stored: true, first_index, vector_count, ..*bundle };
        }
        bundles.retain(|bundle| bundle.vector_count > 1);
    }

    /// Adds all remaining vectors in Jacobian coordinates.
    #[inline(always)]
    fn finish_bundles(&self, bundles: &[Bundle], sums: &mut [Point]) {
        let mut totals = vec![Jacobian::<F, N>::INFINITY; bundles.len()];
        for (total, bundle) in totals.iter_mut().zip(bundles) {
            for offset in 0..bundle.vector_count {
                total.add_affine(&self.load_vector(bundle, offset));
            }
        }
        let points = normalize_points(&mut totals, N * bundles.len(), invert_public);
        for (bundle, points) in bundles.iter().zip(points.as_chunks::<N>().0) {
            bundle.store_sums(points, sums);
        }
    }
}
