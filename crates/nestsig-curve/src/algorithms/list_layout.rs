//! The assignment of point lists to lanes. Lists of similar length share the vectors of a bundle.

use super::affine::Affine;
use super::field::{Field, collect_mask};
use crate::Point;
use crate::scratch::Scratch;

const FINITE: u8 = 1;
const NEGATIVE: u8 = 2;

/// Lists of signed, finite points, which can be enumerated more than once.
pub(super) trait PointLists<'a> {
    fn count_lists(&self) -> usize;

    /// Calls `visit(list_index, point, is_negative)` for every point, in any order. The index
    /// [`count_lists`](Self::count_lists) discards the point, which saves the caller a branch.
    fn visit_points(&self, visit: impl FnMut(usize, &'a Point, bool));
}

#[derive(Clone, Copy, Default)]
pub(super) struct List {
    pub(super) index: u32,
    pub(super) length: u32,
}

/// The points of all lists, by bundle, then by index within the list, then by lane.
pub(super) struct Layout<'a, const N: usize> {
    /// The lists that are not empty, by descending length. Each `N` of them form a bundle.
    pub(super) lists: &'a [List],
    points: &'a [&'a Point],
    /// `FINITE` and `NEGATIVE` for each of `points`.
    flags: &'a [u8],
}

impl<'a, const N: usize> Layout<'a, N> {
    // Not inlined, because vector features would turn the loops into slow gathers.
    #[inline(never)]
    pub(super) fn new<'b: 'a>(source: &impl PointLists<'b>, scratch: &'a Scratch) -> Self {
        let list_count = source.count_lists();
        let lengths = scratch.alloc_slice_fill_copy(list_count + 1, 0);
        source.visit_points(|list_index, _, _| lengths[list_index] += 1);
        let lists = sort_lists(&lengths[..list_count], scratch);
        let (cursors, mut point_count) = (lengths, 0);
        for bundle in lists.chunks(N) {
            for (lane, list) in bundle.iter().enumerate() {
                cursors[list.index as usize] = point_count + lane;
            }
            point_count += N * bundle[0].length as usize;
        }
        // One further slot takes the discarded points.
        cursors[list_count] = point_count;
        let points = scratch.alloc_slice_fill_copy(point_count + 1, &Point::INFINITY);
        let flags = scratch.alloc_slice_fill_copy(point_count + 1, 0);
        source.visit_points(|list_index, point, is_negative| {
            let index = cursors[list_index].min(point_count);
            cursors[list_index] += N;
            points[index] = point;
            flags[index] = FINITE | (NEGATIVE * u8::from(is_negative));
        });
        Self { lists, points, flags }
    }

    pub(super) fn count_vectors(&self) -> usize {
        (self.points.len() - 1) / N
    }

    #[inline(always)]
    pub(super) fn load_vector<F: Field<N>>(&self, index: usize) -> Affine<F, N> {
        let (x, y) = F::load_coordinates(&self.points.as_chunks().0[index]);
        let mut flags = [0; 8];
        flags[..N].copy_from_slice(&self.flags.as_chunks::<N>().0[index]);
        let flags = u64::from_le_bytes(flags);
        let (negative, finite) = (collect_mask(flags / u64::from(NEGATIVE)), collect_mask(flags));
        Affine { x, y, negative, finite }
    }
}

/// A counting sort.
fn sort_lists<'a>(lengths: &[usize], scratch: &'a Scratch) -> &'a [List] {
    let ends = scratch.alloc_slice_fill_copy(lengths.iter().max().unwrap_or(&0) + 1, 0);
    for &length in lengths {
        ends[length] += 1;
    }
    for length in (1..ends.len()).rev() {
        ends[length - 1] += ends[length];
    }
    let lists = scratch.alloc_slice_fill_copy(lengths.len(), List::default());
    for (index, &length) in lengths.iter().enumerate().rev() {
        ends[length] -= 1;
        lists[ends[length]] = List { index: index as u32, length: length as u32 };
    }
    &lists[..ends[0]]
}
