//! Access to a running machine from other tasks and threads.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use nestsig_tls::Credentials;
use nestsig_wire::machine::{Metric, StateMachine, Update};
use tokio::sync::{mpsc, oneshot};

use crate::AccessPolicy;
use crate::driver::Driver;

pub(crate) enum Command<M: StateMachine> {
    Update(Update<M>),
    Control(Update<Driver<M>>),
}

/// A cloneable reference to a running machine. Calls take effect in order.
///
/// Its queue is unbounded, so each caller limits its own outstanding updates.
pub struct Handle<M: StateMachine> {
    pub(crate) name: Arc<str>,
    pub(crate) credentials: Credentials,
    pub(crate) listen_address: Option<SocketAddr>,
    pub(crate) commands: mpsc::UnboundedSender<Command<M>>,
}

impl<M: StateMachine> Clone for Handle<M> {
    fn clone(&self) -> Self {
        Self {
            name: self.name.clone(),
            credentials: self.credentials.clone(),
            commands: self.commands.clone(),
            ..*self
        }
    }
}

impl<M: StateMachine> Handle<M> {
    /// Returns the node's name.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the credentials of the node's links.
    pub fn get_credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Returns the address on which the node accepts links.
    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        self.listen_address
    }

    /// Applies `update` before the machine next advances. Drops it if the node has stopped.
    pub fn apply_update(&self, update: Update<M>) {
        let _ = self.commands.send(Command::Update(update));
    }

    /// Runs `function` on the machine and returns its result, or `None` if the node has stopped.
    pub async fn call_machine<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut M, Instant) -> T + Send + 'static,
    ) -> Option<T> {
        self.call_driver(|driver, now| function(&mut driver.machine, now)).await
    }

    /// Passes each frame from the [owner](crate::OwnerIdentity) to `handle_request`, which runs on the
    /// machine's thread. The reply echoes the frame, or is the error.
    pub fn serve_owner(
        &self,
        handle_request: impl FnMut(&mut M, Instant, &[u8]) -> Result<(), String> + Send + 'static,
    ) {
        let _ = self.commands.send(Command::Control(Box::new(|driver, _| {
            driver.handle_owner_request = Box::new(handle_request);
        })));
    }

    /// Replaces the access policy and closes the links that it no longer allows.
    pub async fn set_access_policy(&self, policy: AccessPolicy) {
        self.call_driver(|driver, _| driver.network.set_access_policy(policy)).await;
    }

    /// Returns the metrics of the machine and its links, or `None` if the node has stopped.
    pub async fn collect_metrics(&self) -> Option<Vec<Metric>> {
        self.call_driver(|driver, _| driver.collect_metrics()).await
    }

    /// Drains the machine for at most [`MAX_DRAIN_DURATION`](crate::MAX_DRAIN_DURATION), closes its
    /// links, and returns once the machine is dropped.
    pub async fn shut_down(&self) {
        self.call_driver(Driver::begin_shutdown).await;
        self.commands.closed().await;
    }

    pub(crate) async fn call_driver<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Driver<M>, Instant) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.commands.send(Command::Control(Box::new(|driver, now| {
            let _ = sender.send(function(driver, now));
        })));
        receiver.await.ok()
    }
}
