//! An in-process network with one-way partitions and delays. Addresses are member IDs.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_stream::wrappers::ReceiverStream;

use super::runtime::Spawner;
use crate::error::{ReplicationError, Result};
use crate::network::{Frames, Handler, Transport};
use crate::{MemberAddresses, MemberId};

/// How long a call stays silent after a lost frame, as until a keep-alive timeout.
const LOSS_DETECTION_DELAY: Duration = Duration::from_millis(300);
const MAX_DELAY_MS: u64 = 250;
/// The sender of calls that come from no member.
pub(crate) const CLIENT_ID: MemberId = 1000;

pub(crate) fn create_addresses(member_ids: impl IntoIterator<Item = MemberId>) -> MemberAddresses {
    member_ids.into_iter().map(|member_id| (member_id, member_id.to_string())).collect()
}

pub(crate) struct Network {
    servers: HashMap<MemberId, (Arc<Endpoint>, Spawner, Handler)>,
    /// Pairs of sender and receiver.
    pub(crate) blocked_links: HashSet<(MemberId, MemberId)>,
    /// The minimum time from the sender to the receiver.
    pub(crate) latency: Duration,
    pub(crate) delay_probability: f64,
    random: ChaCha8Rng,
}

impl Network {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            servers: HashMap::new(),
            blocked_links: HashSet::new(),
            latency: Duration::ZERO,
            delay_probability: 0.0,
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Cuts off the member's current process. Frames that it has sent are still delivered.
    pub(crate) fn disconnect_member(&mut self, member_id: MemberId) {
        if let Some((endpoint, ..)) = self.servers.remove(&member_id) {
            endpoint.is_connected.store(false, Ordering::SeqCst);
        }
    }
}

/// The network interface of one process.
pub(crate) struct Endpoint {
    network: Arc<Mutex<Network>>,
    member_id: MemberId,
    is_connected: Arc<AtomicBool>,
}

impl Endpoint {
    pub(crate) fn new(network: Arc<Mutex<Network>>, member_id: MemberId) -> Arc<Self> {
        Arc::new(Self { network, member_id, is_connected: Arc::new(AtomicBool::new(true)) })
    }

    pub(crate) fn register_handler(self: &Arc<Self>, handler: Handler) {
        let server = (self.clone(), Spawner::get_current(), handler);
        self.network.lock().servers.insert(self.member_id, server);
    }

    /// Sends `frames` from a task on `runtime`, and returns them as `receiver_id` sees them.
    fn send_frames(
        &self,
        runtime: &Spawner,
        receiver_id: MemberId,
        mut frames: Frames,
    ) -> BoxStream<'static, Result<Bytes>> {
        let (network, is_connected) = (self.network.clone(), self.is_connected.clone());
        let link = (self.member_id, receiver_id);
        // A `None` frame is the regular end of the stream.
        let (sender, receiver) = mpsc::channel::<(Instant, Option<Bytes>)>(16);
        drop(runtime.spawn_task(async move {
            loop {
                let frame = frames.next().await;
                if !is_connected.load(Ordering::SeqCst) {
                    return;
                }
                if network.lock().blocked_links.contains(&link) {
                    return tokio::time::sleep(LOSS_DETECTION_DELAY).await;
                }
                let delay = {
                    let Network { random, latency, delay_probability, .. } = &mut *network.lock();
                    let is_delayed = random.random_bool(*delay_probability);
                    let delay_ms =
                        if is_delayed { random.random_range(1..=MAX_DELAY_MS) } else { 0 };
                    *latency + Duration::from_millis(delay_ms)
                };
                let is_last = frame.is_none();
                if sender.send((Instant::now() + delay, frame)).await.is_err() || is_last {
                    return;
                }
            }
        }));
        let frames = ReceiverStream::new(receiver).then(|(arrival_time, frame)| async move {
            if arrival_time > Instant::now() {
                tokio::time::sleep_until(arrival_time).await;
            }
            frame.map(Ok)
        });
        let reset = Some(Err(ReplicationError::from_unavailable("connection reset")));
        let frames = frames.chain(futures::stream::iter([reset]));
        tokio_stream::StreamExt::map_while(frames, |frame| frame).boxed()
    }
}

#[async_trait]
impl Transport for Endpoint {
    async fn exchange_frames(
        &self,
        address: &str,
        requests: Frames,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        let server_id = address.parse().unwrap();
        let server = self.network.lock().servers.get(&server_id).cloned();
        let (server, runtime, handler) =
            server.ok_or_else(|| ReplicationError::from_unavailable("connection refused"))?;
        let requests = self.send_frames(&Spawner::get_current(), server_id, requests);
        let responses = handler(tokio_stream::StreamExt::map_while(requests, Result::ok).boxed());
        Ok(server.send_frames(&runtime, self.member_id, responses))
    }
}
