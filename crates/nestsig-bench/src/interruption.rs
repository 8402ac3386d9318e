//! Turns SIGINT and SIGTERM into an early end of the run, so that it still releases its reservations.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

/// Whether a signal has asked the run to end.
pub(crate) struct Interruption(Arc<AtomicBool>);

impl Interruption {
    /// Handles the signals on `runtime`. The second one ends the process.
    pub(crate) fn install_handlers(runtime: &Runtime) -> std::io::Result<Self> {
        let (_context, is_requested) = (runtime.enter(), Arc::new(AtomicBool::new(false)));
        for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
            let (mut signals, is_requested) = (signal(kind)?, is_requested.clone());
            runtime.spawn(async move {
                while signals.recv().await.is_some() {
                    if is_requested.swap(true, Ordering::Relaxed) {
                        std::process::exit(128 + kind.as_raw_value());
                    }
                    eprintln!(
                        "ending the run; a second signal exits without releasing reservations"
                    );
                }
            });
        }
        Ok(Self(is_requested))
    }

    pub(crate) fn is_requested(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
