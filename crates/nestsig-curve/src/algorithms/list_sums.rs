//! Sums of many point lists, one list per lane, in variable time.
//!
//! A round adds the adjacent vectors of every bundle in affine coordinates with one shared
//! inversion, which takes 6 multiplications per addition instead of 11. The points stay in the back
//! end's representation between rounds.

use super::affine::{Affine, Slope, compute_slopes};
use super::field::Field;
use super::group::Jacobian;
use super::inverse::invert_public;
use super::list_layout::{Layout, List, PointLists};
use super::normalize::normalize_points;
use crate::Point;
use crate::scratch::{Scratch, ScratchVec, fill_vector};

/// The fewest vector additions that save more multiplications than an inversion costs.
const MIN_ROUND_ADDITIONS: usize = 12;
/// A round loads no further bundle beyond this size. Larger rounds save inversions, but lose more
/// to cold caches.
const ROUND_BYTES: usize = 192 * 1024;

#[inline(always)]
pub(super) fn compute_sums<'a, 'b, F: Field<N>, const N: usize>(
    lists: &impl PointLists<'a>,
    scratch: &'b Scratch,
) -> &'b [Point] {
    let sums = scratch.alloc_slice_fill_copy(lists.count_lists(), Point::INFINITY);
    run_rounds::<F, N>(&Layout::new(lists, scratch), sums, scratch);
    sums
}

/// Up to `N` lists, and the number of consecutive vectors that remain to be added for them.
struct Bundle<'a> {
    lists: &'a [List],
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

#[inline(always)]
fn run_rounds<F: Field<N>, const N: usize>(
    layout: &Layout<N>,
    sums: &mut [Point],
    scratch: &Scratch,
) {
    F::run_with_features(
        #[inline(always)]
        || {
            let Some(longest) = layout.lists.first() else { return };
            let mut pending = layout
                .lists
                .chunks(N)
                .map(|lists| Bundle { lists, vector_count: lists[0].length as usize });
            let mut inputs = 0..layout.count_vectors();
            let round_size = ROUND_BYTES / size_of::<Affine<F, N>>();
            let capacity = inputs.len().min(round_size + longest.length as usize);
            let mut bundles = ScratchVec::with_capacity_in(capacity / 2, scratch);
            let mut left_indices = ScratchVec::with_capacity_in(capacity / 2, scratch);
            // Allocated last, so that the next call uses the same memory.
            let mut vectors = ScratchVec::with_capacity_in(capacity, scratch);
            let mut slopes = ScratchVec::with_capacity_in(capacity / 2, scratch);
            loop {
                while vectors.len() < round_size
                    && let Some(bundle) = pending.next()
                {
                    for index in inputs.by_ref().take(bundle.vector_count) {
                        vectors.push(layout.load_vector::<F>(index));
                    }
                    if bundle.vector_count == 1
                        && let Some(sum) = vectors.pop()
                    {
                        bundle.store_sums(&sum.store_points(), sums);
                    } else {
                        bundles.push(bundle);
                    }
                }
                if bundles.is_empty() {
                    return;
                }
                left_indices.clear();
                let mut start = 0;
                for bundle in &bundles {
                    left_indices.extend((0..bundle.vector_count / 2).map(|pair| start + 2 * pair));
                    start += bundle.vector_count;
                }
                // Jacobian sums need an inversion too, so a last round is always cheaper.
                if left_indices.len() < MIN_ROUND_ADDITIONS && vectors.len() > 2 * bundles.len() {
                    return finish_bundles(&bundles, &vectors, sums, scratch);
                }
                compute_slopes(&vectors, &left_indices, &mut slopes);
                halve_bundles(&mut bundles, &mut vectors, &slopes, sums);
            }
        },
    )
}

/// Replaces each pair of vectors with its sum, and moves the bundles that are complete to `sums`.
#[inline(always)]
fn halve_bundles<F: Field<N>, const N: usize>(
    bundles: &mut ScratchVec<Bundle>,
    vectors: &mut ScratchVec<Affine<F, N>>,
    slopes: &[Slope<F>],
    sums: &mut [Point],
) {
    let (mut read_index, mut write_index, mut slopes) = (0, 0, slopes.iter());
    for bundle in bundles.iter_mut() {
        for slope in slopes.by_ref().take(bundle.vector_count / 2) {
            vectors[write_index] = vectors[read_index].add_along(&vectors[read_index + 1], slope);
            (read_index, write_index) = (read_index + 2, write_index + 1);
        }
        if bundle.vector_count % 2 == 1 {
            vectors[write_index] = vectors[read_index];
            (read_index, write_index) = (read_index + 1, write_index + 1);
        }
        bundle.vector_count = bundle.vector_count.div_ceil(2);
        if bundle.vector_count == 1 {
            write_index -= 1;
            bundle.store_sums(&vectors[write_index].store_points(), sums);
        }
    }
    vectors.truncate(write_index);
    bundles.retain(|bundle| bundle.vector_count > 1);
}

/// Adds all remaining vectors in Jacobian coordinates.
#[inline(always)]
fn finish_bundles<F: Field<N>, const N: usize>(
    bundles: &[Bundle],
    vectors: &[Affine<F, N>],
    sums: &mut [Point],
    scratch: &Scratch,
) {
    let mut totals = fill_vector(bundles.len(), Jacobian::<F, N>::INFINITY, scratch);
    let mut vectors = vectors.iter();
    for (total, bundle) in totals.iter_mut().zip(bundles) {
        for vector in vectors.by_ref().take(bundle.vector_count) {
            total.add_affine(vector);
        }
    }
    let points = normalize_points(&mut totals, invert_public, scratch);
    for (bundle, points) in bundles.iter().zip(&points) {
        bundle.store_sums(points, sums);
    }
}
