//! Rebuilds a table file in memory from its data blocks, without its index, filter, properties or footer.
//!
//! The copy has only blocks whose checksum matches. If they end before the file's last key, a block with a
//! wrong checksum stands for the rest, so that no lost key appears absent or has its value from an older file.
//!
//! The layouts are those of RocksDB's `table/format.cc` and `table/block_based/block_builder.cc`.

use std::hash::Hasher;
use std::ops::Range;

use bytes::BufMut;
use prost::{decode_length_delimiter, encode_length_delimiter};
use twox_hash::XxHash3_64;

use crate::corrupt_block::MIN_EMPTY_BLOCK_BYTES;

const NO_COMPRESSION: u8 = 0;
const LZ4_COMPRESSION: u8 = 4;
const XXH3_CHECKSUM: u8 = 4;
/// RocksDB multiplies a block's compression type by it, and includes the product in the checksum.
const COMPRESSION_TYPE_FACTOR: u32 = 0x6b90_83d9;
/// The compression type and the checksum.
const TRAILER_BYTES: usize = 5;
const FOOTER_BYTES: usize = 53;
/// The offset in a footer of the random number that all checksums of its file include.
const CHECKSUM_BASE_OFFSET: usize = 9;
/// The last version whose checksums include no such number.
const FORMAT_VERSION: u32 = 5;
const MAGIC_NUMBER: u64 = 0x88e2_41b7_85f4_cff7;
/// Deletion, value and merge operand.
const ENTRY_TYPES: [u8; 3] = [0, 1, 2];
/// Exceeds the size of any block, and bounds what a wrong size allocates.
const MAX_BLOCK_BYTES: usize = 64 << 20;
/// The number of entries of a written block per key that shares no prefix.
const RESTART_INTERVAL: usize = 32;

/// The name and the value of a table property.
pub(crate) type Property = (&'static [u8], Vec<u8>);

pub(crate) struct RebuiltTable {
    pub(crate) content: Vec<u8>,
    /// Whether it has all data blocks.
    pub(crate) is_complete: bool,
}

struct DataBlock {
    /// Without the trailer.
    range: Range<usize>,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
}

/// Returns a table of `size` bytes, as the manifest requires, for the damaged `table` whose last key is
/// `end_key`. Returns `None` if not even an empty one fits.
pub(crate) fn rebuild_table(
    table: &[u8],
    size: usize,
    end_key: &[u8],
    properties: &[Property],
) -> Option<RebuiltTable> {
    let blocks = find_data_blocks(table);
    (0..=blocks.len())
        .rev()
        .find_map(|count| write_table(table, &blocks[..count], size, end_key, properties))
}

/// Returns whether every block of `table`, of any kind, has the right checksum.
pub(crate) fn are_all_blocks_intact(table: &[u8]) -> bool {
    find_checksum_base(table).is_some_and(|base| {
        let find_next =
            |offset: &usize| Some(find_block(table, *offset, base)?.end + TRAILER_BYTES);
        std::iter::successors(Some(0), find_next).any(|offset| offset + FOOTER_BYTES == table.len())
    })
}

/// Returns the intact data blocks at the start of `table`.
fn find_data_blocks(table: &[u8]) -> Vec<DataBlock> {
    let mut blocks = Vec::<DataBlock>::new();
    let Some(base) = find_checksum_base(table) else { return blocks };
    let mut offset = 0;
    while let Some(block) =
        find_block(table, offset, base).and_then(|range| parse_block(table, range))
        && blocks.last().is_none_or(|previous| previous.last_key <= block.first_key)
    {
        offset = block.range.end + TRAILER_BYTES;
        blocks.push(block);
    }
    blocks
}

/// Returns the base with which the first block's checksum matches, if the footer or the next block confirms it.
fn find_checksum_base(table: &[u8]) -> Option<u32> {
    let stored_base = table.last_chunk::<FOOTER_BYTES>().and_then(|footer| {
        footer[CHECKSUM_BASE_OFFSET..].first_chunk().copied().map(u32::from_le_bytes)
    });
    let is_confirmed = |&(end, base): &(usize, u32)| {
        Some(base) == stored_base
            || (parse_block(table, 0..end).is_some()
                && find_block(table, end + TRAILER_BYTES, base).is_some())
    };
    iterate_block_ends(table, 0).find(is_confirmed).map(|(_, base)| base)
}

/// Returns the range of the block at `offset`, if it is intact.
fn find_block(table: &[u8], offset: usize, base: u32) -> Option<Range<usize>> {
    let expected = base ^ offset as u32;
    let (end, _) = iterate_block_ends(table, offset).find(|(_, actual)| *actual == expected)?;
    Some(offset..end)
}

/// Yields each possible end of a block at `offset`, with the stored checksum minus the computed one.
fn iterate_block_ends(table: &[u8], offset: usize) -> impl Iterator<Item = (usize, u32)> {
    let (mut hasher, mut hashed_end) = (XxHash3_64::new(), offset);
    (offset + 1..table.len()).filter_map(move |end| {
        let [compression, checksum @ ..] = *table[end..].first_chunk::<TRAILER_BYTES>()?;
        // A run of zeros would be a candidate at every byte.
        if ![NO_COMPRESSION, LZ4_COMPRESSION].contains(&compression) || checksum == [0; 4] {
            return None;
        }
        hasher.write(&table[std::mem::replace(&mut hashed_end, end)..end]);
        let computed = compute_checksum(hasher.finish(), compression);
        Some((end, u32::from_le_bytes(checksum).wrapping_sub(computed)))
    })
}

fn compute_checksum(hash: u64, compression: u8) -> u32 {
    hash as u32 ^ u32::from(compression).wrapping_mul(COMPRESSION_TYPE_FACTOR)
}

/// Returns `None` unless `range` of `table` is a data block.
fn parse_block(table: &[u8], range: Range<usize>) -> Option<DataBlock> {
    let decompressed;
    let mut content = &table[range.clone()];
    if table[range.end] == LZ4_COMPRESSION {
        let size = read_varint(&mut content).filter(|size| *size <= MAX_BLOCK_BYTES)?;
        decompressed = lz4_flex::block::decompress(content, size).ok()?;
        content = &decompressed;
    }
    let (content, restart_count) = content.split_last_chunk()?;
    let restart_bytes = (u32::from_le_bytes(*restart_count) as usize).checked_mul(4)?;
    let (mut entries, restarts) = content.split_at(content.len().checked_sub(restart_bytes)?);
    // The first entry has offset 0.
    restarts.strip_prefix(&[0; 4])?;
    let (mut internal_key, mut first_key, mut last_key) = (Vec::new(), None, Vec::new());
    while !entries.is_empty() {
        let [shared_length, unshared_length, value_length] =
            [(); 3].map(|()| read_varint(&mut entries));
        internal_key.truncate(shared_length.filter(|length| *length <= internal_key.len())?);
        internal_key.extend(entries.split_off(..unshared_length?)?);
        entries.split_off(..value_length?)?;
        // The type is followed by the sequence number.
        let (key, [entry_type, ..]) = internal_key.split_last_chunk::<8>()?;
        if key.is_empty() || *key < *last_key || !ENTRY_TYPES.contains(entry_type) {
            return None;
        }
        key.clone_into(&mut last_key);
        first_key.get_or_insert_with(|| key.to_vec());
    }
    Some(DataBlock { range, first_key: first_key?, last_key })
}

/// Returns `None` if the result would exceed `size`.
fn write_table(
    table: &[u8],
    blocks: &[DataBlock],
    size: usize,
    end_key: &[u8],
    extra_properties: &[Property],
) -> Option<RebuiltTable> {
    let (mut content, mut index) = (Vec::with_capacity(size), Vec::new());
    for (block_index, DataBlock { range, last_key, .. }) in blocks.iter().enumerate() {
        let next_key = blocks.get(block_index + 1).map_or(last_key, |next| &next.first_key);
        // The shortest key that separates the blocks keeps the index within the space of the old one.
        let prefix_length = count_shared_bytes(last_key, next_key) + 1;
        let key =
            if prefix_length < next_key.len() { &next_key[..prefix_length] } else { last_key };
        index.push((key, append_block(&mut content, &table[range.clone()], table[range.end])));
    }
    let is_complete = blocks.last().is_some_and(|block| *block.last_key >= *end_key);
    if !is_complete {
        index.push((
            end_key,
            append_block(&mut content, &[0; MIN_EMPTY_BLOCK_BYTES], NO_COMPRESSION),
        ));
        *content.last_mut()? ^= 1;
    }
    let mut append_entries = |entries: &[(&[u8], Vec<u8>)]| {
        append_block(&mut content, &encode_block(entries), NO_COMPRESSION)
    };
    let index_handle = append_entries(&index);
    let mut properties: Vec<Property> = vec![
        // Binary search.
        (b"rocksdb.block.based.table.index.type", vec![0; 4]),
        (b"rocksdb.index.key.is.user.key", vec![1]),
    ];
    properties.extend_from_slice(extra_properties);
    properties.sort();
    let properties_handle = append_entries(&properties);
    let metaindex_handle = append_entries(&[(b"rocksdb.properties", properties_handle)]);
    let mut footer = [vec![XXH3_CHECKSUM], metaindex_handle, index_handle].concat();
    footer.resize(FOOTER_BYTES - size_of::<u32>() - size_of::<u64>(), 0);
    footer.put_u32_le(FORMAT_VERSION);
    footer.put_u64_le(MAGIC_NUMBER);
    content.put_bytes(0, size.checked_sub(content.len() + FOOTER_BYTES)?);
    content.extend(footer);
    Some(RebuiltTable { content, is_complete })
}

/// Appends `block` and its trailer to `table`, and returns its handle.
fn append_block(table: &mut Vec<u8>, block: &[u8], compression: u8) -> Vec<u8> {
    let handle = encode_varints([table.len(), block.len()]);
    table.extend(block);
    table.push(compression);
    table.put_u32_le(compute_checksum(XxHash3_64::oneshot(block), compression));
    handle
}

fn encode_block(entries: &[(&[u8], Vec<u8>)]) -> Vec<u8> {
    let (mut block, mut restarts) = (Vec::new(), Vec::new());
    for entries in entries.chunks(RESTART_INTERVAL) {
        restarts.push(block.len() as u32);
        let mut previous_key: &[u8] = &[];
        for (key, value) in entries {
            let shared_length = count_shared_bytes(std::mem::replace(&mut previous_key, key), key);
            block.extend(encode_varints([shared_length, key.len() - shared_length, value.len()]));
            block.extend(key[shared_length..].iter().chain(value));
        }
    }
    restarts.push(restarts.len() as u32);
    block.extend(restarts.into_iter().flat_map(u32::to_le_bytes));
    block
}

fn count_shared_bytes(first: &[u8], second: &[u8]) -> usize {
    first.iter().zip(second).take_while(|(first, second)| first == second).count()
}

fn read_varint(input: &mut &[u8]) -> Option<usize> {
    decode_length_delimiter(input).ok()
}

fn encode_varints<const COUNT: usize>(values: [usize; COUNT]) -> Vec<u8> {
    let mut output = Vec::new();
    for value in values {
        encode_length_delimiter(value, &mut output).expect("a vector grows");
    }
    output
}
