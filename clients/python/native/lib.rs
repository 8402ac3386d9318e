//! `nestsig._native`: the Rust client for Python. `src/nestsig/_native.pyi` has its types.
//!
//! No Rust thread ever calls into Python. Results wait as JSON until a Python thread takes them, so
//! failover does not depend on the GIL, and the interpreter can exit at any time.

mod channels;
mod connection;
mod fork;
mod io_thread;
mod request;
mod task;
mod watcher;

use std::sync::{Mutex, MutexGuard, PoisonError};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// These are not `parking_lot`'s mutexes, which share locks that a forked child would inherit.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Converts an error with its causes. One with an operating system's code becomes an `OSError`.
fn convert_error(error: impl std::error::Error + 'static) -> PyErr {
    let causes =
        std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    let message = causes.clone().map(ToString::to_string).collect::<Vec<_>>().join(": ");
    match causes.last().and_then(|cause| cause.downcast_ref::<std::io::Error>()) {
        Some(cause) if cause.raw_os_error().is_some() => {
            std::io::Error::new(cause.kind(), message).into()
        }
        _ => PyValueError::new_err(message),
    }
}

#[pymodule]
mod _native {
    use std::path::PathBuf;

    use nestsig_client::{ClusterFile, Request, TreePins};
    use pyo3::exceptions::PyValueError;
    use pyo3::prelude::*;
    use pyo3::types::PyDict;

    #[pymodule_export]
    use crate::channels::Channels;
    #[pymodule_export]
    use crate::connection::Connection;
    use crate::convert_error;
    #[pymodule_export]
    use crate::fork::{finish_fork, finish_fork_in_child, prepare_fork};
    #[pymodule_export]
    use crate::request::RangeError;
    use crate::task::Output;
    #[pymodule_export]
    use crate::task::Task;
    #[pymodule_export]
    use crate::watcher::Watcher;

    /// Return a new session ID or nonce ID. It is a UUIDv7, so a retention period applies to it.
    #[pyfunction]
    fn generate_id() -> String {
        nestsig_client::generate_id()
    }

    #[pyfunction]
    fn load_cluster(path: PathBuf) -> PyResult<String> {
        serde_json::to_string(&ClusterFile::load(path).map_err(convert_error)?)
            .map_err(convert_error)
    }

    #[pyfunction]
    fn derive_key(pins: &str, method: &str, fields: &Bound<'_, PyDict>) -> PyResult<String> {
        let pins: TreePins = serde_json::from_str(pins).map_err(convert_error)?;
        match crate::request::parse_request(method, fields)? {
            Request::GetKey(request) => {
                pins.derive_key(&request.tree, request.channel, request.taproot).take_json()
            }
            Request::GetFundingKey(request) => {
                pins.derive_funding_key(&request.tree, request.channel()).take_json()
            }
            _ => Err(PyValueError::new_err(format!("method: {method} returns no key"))),
        }
    }
}
