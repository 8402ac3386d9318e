//! Measures the client's CPU time per session, alternately with and without verification.
//!
//! Usage: verification_cost CLUSTER_FILE TREE SESSIONS_PER_SECOND

use std::time::Duration;

use nestsig_client::{Client, ClientOptions, ClusterFile, Request, SignRequest, generate_id};
use nix::time::ClockId;

const DURATION_MS: u32 = 4_000;
const CHANNEL_COUNT: f64 = 120_000.0;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, path, tree, rate] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected the arguments CLUSTER_FILE TREE SESSIONS_PER_SECOND".into());
    };
    let (cluster, sessions_per_ms) =
        (ClusterFile::load(path)?, rate.parse::<u32>()?.div_ceil(1_000));
    for verifies_replies in [true, false].repeat(3) {
        let options = ClientOptions { verifies_replies, ..ClientOptions::default() };
        let client = Client::connect_with_options(&cluster, &options).await?;
        let (sender, mut results) = tokio::sync::mpsc::unbounded_channel();
        let mut ticks = tokio::time::interval(Duration::from_millis(1));
        let initial_cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?;
        for index in 0..DURATION_MS * sessions_per_ms {
            if index % sessions_per_ms == 0 {
                ticks.tick().await;
            }
            let request = SignRequest {
                session_id: generate_id(),
                tree: tree.clone(),
                message: rand::random::<[u8; 32]>().to_vec().into(),
                // The continuous form of a Zipf distribution with exponent 1.
                channel: Some(CHANNEL_COUNT.powf(rand::random()) as u32),
                ..SignRequest::default()
            };
            let sender = sender.clone();
            client
                .submit_call(Request::Sign(request), move |result| _ = sender.send(result.is_ok()));
        }
        drop(sender);
        let mut signed_count = 0;
        while let Some(is_signed) = results.recv().await {
            signed_count += u32::from(is_signed);
        }
        let cpu_time = Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()? - initial_cpu_time);
        let cost = cpu_time.checked_div(signed_count).ok_or("no session was signed")?;
        println!(
            "verifies_replies {verifies_replies}: {signed_count} signed, {cost:.1?} of CPU each"
        );
    }
    Ok(())
}
