//! Runs a range of simulator seeds.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use nestsig_sim::{Options, run_seeds};

/// Runs the nestsig state machines under seeded faults, and prints each seed that fails.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of seeds that run at once.
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
    /// Prints every fault, input and answer with its virtual time.
    #[arg(long)]
    trace: bool,
    /// Runs only the last two phases, which crash the store's witnesses and roll the store back.
    #[arg(long)]
    store_phases: bool,
    /// Gives every signer three replicas that share their reservations.
    #[arg(long)]
    tables: bool,
}

fn main() -> ExitCode {
    let Arguments { seed, count, threads, trace, store_phases, tables } = Arguments::parse();
    let options = Options {
        is_traced: trace,
        has_only_store_phases: store_phases,
        has_tables: tables,
        ..Options::default()
    };
    let (summary, failures) = run_seeds(seed..seed.saturating_add(count), threads.get(), options);
    for (name, count) in &summary.counts {
        println!("{count:>10} {name}");
    }
    let (signers, groups) = (&summary.signer_shapes, &summary.group_shapes);
    println!("records of groups only: {:?}", groups.difference(signers).collect::<Vec<_>>());
    println!("records of signers only: {:?}", signers.difference(groups).collect::<Vec<_>>());
    println!("{} of {count} seeds failed", failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
