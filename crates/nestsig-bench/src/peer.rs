//! Times flat libsecp256k1 MuSig2 around and during the load.
//!
//! Busy cores are slower than idle ones, through simultaneous multithreading and lower clock rates.
//! The idle figure is the peer at its best; the loaded one shares the service's conditions.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use crate::flat_musig::measure_peer;

const IDLE_SAMPLE_DURATION: Duration = Duration::from_millis(250);
const LOADED_SAMPLE_DURATION: Duration = Duration::from_millis(5);
const LOADED_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// Samples of the peer's CPU time per session. Without signers it takes none.
pub(crate) struct PeerSamples {
    signer_count: usize,
    pub(crate) idle: Vec<Duration>,
    pub(crate) loaded: Vec<Duration>,
}

impl PeerSamples {
    pub(crate) fn new(signer_count: usize) -> Self {
        Self { signer_count, idle: Vec::new(), loaded: Vec::new() }
    }

    pub(crate) fn sample_idle(&mut self) {
        if self.signer_count > 0 {
            self.idle.push(measure_peer(self.signer_count, IDLE_SAMPLE_DURATION));
        }
    }

    /// Samples on another thread while `send_load` runs.
    pub(crate) fn sample_during(&mut self, send_load: impl FnOnce()) {
        let (running, finished) = channel::<()>();
        std::thread::scope(move |scope| {
            scope.spawn(move || {
                while self.signer_count > 0
                    && finished.recv_timeout(LOADED_SAMPLE_INTERVAL)
                        == Err(RecvTimeoutError::Timeout)
                {
                    self.loaded.push(measure_peer(self.signer_count, LOADED_SAMPLE_DURATION));
                }
            });
            send_load();
            drop(running);
        });
    }
}
