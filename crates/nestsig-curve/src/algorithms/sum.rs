//! Sums of point lists, one list per lane, in variable time.
//!
//! Lists of similar length share the vectors of a bundle. A round adds the adjacent vectors of
//! every bundle in affine coordinates with one shared inversion, which takes 6 multiplications per
//! addition instead of 11. The points stay in the back end's representation between rounds.

use super::affine::{Affine, Slope, compute_slopes};
use super::field::{Field, Mask};
use super::group::{Jacobian, Selection};
use super::inverse::invert_public;
use super::normalize::normalize_points;
use crate::Point;

/// The fewest vector additions that save more multiplications than an inversion costs.
pub(super) const MIN_ROUND_ADDITIONS: usize = 24;
/// A round loads no further bundle beyond this size, so that it works within the L2 cache.
const ROUND_BYTES: usize = 384 * 1024;

#[inline(always)]
pub(crate) fn sum_point_lists<F: Field<N>, const N: usize>(lists: &[&[Point]]) -> Vec<Point> {
    let mut linked = PointLists::new(lists.len(), lists.iter().map(|list| list.len()).sum());
    for (list_index, list) in lists.iter().enumerate() {
        for point in list.iter().filter(|point| !point.is_infinity()) {
            linked.push_point(list_index, point, false);
        }
    }
    linked.compute_sums::<F, N>()
}

/// Linked lists of signed, finite points.
pub(super) struct PointLists<'a> {
    /// Node 0 ends every list, and is its own successor.
    nodes: Vec<Node<'a>>,
    lists: Vec<List>,
}

#[derive(Clone, Copy)]
struct Node<'a> {
    point: &'a Point,
    next: u32,
    is_negative: bool,
}

#[derive(Clone, Copy, Default)]
struct List {
    head: u32,
    length: u32,
    index: u32,
}

/// Up to `N` lists, and the number of consecutive vectors that remain to be added for them.
struct Bundle<'a> {
    lists: &'a [List],
    vector_count: usize,
}

impl Bundle<'_> {
    #[inline(always)]
    fn store_sums(&self, points: &[Point], sums: &mut [Point]) {
        for (list, point) in self.lists.iter().zip(points) {
            sums[list.index as usize] = *point;
        }
    }
}

impl<'a> PointLists<'a> {
    /// Returns `list_count` empty lists for at most `point_count` points in all.
    pub(super) fn new(list_count: usize, point_count: usize) -> Self {
        let count = list_count.max(point_count);
        assert!(count < u32::MAX as usize, "batch has {count} points, expected fewer than 2^32");
        let mut nodes = Vec::with_capacity(point_count + 1);
        nodes.push(Node { point: &Point::INFINITY, next: 0, is_negative: false });
        let lists = (0..list_count as u32).map(|index| List { index, ..List::default() });
        Self { nodes, lists: lists.collect() }
    }

    #[inline(always)]
    pub(super) fn push_point(&mut self, list_index: usize, point: &'a Point, is_negative: bool) {
        let list = &mut self.lists[list_index];
        let next = std::mem::replace(&mut list.head, self.nodes.len() as u32);
        list.length += 1;
        self.nodes.push(Node { point, next, is_negative });
    }

    #[inline(always)]
    pub(super) fn compute_sums<F: Field<N>, const N: usize>(&self) -> Vec<Point> {
        let mut sums = vec![Point::INFINITY; self.lists.len()];
        let lists = self.sort_lists();
        let (long_lists, short_lists) =
            lists.split_at(lists.partition_point(|list| list.length > 1));
        for list in short_lists.iter().take_while(|list| list.length == 1) {
            let Node { point, is_negative, .. } = self.nodes[list.head as usize];
            sums[list.index as usize] = if is_negative { -*point } else { *point };
        }
        F::run_with_features(
            #[inline(always)]
            || self.run_rounds::<F, N>(long_lists, &mut sums),
        );
        sums
    }

    /// Returns the lists by descending length, from a counting sort.
    fn sort_lists(&self) -> Vec<List> {
        let max_length = self.lists.iter().map(|list| list.length).max().unwrap_or(0);
        let mut ends = vec![0_usize; max_length as usize + 1];
        for list in &self.lists {
            ends[list.length as usize] += 1;
        }
        for length in (1..ends.len()).rev() {
            ends[length - 1] += ends[length];
        }
        let mut sorted = vec![List::default(); self.lists.len()];
        for list in self.lists.iter().rev() {
            ends[list.length as usize] -= 1;
            sorted[ends[list.length as usize]] = *list;
        }
        sorted
    }

    #[inline(always)]
    fn run_rounds<F: Field<N>, const N: usize>(&self, lists: &[List], sums: &mut [Point]) {
        let mut pending =
            lists.chunks(N).map(|lists| Bundle { lists, vector_count: lists[0].length as usize });
        let Some(longest) = pending.clone().next() else { return };
        let total_count: usize = pending.clone().map(|bundle| bundle.vector_count).sum();
        let round_size = ROUND_BYTES / size_of::<Affine<F, N>>();
        let mut vectors = Vec::with_capacity(total_count.min(round_size + longest.vector_count));
        let mut slopes = Vec::with_capacity(vectors.capacity() / 2);
        let (mut bundles, mut left_indices) = (Vec::new(), Vec::with_capacity(slopes.capacity()));
        loop {
            while vectors.len() < round_size
                && let Some(bundle) = pending.next()
            {
                self.load_bundle::<F, N>(&bundle, &mut vectors);
                bundles.push(bundle);
            }
            left_indices.clear();
            let mut start = 0;
            for bundle in &bundles {
                left_indices.extend((0..bundle.vector_count / 2).map(|pair| start + 2 * pair));
                start += bundle.vector_count;
            }
            if bundles.is_empty() {
                return;
            }
            // Jacobian sums need an inversion too, so a last round is always cheaper.
            if left_indices.len() < MIN_ROUND_ADDITIONS && vectors.len() > 2 * bundles.len() {
                return finish_bundles(&bundles, &vectors, sums);
            }
            compute_slopes(&vectors, &left_indices, &mut slopes);
            halve_bundles(&mut bundles, &mut vectors, &slopes, sums);
        }
    }

    #[inline(always)]
    fn load_bundle<F: Field<N>, const N: usize>(
        &self,
        bundle: &Bundle,
        vectors: &mut Vec<Affine<F, N>>,
    ) {
        let mut cursors = [0; N];
        for (cursor, list) in cursors.iter_mut().zip(bundle.lists) {
            *cursor = list.head;
        }
        for _ in 0..bundle.vector_count {
            let mut selection = Selection::EMPTY;
            for (lane, cursor) in cursors.iter_mut().enumerate() {
                let node = &self.nodes[*cursor as usize];
                selection.points[lane] = node.point;
                selection.negative |= Mask::from(node.is_negative) << lane;
                selection.finite |= Mask::from(*cursor != 0) << lane;
                *cursor = node.next;
            }
            vectors.push(selection.load_affine());
        }
    }
}

/// Replaces each pair of vectors with its sum, and moves the bundles that are complete to `sums`.
#[inline(always)]
fn halve_bundles<F: Field<N>, const N: usize>(
    bundles: &mut Vec<Bundle>,
    vectors: &mut Vec<Affine<F, N>>,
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
) {
    let mut totals = vec![Jacobian::<F, N>::INFINITY; bundles.len()];
    let mut vectors = vectors.iter();
    for (total, bundle) in totals.iter_mut().zip(bundles) {
        for vector in vectors.by_ref().take(bundle.vector_count) {
            total.add_affine(vector);
        }
    }
    let points = normalize_points(&mut totals, N * bundles.len(), invert_public);
    for (bundle, points) in bundles.iter().zip(points.chunks(N)) {
        bundle.store_sums(points, sums);
    }
}
