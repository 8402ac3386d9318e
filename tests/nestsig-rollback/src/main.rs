//! The production signer and driver in a process that copies its memory on request.
//!
//! It prints its public key and address, then executes one command per line of standard input:
//!
//! - `snapshot ADDRESS` forks. See [`snapshot::fork_process`].
//! - `run-job` runs the held job on a new thread.
//!
//! The signing job of a request with `policy_data` is held, which prints `held`.

mod snapshot;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Parser;
use nestsig_conformance::TestTrees;
use nestsig_musig::SecretKey;
use nestsig_node::enrollment::Enrollments;
use nestsig_node::parents::ParentLimits;
use nestsig_node::signer::{
    Approval, ApprovalRequest, Policy, Signer, SignerEffect, SignerSettings, SigningKey,
    WitnessAddress,
};
use nestsig_runtime::{AccessPolicy, Handle, IoThread, NodeOptions, WorkerPool};
use nestsig_tls::{CredentialFiles, Credentials, read_identity};
use nestsig_wire::machine::{Action, Job, StateMachine};

#[derive(Parser)]
struct Arguments {
    ca: PathBuf,
    certificate: PathBuf,
    key: PathBuf,
    /// The certificate whose key is pinned.
    witness_certificate: PathBuf,
    witness_address: SocketAddr,
}

fn main() -> Result<()> {
    let Arguments { ca, certificate, key, witness_certificate, witness_address } =
        Arguments::parse();
    let witness = read_identity(&witness_certificate)?;
    let secret_key = SecretKey::generate()?;
    let public_key = secret_key.public_key();
    let enrollments = TestTrees::new(public_key)?
        .list_trees()
        .map(|(tree, allow_counterparty)| tree.create_enrollment(allow_counterparty));
    let settings = SignerSettings {
        replication: None,
        name: "signer".into(),
        enrollments: Enrollments::new(enrollments.into())?,
        policy: Policy { approver_timeout: Some(Duration::from_secs(60)), ..Policy::default() },
        limits: ParentLimits {
            max_pooled_nonces: 64,
            max_reserved_nonces: 64,
            ..ParentLimits::default()
        },
        host_id: None,
        witnesses: vec![WitnessAddress {
            name: witness.name,
            address: witness_address.to_string().into(),
            pin: [0; 32],
        }],
    };
    let options = NodeOptions {
        credentials: Credentials::load(&CredentialFiles { ca, certificate, key })?,
        listen: Some("127.0.0.1:0".parse()?),
        access_policy: AccessPolicy {
            inbound_names: ["parent".to_owned()].into(),
            outbound_pins: Some([(witness_address.to_string(), witness.pin)].into()),
            ..AccessPolicy::default()
        },
        // `fork` copies only the calling thread.
        workers: WorkerPool::new(0)?,
    };
    let (job_sender, held_jobs) = mpsc::channel();
    let io_thread = IoThread::start()?;
    let signer = Signer::new(settings, SigningKey::new(secret_key)?, &rand::random())?;
    let handle = io_thread.spawn_node(signer, options, move |effect, handle| {
        let SignerEffect::Approve(request) = effect else { panic!("unexpected {effect:?}") };
        approve_request(request, handle, job_sender.clone())
    })?;
    println!("{public_key} {}", handle.get_listen_address().expect("the signer listens"));

    for line in std::io::stdin().lines() {
        match line?.split(' ').collect::<Vec<_>>()[..] {
            ["snapshot", address] => {
                let restore_address = address.parse()?;
                // The fork waits until this thread holds none of the runtime's locks.
                let (sender, receiver) = mpsc::channel();
                handle.apply_update(Box::new(move |_, _| {
                    receiver.recv().expect("the main thread outlives the signer");
                    drop(receiver);
                    snapshot::fork_process(witness_address, restore_address)
                        .expect("cannot take a snapshot");
                }));
                sender.send(())?;
            }
            ["run-job"] => {
                let (job, handle) = (held_jobs.recv()?, handle.clone());
                std::thread::spawn(move || handle.apply_update(job(Instant::now())));
            }
            ref words => bail!("unknown command {words:?}"),
        }
    }
    Ok(())
}

/// Approves every request. The approver's position lets it intercept the job that follows.
fn approve_request(
    request: ApprovalRequest,
    handle: &Handle<Signer>,
    held_jobs: mpsc::Sender<Job<Signer>>,
) {
    handle.apply_update(Box::new(move |signer, now| {
        signer.handle_approval(now, request.id, Approval::Approved);
        if !request.policy_data.is_empty() {
            let mut actions = Vec::new();
            signer.advance(now, &mut actions);
            let Ok([Action::RunJob(job)]) = <[_; 1]>::try_from(actions) else {
                panic!("expected one job")
            };
            held_jobs.send(job).expect("the main thread outlives the signer");
            println!("held");
        }
    }));
}
