//! The thread that runs a client's tasks.
//!
//! Invariant: at a `fork`, no such thread is inside a task. A task may hold a process-wide lock or
//! run a one-time initializer of any library, and the child would wait for that forever.

use std::convert::Infallible;
use std::io;
use std::sync::{Mutex, MutexGuard, mpsc};

use tokio::runtime::{Handle, Runtime};
use tokio::sync::oneshot;

use crate::lock_mutex;

/// Its lock is held across a `fork`, so no thread that has the GIL may acquire a permit.
static ISSUED_PERMITS: Mutex<Vec<IssuedPermit>> = Mutex::new(Vec::new());

/// Lets one thread use its runtime. Both channels signal only by closing.
struct Permit {
    revocation: oneshot::Receiver<Infallible>,
    _release: mpsc::Sender<Infallible>,
}

/// The other ends of a [`Permit`]'s channels.
struct IssuedPermit {
    revocation: oneshot::Sender<Infallible>,
    release: mpsc::Receiver<Infallible>,
}

/// Blocks while the threads are suspended.
fn acquire_permit() -> Permit {
    let (revocation_sender, revocation) = oneshot::channel();
    let (_release, release) = mpsc::channel();
    let mut permits = lock_mutex(&ISSUED_PERMITS);
    permits.retain(|permit| !permit.revocation.is_closed());
    permits.push(IssuedPermit { revocation: revocation_sender, release });
    Permit { revocation, _release }
}

/// Keeps all I/O threads outside their runtimes until it is dropped.
#[must_use]
pub(crate) struct SuspendedThreads {
    _permits: MutexGuard<'static, Vec<IssuedPermit>>,
}

/// Waits until each I/O thread has returned from its runtime.
pub(crate) fn suspend_threads() -> SuspendedThreads {
    let mut permits = lock_mutex(&ISSUED_PERMITS);
    // All permits are revoked before the first wait.
    let releases: Vec<_> = permits.drain(..).map(|permit| permit.release).collect();
    for release in releases {
        let Err(mpsc::RecvError) = release.recv();
    }
    SuspendedThreads { _permits: permits }
}

/// Dropping it ends the thread and cancels the tasks, without waiting for either.
pub(crate) struct IoThread {
    runtime: Handle,
    _shutdown: oneshot::Sender<Infallible>,
}

impl IoThread {
    /// `runtime` must be a current-thread runtime, so that its tasks run nowhere else.
    pub(crate) fn start(runtime: Runtime) -> io::Result<Self> {
        let (_shutdown, shutdown) = oneshot::channel();
        let handle = runtime.handle().clone();
        std::thread::Builder::new()
            .name("nestsig".into())
            .spawn(|| run_tasks(runtime, shutdown))?;
        Ok(Self { runtime: handle, _shutdown })
    }

    pub(crate) fn get_runtime(&self) -> &Handle {
        &self.runtime
    }
}

fn run_tasks(runtime: Runtime, mut shutdown: oneshot::Receiver<Infallible>) {
    loop {
        let mut permit = acquire_permit();
        let is_shut_down = runtime.block_on(async {
            tokio::select! {
                _ = &mut shutdown => true,
                _ = &mut permit.revocation => false,
            }
        });
        if is_shut_down {
            // The tasks' destructors run under the permit too.
            return runtime.shutdown_background();
        }
    }
}
