//! `nestsig store export`: one JSON line per record, in key order.

use std::io::{self, BufWriter, Write};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use nestsig_coordinator::EXPIRED_VALUE;
use nestsig_records::call::Culprit;
use nestsig_records::records::{
    CANCELLATION_LOG_KEY_PREFIX, CompletionRecord, Consumption, ConsumptionRecord,
    DECISION_KEY_PREFIX, ReservationRecord, SessionOutcome, SessionRecord, StoredRecord,
    decode_record,
};
use nestsig_store::{
    Consistency, Entry, FIRST_CLIENT_KEY, HISTORY_KEY_PREFIX, RecordStore, UNREADABLE_VALUE,
};
use nestsig_store_postgres::{PostgresConfig, PostgresStore};
use serde::Serialize;
use serde_json::{Value, json};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize)]
struct Line<'a> {
    version: u32,
    r#type: &'static str,
    id: &'a str,
    #[serde(flatten)]
    fields: Value,
}

/// Calls `visit` for each record, in key order.
#[tokio::main(flavor = "current_thread")]
pub(super) async fn visit_postgres_records(
    config: PostgresConfig,
    mut visit: impl FnMut(Entry) -> Result<()>,
) -> Result<()> {
    let store = PostgresStore::connect(config).await?;
    let mut start_key = Bytes::from_static(FIRST_CLIENT_KEY);
    loop {
        let keys = store.scan_keys(start_key).await?;
        let Some(last_key) = keys.last() else { return Ok(()) };
        start_key = [&last_key[..], &[0]].concat().into();
        let values = store.get(keys.clone(), Consistency::Linearizable).await?;
        (keys.into_iter().zip(values))
            .filter_map(|(key, value)| Some(Entry { key, value: value? }))
            .try_for_each(&mut visit)?;
    }
}

/// Prints every readable record, and fails afterwards if there was another.
pub(super) struct LineWriter {
    output: BufWriter<io::StdoutLock<'static>>,
    unreadable_count: u64,
}

impl LineWriter {
    pub(super) fn new() -> Self {
        Self { output: BufWriter::new(io::stdout().lock()), unreadable_count: 0 }
    }

    pub(super) fn write_line(&mut self, Entry { key, value }: Entry) -> Result<()> {
        if matches!(
            key.first(),
            Some(&(CANCELLATION_LOG_KEY_PREFIX | DECISION_KEY_PREFIX | HISTORY_KEY_PREFIX))
        ) || value == EXPIRED_VALUE
        {
            return Ok(());
        }
        if value == UNREADABLE_VALUE {
            self.unreadable_count += 1;
            eprintln!("record {key:?} is unreadable");
            return Ok(());
        }
        let line =
            build_line(&key, value).with_context(|| format!("cannot decode record {key:?}"))?;
        Ok(writeln!(self.output, "{}", serde_json::to_string(&line)?)?)
    }

    pub(super) fn finish_export(mut self) -> Result<()> {
        self.output.flush()?;
        ensure!(
            self.unreadable_count == 0,
            "the export lacks {} unreadable records",
            self.unreadable_count
        );
        Ok(())
    }
}

fn build_line(key: &[u8], value: Bytes) -> Result<Line<'_>> {
    let (&prefix, id) = key.split_first().context("the key is empty")?;
    let (r#type, fields) = match prefix {
        SessionRecord::KEY_PREFIX => ("session", describe_session(decode_record(value)?)),
        CompletionRecord::KEY_PREFIX => match decode_record(value)? {
            CompletionRecord(Some(signature)) => {
                ("completion", json!({"outcome": "signed", "signature": hex::encode(signature)}))
            }
            CompletionRecord(None) => ("completion", json!({"outcome": "erased"})),
        },
        ReservationRecord::KEY_PREFIX => {
            ("reservation", describe_reservation(&decode_record(value)?))
        }
        ConsumptionRecord::KEY_PREFIX => {
            ("consumption", describe_consumption(decode_record(value)?))
        }
        _ => bail!("key prefix {prefix:#04x} is unknown"),
    };
    Ok(Line { version: FORMAT_VERSION, r#type, id: str::from_utf8(id)?, fields })
}

fn describe_session(record: SessionRecord) -> Value {
    let describe_failure = |outcome, culprits: Vec<Culprit>| {
        let culprits = culprits.iter().map(|culprit| {
            let path: Vec<&str> = culprit.path.iter().map(AsRef::as_ref).collect();
            json!({"path": path, "reason": culprit.reason.to_string()})
        });
        json!({"outcome": outcome, "culprits": Value::from_iter(culprits)})
    };
    let mut fields = match record.outcome {
        SessionOutcome::Signed(signature) => {
            json!({"outcome": "signed", "signature": hex::encode(signature)})
        }
        SessionOutcome::PartiallySigned(partial) => {
            let mut fields = json!({
                "outcome": "partially_signed",
                "public_nonce": hex::encode(partial.public_nonce),
                "partial_signature": hex::encode(partial.partial_signature),
            });
            if partial.is_complete {
                fields["outcome"] = "signed".into();
                fields["signature"] = hex::encode(partial.signature).into();
            }
            fields
        }
        SessionOutcome::Failed(culprits) => describe_failure("failed", culprits),
        SessionOutcome::NonceLost(culprits) => describe_failure("nonce_lost", culprits),
        SessionOutcome::Erased => json!({"outcome": "erased"}),
        SessionOutcome::ErasedUnused => {
            return json!({"outcome": "erased", "client": *record.owner});
        }
    };
    if fields["outcome"] != "erased" {
        fields["public_key"] = hex::encode(record.public_key).into();
    }
    fields["tree"] = (*record.tree).into();
    fields["client"] = (*record.owner).into();
    fields["request_digest"] = hex::encode(record.request_digest).into();
    fields
}

fn describe_reservation(record: &ReservationRecord) -> Value {
    if record.is_unreserved() {
        return json!({"client": *record.owner});
    }
    json!({
        "tree": *record.tree,
        "client": *record.owner,
        "channel": record.channel,
        "funding_key": record.get_funding_key().map(hex::encode),
        "public_nonce": hex::encode(record.reservation.public_nonce),
    })
}

fn describe_consumption(record: ConsumptionRecord) -> Value {
    match record.consumption {
        Consumption::Released => json!({"state": "released"}),
        Consumption::Session(session_id) => json!({"state": "consumed", "session_id": *session_id}),
        Consumption::Lost(subtree) => json!({"state": "lost", "subtree": *subtree}),
    }
}
