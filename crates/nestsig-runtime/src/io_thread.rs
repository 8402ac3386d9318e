//! A thread that drives machines and their sockets.

use std::mem::ManuallyDrop;

use nestsig_wire::machine::StateMachine;
use tokio::runtime;
use tokio::sync::oneshot;

use crate::driver::Driver;
use crate::error::{Result, describe_failure};
use crate::process::build_runtime;
use crate::{Handle, NodeOptions};

/// A thread with a single-threaded Tokio runtime. Dropping it stops its nodes without a drain.
#[derive(Debug)]
pub struct IoThread {
    runtime: runtime::Handle,
    _stop_on_drop: oneshot::Sender<()>,
}

impl IoThread {
    /// Starts the thread.
    pub fn start() -> Result<Self> {
        let runtime = build_runtime(runtime::Builder::new_current_thread().enable_all())?;
        let (sender, receiver) = oneshot::channel();
        let thread = Self { runtime: runtime.handle().clone(), _stop_on_drop: sender };
        // If the thread does not start, dropping the runtime inside the caller's would panic.
        let runtime = ManuallyDrop::new(runtime);
        std::thread::Builder::new()
            .name("io".into())
            .spawn(move || ManuallyDrop::into_inner(runtime).block_on(receiver))
            .map_err(describe_failure("start an I/O thread"))?;
        Ok(thread)
    }

    /// Starts driving `machine` on this thread.
    ///
    /// `perform_effect` runs on this thread, inside its runtime, and must not block.
    pub fn spawn_node<M: StateMachine>(
        &self,
        machine: M,
        options: NodeOptions,
        perform_effect: impl FnMut(M::Effect, &Handle<M>) + Send + 'static,
    ) -> Result<Handle<M>> {
        let _context = self.runtime.enter();
        let driver = Driver::new(machine, options, Box::new(perform_effect))?;
        let handle = driver.handle.clone();
        self.runtime.spawn(driver.run());
        Ok(handle)
    }
}
