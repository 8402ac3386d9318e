//! The Rust client's watcher of reservations.

use std::sync::Arc;

use nestsig_client::{Error, NonceWatcher, Request};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::connection::Connection;
use crate::request::parse_request;
use crate::task::{Output, Task};

#[pyclass(frozen)]
pub(crate) struct Watcher {
    connection: Py<Connection>,
    watcher: Arc<NonceWatcher>,
}

impl Drop for Watcher {
    fn drop(&mut self) {
        if self.connection.get().check_process().is_err() {
            // Dropping the last reference would abort a task of the parent's runtime.
            std::mem::forget(self.watcher.clone());
        }
    }
}

#[pymethods]
impl Watcher {
    #[new]
    fn new(connection: Py<Connection>, tree: &str) -> PyResult<Self> {
        connection.get().check_process()?;
        let watcher = Arc::new(NonceWatcher::new(connection.get().client.clone(), tree));
        Ok(Self { connection, watcher })
    }

    fn start_reservation(&self, fields: &Bound<'_, PyDict>, tag: Option<u64>) -> PyResult<Task> {
        let Request::ReserveNonce(request) = parse_request("reserve_nonce", fields)? else {
            unreachable!("the method determines the kind of request")
        };
        let watcher = self.watcher.clone();
        self.connection
            .get()
            .spawn_task(tag, async move { watcher.execute_reservation(request).await })
    }

    /// Runs on the caller's thread, so that no timeout or cancellation can discard a result.
    fn take_result(&self) -> PyResult<Option<String>> {
        self.connection.get().check_process()?;
        self.watcher.take_result().map(|mut result| result.take_json()).transpose()
    }

    /// The task ends once [`Self::take_result`] has a result.
    fn start_wait(&self, tag: Option<u64>) -> PyResult<Task> {
        let watcher = self.watcher.clone();
        self.connection.get().spawn_task(tag, async move {
            watcher.wait_for_result().await;
            Ok::<_, Error>(())
        })
    }

    fn take_ended_ids(&self) -> PyResult<Vec<String>> {
        self.connection.get().check_process()?;
        Ok(self.watcher.take_ended_ids())
    }

    fn list_at_risk_ids(&self) -> PyResult<Vec<String>> {
        self.connection.get().check_process()?;
        Ok(self.watcher.list_at_risk_ids())
    }

    fn track_nonce(&self, nonce_id: &str) {
        self.watcher.track_nonce(nonce_id);
    }

    fn untrack_nonce(&self, nonce_id: &str) {
        self.watcher.untrack_nonce(nonce_id);
    }
}
