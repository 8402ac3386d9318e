//! The two encodings of a nonce path, and the check of a path against a participant's digest.
//!
//! Both encodings give the same hash inputs, and bind a reserved nonce alike. `journal/link-bytes.md` explains why
//! the compact one is as secure as the full one.
//!
//! A parent may send either encoding to a child with the capability 2^40, and the size tells them apart. In a compact
//! path:
//!
//! - Each sum below the top node is two compressed points (66 bytes). Refuse a prefix other than 2 or 3, and hash the
//!   bytes as they are.
//! - A level with the digests `d0, d1, ...` has `d0 XOR d1, d0 XOR d2, ...` instead. Recover them from your own digest
//!   in the last level, and from each computed group digest in the level above.

use std::borrow::{Borrow, Cow};
use std::iter::zip;
use std::ops::{Mul, Range};

use nestsig_curve::{Point, PointError, Scalar, parse_compressed_points, parse_raw_points};

use crate::batch::collect_bounded;
use crate::key_path::Level;
use crate::{Contribution, Error, InternalNonce, KeyPath, MAX_DEPTH, Result, SessionInput, hash};

const RAW_SUM_SIZE: usize = 128;
const COMPRESSED_SUM_SIZE: usize = 66;

type Digest = [u8; 32];

/// The layout of the levels of a nonce path. For one key path, their sizes always differ.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum PathEncoding {
    /// Each level has its sum as two 64-byte points, and the digest of each child.
    Full,
    /// A sum below the top node is only hashed, so its points are compressed. Each digest after the
    /// first is XORed with the first, which is omitted: every child knows its own and recovers the rest.
    Compact,
}

impl PathEncoding {
    /// Returns the size in bytes of every nonce path for `key_path`.
    pub fn get_path_size(self, key_path: &KeyPath) -> usize {
        let levels = key_path.levels().iter().enumerate();
        levels.map(|(index, level)| self.get_level_size(index, level.child_count)).sum()
    }

    fn detect_encoding(key_path: &KeyPath, nonce_path: &[u8]) -> Result<Self> {
        let actual = nonce_path.len();
        let mut encodings = [Self::Compact, Self::Full].into_iter();
        encodings.find(|encoding| encoding.get_path_size(key_path) == actual).ok_or_else(|| {
            Error::NoncePathSize { expected: Self::Full.get_path_size(key_path), actual }
        })
    }

    fn get_sum_size(self, level_index: usize) -> usize {
        if self == Self::Compact && level_index > 0 { COMPRESSED_SUM_SIZE } else { RAW_SUM_SIZE }
    }

    pub(crate) fn get_level_size(self, level_index: usize, child_count: usize) -> usize {
        self.get_sum_size(level_index) + 32 * (child_count - usize::from(self == Self::Compact))
    }

    /// Appends the encoding of a level's `digests` to `out`.
    fn append_digests<'a>(self, mut digests: impl Iterator<Item = &'a Digest>, out: &mut Vec<u8>) {
        let mask = if self == Self::Compact { digests.next() } else { None }.unwrap_or(&[0; 32]);
        digests.for_each(|digest| out.extend_from_slice(&xor_digests(digest, mask)));
    }

    /// Appends the level of the node at `level_index` to `out`.
    pub(crate) fn append_level(
        self,
        level_index: usize,
        sum: &InternalNonce,
        children: &[impl Borrow<Contribution>],
        out: &mut Vec<u8>,
    ) {
        out.reserve(self.get_level_size(level_index, children.len()));
        match self.get_sum_size(level_index) {
            RAW_SUM_SIZE => out.extend_from_slice(&sum.to_uncompressed()),
            _ => sum.append_bytes(out),
        }
        self.append_digests(children.iter().map(|child| &child.borrow().digest), out);
    }
}

#[inline]
fn xor_digests(first: &Digest, second: &Digest) -> Digest {
    std::array::from_fn(|index| first[index] ^ second[index])
}

/// One level of a received nonce path.
struct PathLevel<'a> {
    index: usize,
    enrolled: &'a Level,
    encoding: PathEncoding,
    sum: &'a [u8],
    digests: &'a [Digest],
}

/// Splits `nonce_path`, which has the size of `encoding`. The top node is first.
fn iter_levels<'a>(
    key_path: &'a KeyPath,
    nonce_path: &'a [u8],
    encoding: PathEncoding,
) -> impl Iterator<Item = PathLevel<'a>> + use<'a> {
    let mut remaining = nonce_path;
    key_path.levels().iter().enumerate().map(move |(index, enrolled)| {
        let bytes;
        (bytes, remaining) =
            remaining.split_at(encoding.get_level_size(index, enrolled.child_count));
        let (sum, digests) = bytes.split_at(encoding.get_sum_size(index));
        PathLevel { index, enrolled, encoding, sum, digests: digests.as_chunks().0 }
    })
}

impl<'a> PathLevel<'a> {
    /// Returns the points of the sum, or none if they are compressed.
    fn get_raw_points(&self) -> &'a [[u8; 64]] {
        if self.sum.len() == RAW_SUM_SIZE { self.sum.as_chunks().0 } else { &[] }
    }

    /// Checks the sum of a level below the top node. `points` are its parsed raw points.
    fn check_group_sum(&self, points: &[Result<Point, PointError>]) -> Result<()> {
        let is_valid = match self.encoding {
            PathEncoding::Full => {
                points.iter().all(|point| point.is_ok_and(|point| !point.is_infinity()))
            }
            PathEncoding::Compact => {
                self.sum.as_chunks::<33>().0.iter().all(|[prefix, ..]| matches!(prefix, 2 | 3))
            }
        };
        is_valid.then_some(()).ok_or(Error::InvalidPathNonce { level: self.index })
    }

    /// Appends the compressed sum of a level below the top node.
    #[inline]
    fn append_group_sum(&self, out: &mut Vec<u8>) {
        if self.encoding == PathEncoding::Compact {
            out.extend_from_slice(self.sum);
        }
        for point in self.get_raw_points() {
            out.push(2 | point[63] & 1);
            out.extend_from_slice(&point[..32]);
        }
    }

    /// Checks that `child_digest` is at the enrolled index. A compact level has it there by construction.
    fn check_child_digest(&self, child_digest: &Digest) -> Result<()> {
        let index = self.enrolled.child_index;
        let is_listed =
            self.encoding == PathEncoding::Compact || self.digests[index] == *child_digest;
        is_listed.then_some(()).ok_or(Error::DigestMismatch { level: self.index, index })
    }

    /// Appends the digests of all children, given that of the child on the path.
    #[inline]
    fn append_child_digests(&self, child_digest: &Digest, out: &mut Vec<u8>) {
        if self.encoding == PathEncoding::Full {
            return out.extend_from_slice(self.digests.as_flattened());
        }
        let difference = self.enrolled.child_index.checked_sub(1).map(|index| &self.digests[index]);
        let first = xor_digests(child_digest, difference.unwrap_or(&[0; 32]));
        out.extend_from_slice(&first);
        self.digests.iter().for_each(|digest| out.extend_from_slice(&xor_digests(digest, &first)));
    }

    /// Appends the hash input of the digest of a level below the top node.
    #[inline]
    fn append_digest_input(&self, child_digest: &Digest, out: &mut Vec<u8>) {
        self.append_group_sum(out);
        self.append_child_digests(child_digest, out);
    }
}

/// Returns `nonce_path` in the compact encoding, without checking it. One of neither encoding's size stays as it is.
pub fn compact_nonce_path<'a>(key_path: &KeyPath, nonce_path: &'a [u8]) -> Cow<'a, [u8]> {
    if nonce_path.len() != PathEncoding::Full.get_path_size(key_path) {
        return nonce_path.into();
    }
    let mut compact_path = Vec::with_capacity(nonce_path.len());
    append_compact_path(key_path, nonce_path, &mut compact_path);
    compact_path.into()
}

fn append_compact_path(key_path: &KeyPath, full_path: &[u8], out: &mut Vec<u8>) {
    for level in iter_levels(key_path, full_path, PathEncoding::Full) {
        match level.index {
            0 => out.extend_from_slice(level.sum),
            _ => level.append_group_sum(out),
        }
        PathEncoding::Compact.append_digests(level.digests.iter(), out);
    }
}

/// Everything that a session's values take from a nonce path that passed [`check_nonce_paths`].
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct CheckedPath {
    /// The top node's summed nonce.
    pub(crate) sum: InternalNonce,
    /// The path commitment `t`.
    pub(crate) commitment: Scalar,
    /// The product of the binding values below the top node.
    pub(crate) binding: Scalar,
}

/// The state of one path, which is hashed from its last level to the top node.
struct PathWalk {
    /// The indexes of its levels among those of the batch.
    level_indexes: Range<usize>,
    top_sum: InternalNonce,
    /// The digest of the child on the path, at the lowest level that is not yet hashed.
    child_digest: Digest,
}

impl PathWalk {
    /// Returns the index of the level that is `height` above the last, unless it is the top node's.
    fn get_group_index(&self, height: usize) -> Option<usize> {
        self.level_indexes.clone().skip(1).nth_back(height)
    }
}

/// Checks the selector, and that the nonce path is well formed and commits to `input.digest`.
///
/// It does no curve multiplication. [`derive_sessions`](crate::derive_sessions) accepts the same inputs,
/// except with negligible probability, so honest children accept what a group forwards after this check.
pub fn check_nonce_path(input: &SessionInput<'_>) -> Result<()> {
    check_nonce_paths(&[*input]).remove(0).map(drop)
}

/// Runs [`check_nonce_path`] on each input, hashing several at once.
pub fn check_nonce_paths(inputs: &[SessionInput<'_>]) -> Vec<Result<CheckedPath>> {
    let mut levels = Vec::with_capacity(inputs.iter().map(|input| input.key_path.depth()).sum());
    let mut walks = parse_paths(inputs, &mut levels);
    for height in 0.. {
        let steps = walks.iter_mut().filter_map(|result| {
            let walk = result.as_ref().ok()?;
            Some((walk.get_group_index(height)?, walk.child_digest, result))
        });
        let steps = collect_bounded(inputs.len(), steps);
        if steps.is_empty() {
            break;
        }
        let digests = hash::GROUP_DIGEST.hash_items(&steps, |(index, child_digest, _), input| {
            levels[*index].append_digest_input(child_digest, input);
        });
        for ((index, _, result), digest) in zip(steps, digests) {
            match (levels[index - 1].check_child_digest(&digest), result) {
                (Ok(()), Ok(walk)) => walk.child_digest = digest,
                (Err(error), result) => *result = Err(error),
                (Ok(()), Err(_)) => {}
            }
        }
    }
    let valid_walks = collect_bounded(walks.len(), walks.iter().flatten());
    let groups = valid_walks.iter().flat_map(|walk| &levels[walk.level_indexes.clone()][1..]);
    let groups = collect_bounded(levels.len(), groups);
    let bindings = hash::GROUP_BINDING.hash_to_scalars(&groups, |level, input| {
        level.append_group_sum(input);
        input.extend_from_slice(&level.enrolled.key.to_x_only_bytes());
    });
    let commitments = hash::PATH_COMMITMENT.hash_to_scalars(&valid_walks, |walk, input| {
        walk.top_sum.append_bytes(input);
        levels[walk.level_indexes.start].append_child_digests(&walk.child_digest, input);
    });
    let (mut bindings, mut commitments) = (bindings.into_iter(), commitments.into_iter());
    let mut finish_walk = |walk: PathWalk| CheckedPath {
        sum: walk.top_sum,
        commitment: commitments.next().expect("each valid path has a commitment"),
        binding: (bindings.by_ref().take(walk.level_indexes.len() - 1))
            .reduce(Mul::mul)
            .unwrap_or(Scalar::ONE),
    };
    walks.into_iter().map(|walk| walk.map(&mut finish_walk)).collect()
}

/// Appends the levels of each input to `levels`, and makes the checks that need no hash.
fn parse_paths<'a>(
    inputs: &[SessionInput<'a>],
    levels: &mut Vec<PathLevel<'a>>,
) -> Vec<Result<PathWalk>> {
    let ranges = Vec::from_iter(inputs.iter().map(|input| {
        input.selector.validate()?;
        let start = levels.len();
        levels.extend(iter_levels(
            input.key_path,
            input.nonce_path,
            PathEncoding::detect_encoding(input.key_path, input.nonce_path)?,
        ));
        Ok(start..levels.len())
    }));
    let raw_points = levels.iter().flat_map(PathLevel::get_raw_points);
    let all_points = parse_raw_points(&collect_bounded(2 * levels.len(), raw_points));
    let mut remaining_points = all_points.as_chunks::<2>().0;
    let parse_path = |(input, level_indexes): (&SessionInput<'_>, Result<Range<usize>>)| {
        let level_indexes = level_indexes?;
        let path = &levels[level_indexes.clone()];
        let sums;
        (sums, remaining_points) = remaining_points
            .split_at(if path[0].encoding == PathEncoding::Full { path.len() } else { 1 });
        path[path.len() - 1].check_child_digest(input.digest)?;
        for level in path[1..].iter().rev() {
            level.check_group_sum(sums.get(level.index).map_or(&[], |points| points))?;
        }
        match sums[0] {
            // With a counterparty the top node is not the root, so its nonce must be finite.
            // `sum.R1` may be infinity, because the path commitment is added to it.
            [Ok(first), Ok(second)]
                if input.selector.counterparty.is_none() || !second.is_infinity() =>
            {
                let top_sum = InternalNonce([first, second]);
                Ok(PathWalk { level_indexes, top_sum, child_digest: *input.digest })
            }
            _ => Err(Error::InvalidPathNonce { level: 0 }),
        }
    };
    zip(inputs, ranges).map(parse_path).collect()
}

/// Returns the nonce path of each input in the encoding beside it, with room for `spare_capacity` more
/// bytes. A result is meaningful only if its input passes [`check_nonce_path`].
///
/// Expanding a compact path costs two square roots for each level below the top node, and fails if a
/// point is not on the curve.
pub fn convert_nonce_paths(
    items: &[(SessionInput<'_>, PathEncoding)],
    spare_capacity: usize,
) -> Vec<Result<Vec<u8>>> {
    use PathEncoding::{Compact, Full};

    let expansions = items.iter().filter(|(input, encoding)| {
        *encoding == Full
            && PathEncoding::detect_encoding(input.key_path, input.nonce_path) == Ok(Compact)
    });
    let sums = expansions
        .flat_map(|(input, _)| iter_levels(input.key_path, input.nonce_path, Compact).skip(1));
    let encodings = Vec::from_iter(sums.flat_map(|level| level.sum.as_chunks().0));
    let all_points = parse_compressed_points(&encodings);
    let mut remaining_sums = all_points.as_chunks().0;
    let convert_path = |(input, encoding): &(SessionInput<'_>, PathEncoding)| {
        let mut path = Vec::with_capacity(encoding.get_path_size(input.key_path) + spare_capacity);
        match (PathEncoding::detect_encoding(input.key_path, input.nonce_path)?, encoding) {
            (Full, Compact) => append_compact_path(input.key_path, input.nonce_path, &mut path),
            (Compact, Full) => {
                let group_sums;
                (group_sums, remaining_sums) = remaining_sums.split_at(input.key_path.depth() - 1);
                expand_path(input, group_sums, &mut path)?;
            }
            (Full, Full) | (Compact, Compact) => path.extend_from_slice(input.nonce_path),
        }
        Ok(path)
    };
    items.iter().map(convert_path).collect()
}

/// Appends the full encoding of the compact path of `input` to `out`. `group_sums` are the decompressed
/// points of its levels below the top node.
fn expand_path(
    input: &SessionInput<'_>,
    group_sums: &[[Result<Point, PointError>; 2]],
    out: &mut Vec<u8>,
) -> Result<()> {
    let levels =
        Vec::from_iter(iter_levels(input.key_path, input.nonce_path, PathEncoding::Compact));
    let (mut child_digests, mut hash_input) = ([*input.digest; MAX_DEPTH], Vec::new());
    for level in levels[1..].iter().rev() {
        hash_input.clear();
        level.append_digest_input(&child_digests[level.index], &mut hash_input);
        child_digests[level.index - 1] = hash::GROUP_DIGEST.chain(&hash_input).finalize();
    }
    for (level, child_digest) in zip(&levels, &child_digests) {
        match level.index.checked_sub(1).map(|index| group_sums[index]) {
            None => out.extend_from_slice(level.sum),
            Some([Ok(first), Ok(second)]) => {
                out.extend_from_slice(&InternalNonce([first, second]).to_uncompressed());
            }
            Some(_) => return Err(Error::InvalidPathNonce { level: level.index }),
        }
        level.append_child_digests(child_digest, out);
    }
    Ok(())
}
