//! `nestsig-channel`'s signer on SQLite. Calls and results are JSON.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nestsig_channel::{
    ChannelId, ChannelSigner, Error, FundingId, NonceSource, SignerOptions, SigningRequest,
    SqliteStorage,
};
use pyo3::exceptions::{PyOSError, PyRuntimeError};
use pyo3::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::connection::Connection;
use crate::request::RangeError;
use crate::task::{Output, Task};
use crate::{convert_error, lock_mutex};

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "snake_case", deny_unknown_fields)]
enum Call {
    Open,
    SetCounterpartyKey {
        funding: FundingId,
        #[serde(with = "hex")]
        counterparty_key: [u8; 33],
    },
    SignRemoteCommitment {
        request: SigningRequest,
    },
    AcceptLocalCommitment {
        number: u64,
        requests: Vec<SigningRequest>,
    },
    Revoke {
        channel: ChannelId,
        number: u64,
    },
    Reestablish {
        number: u64,
        fundings: Vec<FundingId>,
    },
    Splice {
        channel: ChannelId,
    },
    BumpSplice {
        splice: FundingId,
    },
    ReserveSpendNonce {
        funding: FundingId,
    },
    SignSpliceInput {
        splice: FundingId,
        request: SigningRequest,
    },
    RetainFundings {
        fundings: Vec<FundingId>,
    },
    Close {
        request: SigningRequest,
        nonce: NonceSource,
    },
    GetCommitmentSignature {
        funding: FundingId,
        #[serde(with = "hex")]
        sighash: [u8; 32],
    },
    ListChannels,
    RepeatErasures,
    RemoveChannel {
        channel: ChannelId,
    },
}

async fn execute_call(signer: ChannelSigner, call: Call) -> Result<Value, Error> {
    Ok(match call {
        Call::Open => json!(signer.open().await?),
        Call::SetCounterpartyKey { funding, counterparty_key } => {
            hex::encode(signer.set_counterparty_key(funding, counterparty_key).await?).into()
        }
        Call::SignRemoteCommitment { request } => {
            json!(signer.sign_remote_commitment(request).await?)
        }
        Call::AcceptLocalCommitment { number, requests } => {
            json!(signer.accept_local_commitment(number, requests).await?)
        }
        Call::Revoke { channel, number } => {
            json!(signer.revoke(&signer.get_accepted_commitment(channel, number).await?).await?)
        }
        Call::Reestablish { number, fundings } => {
            json!(signer.reestablish(number, fundings).await?)
        }
        Call::Splice { channel } => json!(signer.splice(channel).await?),
        Call::BumpSplice { splice } => json!(signer.bump_splice(splice).await?),
        Call::ReserveSpendNonce { funding } => json!(signer.reserve_spend_nonce(funding).await?),
        Call::SignSpliceInput { splice, request } => {
            json!(signer.sign_splice_input(splice, request).await?)
        }
        Call::RetainFundings { fundings } => json!(signer.retain_fundings(fundings).await?),
        Call::Close { request, nonce } => json!(signer.close(request, nonce).await?),
        Call::GetCommitmentSignature { funding, sighash } => {
            hex::encode(signer.get_commitment_signature(funding, sighash).await?).into()
        }
        Call::RepeatErasures => json!(signer.repeat_erasures().await?),
        Call::ListChannels => json!(signer.list_channels()),
        Call::RemoveChannel { channel } => json!(signer.remove_channel(channel).await?),
    })
}

/// Has the JSON form of the API's results, with further error codes.
struct CallResult(Result<Value, Error>);

impl Output for CallResult {
    fn take_json(&mut self) -> PyResult<String> {
        let (code, error) = match &self.0 {
            Ok(value) => return Ok(json!({ "Ok": value }).to_string()),
            Err(Error::Service(error)) => return Ok(json!({ "Err": error }).to_string()),
            Err(error @ Error::Storage(_)) => return Err(PyOSError::new_err(error.to_string())),
            Err(error @ Error::InvalidCall(_)) => ("invalid_request", error),
            Err(error @ Error::InvalidSignature) => ("invalid_signature", error),
            Err(error @ Error::ReconnectRequired(_)) => ("reconnect_required", error),
        };
        Ok(json!({ "Err": { "code": code, "message": error.to_string() } }).to_string())
    }
}

#[pyclass(frozen)]
pub(crate) struct Channels {
    connection: Py<Connection>,
    /// `None` before the recovery and after the shutdown.
    signer: watch::Sender<Option<ChannelSigner>>,
    /// The channels with lost nonces that Python has not taken, so that a cancelled wait drops none.
    lost_channels: Arc<Mutex<Vec<ChannelId>>>,
}

impl Channels {
    fn get_signer(&self) -> PyResult<ChannelSigner> {
        self.connection.get().check_process()?;
        let signer = self.signer.borrow().clone();
        signer.ok_or_else(|| PyRuntimeError::new_err("the channel signer is shut down"))
    }
}

impl Drop for Channels {
    fn drop(&mut self) {
        if self.connection.get().check_process().is_err() {
            // Dropping the signer would wait for a thread of the parent.
            std::mem::forget(self.signer.clone());
        } else {
            Python::try_attach(|python| self.shut_down(python));
        }
    }
}

#[pymethods]
impl Channels {
    #[new]
    fn new(connection: Py<Connection>) -> Self {
        Self { connection, signer: watch::Sender::new(None), lost_channels: Arc::default() }
    }

    #[expect(clippy::too_many_arguments, reason = "they are the keyword arguments of `recover`")]
    fn start_recovery(
        &self,
        python: Python<'_>,
        path: PathBuf,
        tree: String,
        key_indexes: (u32, u32),
        id_prefix: String,
        timeout_ms: u32,
        retry_timeout_s: f64,
        tag: Option<u64>,
    ) -> PyResult<Task> {
        let retry_timeout = Duration::try_from_secs_f64(retry_timeout_s).map_err(convert_error)?;
        let key_indexes = key_indexes.0..key_indexes.1;
        let options = SignerOptions { tree, key_indexes, id_prefix, retry_timeout };
        let connection = self.connection.get();
        connection.check_process()?;
        let storage = python.detach(|| SqliteStorage::open(path));
        let storage = storage.map_err(|error| PyOSError::new_err(error.to_string()))?;
        let (client, slot) = (connection.client.with_timeout_ms(timeout_ms), self.signer.clone());
        connection.spawn_task(tag, async move {
            let signer = ChannelSigner::recover(client, storage, options).await;
            CallResult(signer.map(|signer| {
                slot.send_replace(Some(signer));
                Value::Null
            }))
        })
    }

    fn start_call(&self, call: &str, tag: Option<u64>) -> PyResult<Task> {
        let call =
            serde_json::from_str(call).map_err(|error| RangeError::new_err(error.to_string()))?;
        let signer = self.get_signer()?;
        self.connection
            .get()
            .spawn_task(tag, async { CallResult(execute_call(signer, call).await) })
    }

    /// The task ends once [`Self::take_lost_channels`] has a result, or at the shutdown.
    fn start_wait(&self, tag: Option<u64>) -> PyResult<Task> {
        let (mut slot, lost_channels) = (self.signer.subscribe(), self.lost_channels.clone());
        self.connection.get().spawn_task(tag, async move {
            // The task holds the signer only once it runs, so a cancelled one never keeps the file locked.
            let signer = slot.borrow_and_update().clone();
            let result = match signer {
                Some(signer) => tokio::select! {
                    result = signer.wait_for_lost_nonces() => result,
                    _ = slot.changed() => Ok(Vec::new()),
                },
                None => Ok(Vec::new()),
            };
            CallResult(result.map(|channels| {
                lock_mutex(&lost_channels).extend(channels);
                Value::Null
            }))
        })
    }

    /// Returns a result in JSON. A wait with a short timeout ends before its task has run.
    fn take_lost_channels(&self) -> PyResult<String> {
        let result = self.get_signer()?.take_lost_channels().map(|channels| {
            json!([std::mem::take(&mut *lock_mutex(&self.lost_channels)), channels].concat())
        });
        CallResult(result).take_json()
    }

    /// Without the GIL, because SQLite's thread may wait for a thread that forks.
    fn shut_down(&self, python: Python<'_>) {
        if self.connection.get().check_process().is_ok() {
            python.detach(|| drop(self.signer.send_replace(None)));
        }
    }
}
