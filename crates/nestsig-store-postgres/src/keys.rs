//! The keys of the rows that this back end adds to the records. Scans omit them.

use std::ops::Range;

use nestsig_chain::{Digest, Heads, Link, MAX_STREAM_COUNT};

/// Holds every key of this module.
pub(crate) const INTERNAL_KEYS: Range<&[u8]> = b"\0sql/"..b"\0sql0";
/// A coordinator's key is the start of this range, its process ID (8 bytes) and its name.
pub(crate) const MEMBER_KEYS: Range<&[u8]> = b"\0sql/c"..b"\0sql/d";
/// A link's key is the start of this range, its stream (1 byte) and its big-endian sequence number. Its value
/// is the hash. The start itself holds, for each stream, the sequence number below which links were deleted, so
/// that no scan visits their dead index entries.
pub(crate) const LINK_KEYS: Range<&[u8]> = b"\0sql/l"..b"\0sql/m";

pub(crate) fn encode_link_key(stream_index: usize, sequence: u64) -> Vec<u8> {
    [LINK_KEYS.start, &[stream_index as u8], &sequence.to_be_bytes()].concat()
}

/// Returns the stream index and the link of each key and hash that `rows` concatenates, in ascending order.
pub(crate) fn decode_links(rows: &[u8]) -> Vec<(usize, Link)> {
    let decode_link = |row: &[u8]| {
        let (&stream_index, row) = row.strip_prefix(LINK_KEYS.start)?.split_first()?;
        let (sequence, hash) = row.split_first_chunk()?;
        let link = Link { sequence: u64::from_be_bytes(*sequence), hash: hash.try_into().ok()? };
        Some((usize::from(stream_index), link))
    };
    let row_length = encode_link_key(0, 0).len() + size_of::<Digest>();
    let mut links = Vec::from_iter(rows.chunks(row_length).filter_map(decode_link));
    links.sort_unstable_by_key(|(stream_index, link)| (*stream_index, link.sequence));
    links
}

/// Returns the big-endian sequence number of every stream, concatenated.
pub(crate) fn encode_sequences(heads: &Heads) -> Vec<u8> {
    (0..MAX_STREAM_COUNT).flat_map(|index| heads.get_link(index).sequence.to_be_bytes()).collect()
}

/// Returns the SQL literal of `key`.
pub(crate) fn format_literal(key: &[u8]) -> String {
    format!(r"E'\\x{}'::bytea", hex::encode(key))
}

/// Returns an SQL expression for the prefix of the link keys of the stream with the SQL expression `stream`.
pub(crate) fn format_stream_prefix(stream: &str) -> String {
    let template = format_literal(&[LINK_KEYS.start, &[0]].concat());
    format!("set_byte({template}, {}, {stream})", LINK_KEYS.start.len())
}

/// Returns an SQL expression for a key that follows the links of the column `stream`.
pub(crate) fn format_stream_end() -> String {
    format!("({} || {})", format_stream_prefix("stream"), format_literal(&[0xff]))
}

/// Returns an SQL expression for the link key that `sequences`, as from [`encode_sequences`], has for the
/// column `stream`.
pub(crate) fn format_link_key(sequences: &str) -> String {
    format!("({} || substr({sequences}, 8 * stream + 1, 8))", format_stream_prefix("stream"))
}

/// Returns an SQL expression for the lowest key that a link of the column `stream` can have.
pub(crate) fn format_first_link_key() -> String {
    let key = format_literal(LINK_KEYS.start);
    format_link_key(&format!("coalesce((SELECT value FROM nestsig_records WHERE key = {key}), '')"))
}

/// Returns an SQL table with the columns `stream`, `key`, `sequence` and `hash` of the head of each stream
/// in the SQL table `streams`. An empty stream has no key and the default link.
pub(crate) fn format_heads(streams: &str) -> String {
    let (prefix, sequence_start) = (format_stream_prefix("stream"), LINK_KEYS.start.len() + 2);
    let (empty_hash, end) = (format_literal(&Link::default().hash), format_stream_end());
    format!(
        "(SELECT stream, key, coalesce(value, {empty_hash}) AS hash,
            coalesce(('x' || encode(substr(key, {sequence_start}), 'hex'))::bit(64)::bigint, 0) AS sequence
        FROM {streams} AS streams (stream) LEFT JOIN LATERAL (
            SELECT key, value FROM nestsig_records WHERE key > {prefix} AND key < {end}
            ORDER BY key DESC LIMIT 1) AS head ON true)"
    )
}

/// Returns [`format_heads`] of every stream.
pub(crate) fn format_all_heads() -> String {
    format_heads(&format!("generate_series(0, {})", MAX_STREAM_COUNT - 1))
}
