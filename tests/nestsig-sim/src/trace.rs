//! Prints a run as one line per fault, input and answer.

use bytes::Bytes;
use nestsig_node::witness::{WitnessReply, WitnessRequest};
use nestsig_records::call::{Answer, Call, CallError};
use nestsig_wire::machine::Event;
use nestsig_wire::{ChildRecord, ParentRecord, Record, RequestHeader, decode_frame};

use crate::cluster::Role;
use crate::driver::Input;
use crate::process::ProcessId;
use crate::{CallIndex, Simulation};

impl Simulation {
    pub(crate) fn print_trace(&self, format_line: impl FnOnce() -> String) {
        if self.options.is_traced {
            println!("{:10.6} {}", self.now.as_secs_f64(), format_line());
        }
    }

    pub(crate) fn print_process_trace(&self, id: ProcessId, format_line: impl FnOnce() -> String) {
        self.print_trace(|| format!("{}#{id} {}", self.processes[id].address, format_line()));
    }

    pub(crate) fn print_input_trace(&self, id: ProcessId, input: &Input) {
        let process = &self.processes[id];
        self.print_process_trace(id, || match input {
            Input::Event(Event::InboundFrame { link, frame }) => {
                let records = match process.role {
                    Role::Witness => format_frame::<WitnessRequest>(frame, format_variant),
                    _ => format_frame(frame, format_parent_record),
                };
                format!("from {link:?}: {records}")
            }
            Input::Event(Event::OutboundFrame { peer, frame }) => {
                let records = match process.role {
                    Role::Signer => format_frame::<WitnessReply>(frame, format_variant),
                    _ => format_frame(frame, format_child_record),
                };
                format!("from {}: {records}", process.dialed_addresses[peer])
            }
            Input::ReplicaFrame(socket, frame) => format!("{} bytes from {socket:?}", frame.len()),
            Input::Submit(index, call, timeout) => {
                format!("call {index} within {timeout:?}: {}", format_call(call))
            }
            Input::FinishStoreOperation(_, Ok(_))
            | Input::WitnessEvent(_)
            | Input::SubmitStoreOperation(..)
            | Input::Reconfigure(_)
            | Input::Approve(_) => format_variant(input),
            _ => format!("{input:?}"),
        });
    }

    pub(crate) fn print_answer_trace(&self, index: CallIndex, result: &Result<Answer, CallError>) {
        self.print_trace(|| {
            format!("call {index} returns {:?}", result.as_ref().map(format_variant))
        });
    }
}

/// Returns the name of an enum's variant.
pub(crate) fn format_variant(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}

fn format_call(call: &Call) -> String {
    match call {
        Call::Sign(call) => {
            format!("Sign {} on {} with nonce {:?}", call.session_id, call.tree, call.nonce_id)
        }
        _ => format!("{call:?}"),
    }
}

fn format_frame<R: Record>(frame: &Bytes, format_record: fn(&R) -> String) -> String {
    let records: Vec<_> = decode_frame(frame.clone())
        .map(|record| {
            record.map_or_else(|error| error.to_string(), |record| format_record(&record))
        })
        .collect();
    let runs = records.chunk_by(String::eq).map(|run| match run {
        [record] => record.clone(),
        _ => format!("{} x {}", run.len(), run[0]),
    });
    runs.collect::<Vec<_>>().join(", ")
}

fn format_parent_record(record: &ParentRecord) -> String {
    let format_header = |header: &RequestHeader| {
        format!(
            "{} of attempt {} within {:?}",
            header.request_id,
            format_attempt_id(&header.attempt_id),
            header.timeout
        )
    };
    match record {
        ParentRecord::Commit { header, is_reserved: true }
        | ParentRecord::Reserve { header, .. } => {
            format!("Reserve {}", format_header(header))
        }
        ParentRecord::Commit { header, .. } => format!("Commit {}", format_header(header)),
        ParentRecord::Sign(request) => format!("Sign {}", format_header(&request.header)),
        ParentRecord::FetchAndSign(fetching) => {
            format!("FetchAndSign {}", format_header(&fetching.request.header))
        }
        ParentRecord::Cancel { attempt_id } => {
            format!("Cancel attempt {}", format_attempt_id(attempt_id))
        }
        ParentRecord::Refill { .. } => format!("{record:?}"),
        _ => format_variant(record),
    }
}

fn format_child_record(record: &ChildRecord) -> String {
    match record {
        ChildRecord::Nonce { request_id, .. }
        | ChildRecord::PartialSignature { request_id, .. } => {
            format!("{} {request_id}", format_variant(record))
        }
        ChildRecord::Failure { request_id, failure } => {
            format!("Failure {request_id} (retryable: {})", failure.is_retryable)
        }
        ChildRecord::Notice { kind, .. } => format!("Notice {kind:?}"),
        ChildRecord::Announcement(_) => "Announcement".into(),
        ChildRecord::Page { page, .. } => format!("Page of {}", page.entries.len()),
        ChildRecord::Relist => "Relist".into(),
        ChildRecord::Ignored => "Ignored".into(),
        ChildRecord::NonceState { .. } => format!("{record:?}"),
        ChildRecord::Hello { .. } | ChildRecord::Loss { .. } => format_variant(record),
    }
}

/// The first four bytes are equal for all of a client's reservations, and the last one numbers their attempts.
fn format_attempt_id(attempt_id: &nestsig_wire::AttemptId) -> String {
    format!("{}.{:02x}", hex::encode(&attempt_id[4..7]), attempt_id[15])
}
