//! The record store as background tasks and listings use it: through the coordinator's rollback detector.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_coordinator::{
    Coordinator, EXPIRED_VALUE, StoreOperation, StoreResult, select_expired_keys,
};
use nestsig_records::call::{CallError, Caller, ErrorCode};
use nestsig_records::history::{RecordSource, SourceFuture};
use nestsig_runtime::Handle;
use nestsig_store::retention::{ExpiringStore, SelectExpiredKeys};
use nestsig_store::{Change, HORIZON_KEY, Horizon, StoreError, Values};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::record_store::StoreAdapter;

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct CheckedStore {
    adapter: Arc<StoreAdapter>,
    handle: Handle<Coordinator>,
}

impl CheckedStore {
    pub(crate) fn new(adapter: Arc<StoreAdapter>, handle: Handle<Coordinator>) -> Self {
        Self { adapter, handle }
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.adapter.accepts_writes()
    }

    pub(crate) async fn run_operation(&self, operation: StoreOperation) -> StoreResult {
        let (sender, receiver) = oneshot::channel();
        self.handle.apply_update(Box::new(|machine, _| {
            machine.submit_store_operation(operation, |result| drop(sender.send(result)));
        }));
        receiver.await.map_err(|_| StoreError::ShutDown)?
    }

    /// Once the witnesses accept the store, opens it for writing and expires the records older than `period`.
    pub(crate) async fn maintain_records(self, period: Option<Duration>) -> Infallible {
        // An embedded store modifies no file, and so purges nothing, before its first write.
        loop {
            self.wait_until_ready().await;
            if self.run_operation(StoreOperation::Write(Change::Insert(Vec::new()))).await.is_ok() {
                break;
            }
            sleep(RETRY_INTERVAL).await;
        }
        self.adapter.record_first_write();
        let Some(period) = period else { return std::future::pending().await };
        let select_keys: SelectExpiredKeys = |key, get_value| {
            let horizon = Horizon::decode(get_value(&HORIZON_KEY.into())?.as_deref());
            select_expired_keys(key, horizon.time_ms, get_value)
        };
        let retention = self.adapter.get_retention();
        let is_standby = || self.adapter.is_raft_follower();
        let wait_for_store = || self.wait_until_ready();
        retention.expire_records(&self, period, wait_for_store, is_standby, select_keys).await
    }

    async fn wait_until_ready(&self) {
        while !self.is_ready() {
            sleep(READINESS_POLL_INTERVAL).await;
        }
    }
}

#[async_trait]
impl ExpiringStore for CheckedStore {
    async fn list_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        self.adapter.scan_keys(start_key).await
    }

    async fn read_values(&self, keys: Vec<Bytes>) -> Result<Values, StoreError> {
        let values = self.run_operation(StoreOperation::Read(keys)).await?.into_iter();
        Ok(values.map(|value| value.filter(|value| value != EXPIRED_VALUE)).collect())
    }

    async fn expire_keys(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError> {
        self.run_operation(StoreOperation::Write(Change::Expire { horizon, keys })).await.map(drop)
    }
}

impl RecordSource for CheckedStore {
    fn check_tree<'a>(&'a self, caller: &'a Arc<Caller>, tree: &'a str) -> SourceFuture<'a, ()> {
        let (caller, tree) = (caller.clone(), tree.to_owned());
        Box::pin(async move {
            let result =
                self.handle.call_machine(move |machine, _| machine.check_listing(&caller, &tree));
            result.await.unwrap_or_else(|| Err(convert_error(StoreError::ShutDown)))
        })
    }

    /// A damaged block fails the call, since skipping it would omit sessions unnoticed.
    fn scan_keys(&self, start_key: Bytes) -> SourceFuture<'_, Vec<Bytes>> {
        Box::pin(async {
            self.adapter.get_unchecked_store().scan_keys(start_key).await.map_err(convert_error)
        })
    }

    fn read_values(&self, keys: Vec<Bytes>) -> SourceFuture<'_, Values> {
        Box::pin(async { ExpiringStore::read_values(self, keys).await.map_err(convert_error) })
    }
}

fn convert_error(error: StoreError) -> CallError {
    CallError::new(ErrorCode::OutcomeUnknown, format!("record store: {error}; repeat the call"))
}
