//! Keeps all connections of a store on one table of one server, and counts its possible changes.

use std::collections::HashSet;
use std::time::SystemTime;

use parking_lot::Mutex;

use crate::ConnectError;

/// Differs after a restart or failover, in another database or schema, and after the table was
/// created again or truncated, as a restore does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct TableIdentity {
    pub(crate) server_start_time: SystemTime,
    pub(crate) database_oid: u32,
    pub(crate) file_node: u32,
    /// A former primary commits again once it no longer waits for its promoted standby.
    pub(crate) standby_names_hash: u64,
}

#[derive(Default)]
struct State {
    table: Option<TableIdentity>,
    generation: u64,
    /// The slots whose connections have responded during `generation`.
    confirmed_slots: HashSet<usize>,
}

/// The source of [`RecordStore::get_generation`](nestsig_store::RecordStore::get_generation).
#[derive(Default)]
pub(crate) struct GenerationCounter(Mutex<State>);

impl GenerationCounter {
    pub(crate) fn get_generation(&self) -> u64 {
        self.0.lock().generation
    }

    pub(crate) fn start_generation(&self) {
        self.0.lock().generation += 1;
    }

    /// Makes `table`, which a new connection in `slot_index` has found, the only one in use.
    ///
    /// A server that resumes from a memory snapshot keeps its identity, and shows only as lost
    /// connections. If `was_connection_lost`, a generation starts unless one has since the loss.
    pub(crate) fn register_connection(
        &self,
        slot_index: usize,
        table: TableIdentity,
        was_connection_lost: bool,
    ) {
        let mut state = self.0.lock();
        if state.table.replace(table) != Some(table)
            || was_connection_lost && state.confirmed_slots.contains(&slot_index)
        {
            state.generation += 1;
            state.confirmed_slots.clear();
        }
        state.confirmed_slots.insert(slot_index);
    }

    /// Fails if `table`, from which the connection in `slot_index` got a response, is not in use.
    pub(crate) fn confirm_table(
        &self,
        slot_index: usize,
        table: TableIdentity,
    ) -> Result<(), ConnectError> {
        let mut state = self.0.lock();
        if state.table.is_some_and(|current| current != table) {
            return Err(ConnectError::TableReplaced);
        }
        state.confirmed_slots.insert(slot_index);
        Ok(())
    }
}
