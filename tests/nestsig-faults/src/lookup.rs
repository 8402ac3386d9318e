//! Reads the sessions of a history back from a running cluster.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use nestsig_client::{Client, ClusterFile};

use crate::history::{Call, CallKind, read_records};
use crate::run::{build_request, record_answer};

/// Below a coordinator's admission limit.
const MAX_PENDING_LOOKUPS: usize = 2048;
const LOOKUP_TIMEOUT_MS: u32 = 10_000;

/// The inputs of [`look_up_sessions`].
#[derive(Clone, Debug, clap::Args)]
pub struct LookupOptions {
    /// A cluster.json. The lookups are spread over its coordinators.
    #[arg(long, value_name = "FILE")]
    pub cluster: PathBuf,
    /// A file of `nestsig bench --history`.
    #[arg(long, value_name = "FILE")]
    pub history: PathBuf,
    /// A new file for the lookups and their answers.
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
}

/// Writes one lookup per call of the history. It fails if a lookup gets no definite answer.
pub async fn look_up_sessions(options: &LookupOptions) -> Result<()> {
    // The checker accepts `not_found` from a lookup that starts before its session has ended.
    let history_end_ms = read_records::<Call>(&options.history)?
        .try_fold(0.0, |end_ms, call| call.map(|call| call.get_end_ms().max(end_ms)))?;
    let start_time = Instant::now();
    let get_time_ms = || history_end_ms + start_time.elapsed().as_secs_f64() * 1000.0;

    let client = Client::connect(&ClusterFile::load(&options.cluster)?).await?;
    let look_up_session = async |call: Result<Call>| {
        let (session_id, start_ms) = (call?.session_id, get_time_ms());
        let mut lookup = Call { kind: CallKind::Lookup, session_id, start_ms, ..Call::default() };
        let answer = client.execute_call(build_request(&lookup, LOOKUP_TIMEOUT_MS)).await;
        lookup.latency_ms = get_time_ms() - start_ms;
        record_answer(&mut lookup, answer);
        let line = serde_json::to_string(&lookup)?;
        let is_indefinite = matches!(
            lookup.error_code.as_deref(),
            Some("outcome_unknown" | "overloaded" | "invalid_request" | "unauthorized")
        );
        ensure!(!is_indefinite, "a lookup got no definite answer: {line}");
        Ok(line)
    };
    let mut output =
        BufWriter::new(File::create_new(&options.output).context("cannot create --output")?);
    let mut lines = stream::iter(read_records(&options.history)?)
        .map(&look_up_session)
        .buffer_unordered(MAX_PENDING_LOOKUPS);
    while let Some(line) = lines.try_next().await? {
        writeln!(output, "{line}")?;
    }
    Ok(output.flush()?)
}
