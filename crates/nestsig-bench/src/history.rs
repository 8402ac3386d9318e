//! The history file: one JSON line per session, in the order of their intended send times.

use std::fs::File;
use std::io::{self, BufWriter, Write};

use nestsig_client::Culprit;

use crate::channel_updates::UpdateResult;
use crate::recorder::{Answer, Recorder};
use crate::report::convert_to_ms;
use crate::verifier::Outcome;
use crate::workload::Workload;

#[derive(serde::Serialize)]
struct Line<'a> {
    session_id: String,
    tree: &'a str,
    channel: u32,
    message: String,
    start_ms: f64,
    latency_ms: f64,
    outcome: Outcome,
    #[serde(flatten)]
    counterparty: Option<CounterpartyFields>,
    #[serde(flatten)]
    answer: Option<AnswerFields<'a>>,
}

#[derive(serde::Serialize)]
struct CounterpartyFields {
    counterparty_key: String,
    /// Absent where the answer is a complete signature.
    #[serde(skip_serializing_if = "Option::is_none")]
    counterparty_nonce: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    nonce_id: Option<String>,
}

#[derive(serde::Serialize)]
#[serde(untagged)]
enum AnswerFields<'a> {
    Signature { public_key: String, signature: String },
    Partial { public_key: String, public_nonce: String, partial_signature: String },
    Error { error_code: String, culprits: &'a [Culprit] },
}

/// Returns whether a file that starts with `header` is a history.
pub fn is_history(header: &[u8]) -> bool {
    let mut lines = serde_json::Deserializer::from_slice(header).into_iter::<serde_json::Value>();
    let Some(Ok(line)) = lines.next() else { return false };
    ["session_id", "start_ms", "latency_ms"].iter().all(|field| line.get(field).is_some())
}

pub(crate) fn write_history(
    file: File,
    workload: &Workload,
    recorder: &Recorder,
    outcomes: &[Outcome],
    updates: &[UpdateResult],
) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(1 << 20, file);
    for (index, (session, outcome)) in workload.sessions.iter().zip(outcomes).enumerate() {
        let completion = recorder.wait_for_session(index);
        let line = Line {
            session_id: workload.derive_session_id(index),
            tree: workload.get_tree(session.channel),
            channel: session.channel,
            message: hex::encode(workload.derive_message(index)),
            start_ms: convert_to_ms(session.start),
            latency_ms: convert_to_ms(completion.latency),
            outcome: *outcome,
            counterparty: workload.options.has_counterparty().then(|| {
                let is_completion = workload.is_completion(index);
                let nonce_index = if is_completion {
                    updates[index / 2].nonce_index
                } else {
                    workload.options.reservations.map(|_| index)
                };
                CounterpartyFields {
                    counterparty_key: workload
                        .derive_counterparty_keypair(session.channel)
                        .public_key()
                        .to_string(),
                    counterparty_nonce: (!is_completion)
                        .then(|| hex::encode(workload.derive_counterparty_nonce(index))),
                    nonce_id: nonce_index.map(|index| workload.derive_nonce_id(index)),
                }
            }),
            answer: describe_answer(&completion.answer),
        };
        serde_json::to_writer(&mut writer, &line)?;
        writer.write_all(b"\n")?;
    }
    writer.flush()
}

fn describe_answer(answer: &Answer) -> Option<AnswerFields<'_>> {
    Some(match answer {
        Answer::Signature { public_key, signature } => AnswerFields::Signature {
            public_key: hex::encode(public_key),
            signature: hex::encode(signature),
        },
        Answer::Partial { public_key, partial_signature, public_nonce } => AnswerFields::Partial {
            public_key: hex::encode(public_key),
            public_nonce: hex::encode(**public_nonce),
            partial_signature: hex::encode(partial_signature),
        },
        Answer::Error { code, culprits } => {
            AnswerFields::Error { error_code: code.to_string(), culprits }
        }
        Answer::Malformed => return None,
    })
}
