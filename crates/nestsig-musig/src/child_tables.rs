//! Precomputed multiples of a top node's child keys, which every funding key multiplies anew.

use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nestsig_curve::PointTable;

use crate::PublicKey;

/// The number of funding keys after which the tables would have paid for themselves.
const MIN_USE_COUNT: usize = 256;
/// Limits the tables of all trees in this process to 9.25 MiB. The busiest trees get them first.
const MAX_TABLE_COUNT: usize = 64;

static TABLE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// A cache, so all values are equal.
#[derive(Default)]
pub(crate) struct ChildTables {
    use_count: AtomicUsize,
    tables: OnceLock<Vec<PointTable>>,
}

impl ChildTables {
    /// Counts one use, and returns one table per key, or none.
    pub(crate) fn get_tables(&self, child_keys: &[PublicKey]) -> &[PointTable] {
        if self.tables.get().is_none() && self.use_count.fetch_add(1, Relaxed) < MIN_USE_COUNT {
            return &[];
        }
        self.tables.get_or_init(|| {
            let reserve =
                |count| Some(count + child_keys.len()).filter(|sum| *sum <= MAX_TABLE_COUNT);
            match TABLE_COUNT.fetch_update(Relaxed, Relaxed, reserve) {
                Ok(_) => child_keys.iter().map(|key| PointTable::new(key.point())).collect(),
                Err(_) => Vec::new(),
            }
        })
    }
}

impl Drop for ChildTables {
    fn drop(&mut self) {
        TABLE_COUNT.fetch_sub(self.tables.get().map_or(0, Vec::len), Relaxed);
    }
}

impl PartialEq for ChildTables {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for ChildTables {}

impl fmt::Debug for ChildTables {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ChildTables").finish_non_exhaustive()
    }
}
