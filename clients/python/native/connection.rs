//! A Rust client with a runtime of its own.

use std::os::fd::RawFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nestsig_client::{Client, ClientOptions, ClusterFile};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use tokio::runtime::Builder;

use crate::io_thread::IoThread;
use crate::request::parse_request;
use crate::task::{CompletionQueue, Output, Task};
use crate::{convert_error, lock_mutex};

#[pyclass(frozen)]
pub(crate) struct Connection {
    pub(crate) client: Client,
    /// `None` once closed.
    io_thread: Mutex<Option<IoThread>>,
    completions: Arc<CompletionQueue>,
    /// The runtime's threads do not exist in a forked child.
    process_id: u32,
}

impl Connection {
    /// Fails in a forked child, where a lock of the runtime may be held forever.
    pub(crate) fn check_process(&self) -> PyResult<()> {
        if self.process_id != std::process::id() {
            return Err(PyRuntimeError::new_err("the client was created in another process"));
        }
        Ok(())
    }

    /// Starts `future`. With a `tag`, its completion is reported through [`Self::take_tags`].
    pub(crate) fn spawn_task(
        &self,
        tag: Option<u64>,
        future: impl Future<Output: Output> + Send + 'static,
    ) -> PyResult<Task> {
        self.check_process()?;
        match &*lock_mutex(&self.io_thread) {
            Some(io_thread) => {
                let notification = tag.map(|tag| (self.completions.clone(), tag));
                Ok(Task::spawn(io_thread.get_runtime(), notification, future))
            }
            None => Err(PyRuntimeError::new_err("the client is closed")),
        }
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new(cluster: &str, silence_timeout_s: f64) -> PyResult<Self> {
        let cluster: ClusterFile = serde_json::from_str(cluster).map_err(convert_error)?;
        let options = ClientOptions {
            silence_timeout: Duration::try_from_secs_f64(silence_timeout_s)
                .map_err(convert_error)?,
            waits_for_connection: false,
            allows_expired_certificate: true,
            ..ClientOptions::default()
        };
        let runtime = Builder::new_current_thread()
            .thread_name("nestsig")
            .thread_keep_alive(Duration::MAX)
            .enable_all()
            .build()?;
        let client = runtime.block_on(Client::connect_with_options(&cluster, &options));
        let client = client.map_err(convert_error)?;
        let io_thread = IoThread::start(runtime)?;
        // At the process's limit on threads, verification waits for an existing thread.
        io_thread.get_runtime().spawn_blocking(|| ());
        Ok(Self {
            client,
            io_thread: Mutex::new(Some(io_thread)),
            completions: Arc::new(CompletionQueue::new()?),
            process_id: std::process::id(),
        })
    }

    fn start_call(
        &self,
        method: &str,
        fields: &Bound<'_, PyDict>,
        tag: Option<u64>,
    ) -> PyResult<Task> {
        let (client, request) = (self.client.clone(), parse_request(method, fields)?);
        self.spawn_task(tag, async move { client.execute_call(request).await })
    }

    fn start_lookup(
        &self,
        method: &str,
        fields: &Bound<'_, PyDict>,
        tag: Option<u64>,
    ) -> PyResult<Task> {
        let (client, request) = (self.client.clone(), parse_request(method, fields)?);
        self.spawn_task(tag, async move { client.look_up_session(&request).await })
    }

    /// An item that is out of range gets its own error, like one that the coordinator rejects.
    fn start_listing(
        &self,
        tree: String,
        state: Option<String>,
        page_token: Option<Vec<u8>>,
        tag: Option<u64>,
    ) -> PyResult<Task> {
        let client = self.client.clone();
        self.spawn_task(tag, async move {
            let filter = state.as_deref().map(str::parse).transpose()?;
            client.list_nonces(&tree, filter, page_token).await
        })
    }

    fn start_batch(
        &self,
        method: &str,
        items: Vec<Bound<'_, PyDict>>,
        tag: Option<u64>,
    ) -> PyResult<Task> {
        let (mut requests, mut rejections) = (Vec::new(), Vec::new());
        for (index, fields) in items.iter().enumerate() {
            match parse_request(method, fields) {
                Err(error) if error.is_instance_of::<crate::request::RangeError>(fields.py()) => {
                    rejections.push((index, error.value(fields.py()).to_string()));
                }
                request => requests.push(request?),
            }
        }
        let client = self.client.clone();
        self.spawn_task(tag, async move {
            let mut results = client.execute_calls(requests).await;
            for (index, message) in rejections {
                let code = nestsig_client::ErrorCode::InvalidRequest;
                results.insert(index, Err(nestsig_client::Error::new(code, message)));
            }
            Ok(results)
        })
    }

    fn fileno(&self) -> RawFd {
        self.completions.get_descriptor()
    }

    fn take_tags(&self) -> PyResult<Vec<u64>> {
        Ok(self.completions.take_tags()?)
    }

    fn reload_credentials(&self, cluster: &str) -> PyResult<()> {
        let cluster: ClusterFile = serde_json::from_str(cluster).map_err(convert_error)?;
        self.client.reload_credentials(&cluster.client_tls).map_err(convert_error)
    }

    fn list_expiry_warnings(&self) -> Vec<String> {
        self.client.list_expiry_warnings()
    }

    fn close(&self) {
        let io_thread = lock_mutex(&self.io_thread).take();
        if self.check_process().is_err() {
            // Dropping it would wake the parent's runtime.
            std::mem::forget(io_thread);
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.close();
        if self.check_process().is_err() {
            // Dropping the last clone would wake a task of the parent's runtime.
            std::mem::forget(self.client.clone());
        }
    }
}
