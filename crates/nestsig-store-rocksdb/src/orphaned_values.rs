//! Deletes the values to which no key points.
//!
//! A [replaced block](crate::corrupt_block) may have held the deletions of values in older table files,
//! which then reappear. A value and its pointer are written atomically, and an open engine uses no address
//! twice. So a value that a later scan of the keys does not reference belongs to no record.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use nestsig_store::StoreError;
use rocksdb::{ReadOptions, WriteBatch};

use crate::layout::{VALUES_COLUMN_FAMILY, decode_pointer};
use crate::write_counter::decode_integer;
use crate::{Durability, Engine, RECORDS_COLUMN_FAMILY};

/// The value of [`Engine::retire_addresses`], which must stay. A record this short is stored inline.
pub(crate) const PLACEHOLDER_VALUE: &[u8] = &[0];

/// Deletes the unreferenced values within the ascending `address_ranges`. Scans all keys once.
pub(crate) fn delete_orphaned_values(
    engine: &Engine,
    address_ranges: impl Iterator<Item = RangeInclusive<u64>>,
) -> Result<(), StoreError> {
    let mut addresses = Vec::new();
    for range in address_ranges {
        scan_entries(engine, VALUES_COLUMN_FAMILY, &range.start().to_be_bytes(), |key, value| {
            let address = decode_integer(key);
            if range.contains(&address) && value != PLACEHOLDER_VALUE {
                addresses.push(address);
            }
            range.contains(&address)
        })?;
    }
    let mut is_referenced = vec![false; addresses.len()];
    scan_entries(engine, RECORDS_COLUMN_FAMILY, &[], |_, content| {
        if let Some(Ok(index)) =
            decode_pointer(content).map(|address| addresses.binary_search(&address))
        {
            is_referenced[index] = true;
        }
        true
    })?;
    let (values, mut batch) =
        (engine.get_column_family(VALUES_COLUMN_FAMILY)?, WriteBatch::default());
    for (address, _) in
        addresses.iter().zip(is_referenced).filter(|(_, is_referenced)| !is_referenced)
    {
        batch.delete_cf(values, address.to_be_bytes());
    }
    engine.write(batch, Durability::Synced)
}

/// Passes the entries from `start_key` on to `visit_entry`, until it returns false.
fn scan_entries(
    engine: &Engine,
    column_family_name: &str,
    start_key: &[u8],
    mut visit_entry: impl FnMut(&[u8], &[u8]) -> bool,
) -> Result<(), StoreError> {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    let column_family = engine.get_column_family(column_family_name)?;
    let mut cursor = engine.as_raw().raw_iterator_cf_opt(column_family, options);
    cursor.seek(start_key);
    while cursor.item().is_some_and(|(key, value)| visit_entry(key, value)) {
        if engine.is_closing.load(Ordering::SeqCst) {
            return Err(StoreError::ShutDown);
        }
        cursor.next();
    }
    Ok(cursor.status()?)
}
