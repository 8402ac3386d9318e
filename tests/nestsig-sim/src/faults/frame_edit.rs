//! Byte-level edits of frames, which a fuzzer chooses.

use bytes::Bytes;

use crate::cluster::format_address;
use crate::driver::Socket;
use crate::process::ProcessId;
use crate::{Fault, Misbehavior, Simulation};

/// A change to one frame. Starting from a valid frame gets past the checks on IDs and keys.
#[derive(Clone, Debug)]
pub struct FrameEdit {
    /// The number of frames that the sender sends unchanged first.
    pub skipped_frame_count: u8,
    /// Whether the original records precede the edited ones.
    pub keeps_original: bool,
    /// Where `bytes` overwrites or extends the frame, modulo its length plus one.
    pub offset: usize,
    /// The new bytes.
    pub bytes: Vec<u8>,
}

impl Simulation {
    /// Applies `edit` to a frame that one replica of `name` sends later.
    pub fn schedule_frame_edit(&mut self, name: &str, replica: usize, edit: FrameEdit) {
        self.checkers.has_frame_edits = true;
        self.checkers.dishonest_nodes.insert(name.into());
        self.checkers.faults.record_start(
            self.now,
            name,
            replica,
            Fault::Dishonest(Misbehavior::MalformedFrames),
        );
        for id in self.find_processes(&format_address(name, replica)) {
            self.processes[id].faults.frame_edit = Some(edit.clone());
        }
    }

    /// Returns what the process `id` sends instead of `frame`.
    pub(crate) fn apply_frame_edit(
        &mut self,
        id: ProcessId,
        socket: Socket,
        frame: Bytes,
    ) -> Bytes {
        let pending = &mut self.processes[id].faults.frame_edit;
        let Some(edit) = pending.take_if(|edit| edit.skipped_frame_count == 0) else {
            pending.iter_mut().for_each(|edit| edit.skipped_frame_count -= 1);
            return frame;
        };
        self.mark_corrupted(id, socket);
        let (prefix, suffix) = frame.split_at(edit.offset % (frame.len() + 1));
        let original = if edit.keeps_original { &frame[..] } else { &[] };
        [original, prefix, &edit.bytes, suffix.get(edit.bytes.len()..).unwrap_or_default()]
            .concat()
            .into()
    }
}
