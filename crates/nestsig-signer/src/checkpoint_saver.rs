//! Loads a store witness, and saves its state on a thread of its own.

use std::path::PathBuf;
use std::sync::{OnceLock, mpsc};

use anyhow::{Context, Result};
use nestsig_chain::{SaveState, StoreWitness, WitnessState};
use nestsig_host::settings::generate_seed;
use nestsig_runtime::Handle;
use nestsig_wire::{Reader, Record};

use crate::checkpoint_file::CheckpointFile;
use crate::witness_router::WitnessRouter;

type SaveRequest = (SaveState, Handle<WitnessRouter>);

/// Touches its file only once [`load_witness`](Self::load_witness) is called.
pub(crate) struct CheckpointSaver {
    path: PathBuf,
    requests: OnceLock<mpsc::Sender<SaveRequest>>,
}

impl CheckpointSaver {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, requests: OnceLock::new() }
    }

    /// Returns the saved witness, or a new voter if there is none. Later calls return `None`.
    pub(crate) fn load_witness(&self) -> Result<Option<StoreWitness>> {
        if self.requests.get().is_some() {
            return Ok(None);
        }
        let describe_file = || format!("cannot use checkpoint_file {}", self.path.display());
        let (file, saved_state) = CheckpointFile::open(&self.path).with_context(describe_file)?;
        let state = match saved_state {
            Some(bytes) => {
                WitnessState::decode(&mut Reader::new(bytes)).with_context(describe_file)?
            }
            None => {
                tracing::info!("the store witness has no saved state, and is a new voter");
                let seed = generate_seed()?;
                WitnessState::new(std::array::from_fn(|index| seed[index]))
            }
        };
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("checkpoints".into());
        thread.spawn(move || save_states(file, receiver))?;
        self.requests.get_or_init(|| sender);
        Ok(Some(StoreWitness::new(state)))
    }

    /// Never blocks. The store witness has at most one save in progress.
    pub(crate) fn start_save(&self, state: SaveState, handle: &Handle<WitnessRouter>) {
        _ = self.requests.get().map(|requests| requests.send((state, handle.clone())));
    }
}

fn save_states(mut file: CheckpointFile, requests: mpsc::Receiver<SaveRequest>) {
    let mut has_failed = false;
    for (SaveState(state), handle) in requests {
        let result = file.save_state(&state);
        let is_durable = result.is_ok();
        handle.apply_update(Box::new(move |router, now| router.finish_save(now, is_durable)));
        if let (false, Err(error)) = (std::mem::replace(&mut has_failed, !is_durable), result) {
            tracing::error!(%error, "cannot write checkpoint_file; coordinators get no reply");
        }
    }
}
