//! Turns SIGINT, SIGTERM and SIGHUP into an early end of the run, so that it still releases its
//! reservations.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::progress::print_notice;

/// Whether a signal has asked the run to end.
pub(crate) struct Interruption(Arc<AtomicBool>);

impl Interruption {
    /// Handles the signals on `runtime`. A further SIGINT or SIGTERM ends the process. SIGHUP never
    /// does, because a terminal that closes can send it twice.
    pub(crate) fn install_handlers(runtime: &Runtime) -> std::io::Result<Self> {
        let (_context, is_requested) = (runtime.enter(), Arc::new(AtomicBool::new(false)));
        // Under `nohup`, the run must outlast its terminal.
        let hangup = Some(SignalKind::hangup()).filter(|kind| !is_signal_ignored(*kind));
        for kind in [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup) {
            let (mut signals, is_requested) = (signal(kind)?, is_requested.clone());
            runtime.spawn(async move {
                while signals.recv().await.is_some() {
                    if !is_requested.swap(true, Ordering::Relaxed) {
                        print_notice(
                            "ending the run; a second signal exits without releasing reservations",
                        );
                    } else if kind != SignalKind::hangup() {
                        std::process::exit(128 + kind.as_raw_value());
                    }
                }
            });
        }
        Ok(Self(is_requested))
    }

    pub(crate) fn is_requested(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Reads the disposition from `/proc`, since `sigaction` needs `unsafe`.
fn is_signal_ignored(kind: SignalKind) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    mask.and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok())
        .is_some_and(|mask| mask & (1 << (kind.as_raw_value() - 1)) != 0)
}
