//! The signer and witness processes, which `nestsig-signer` and `nestsig` both run.

mod approver;
mod audit;
mod checkpoint_file;
mod checkpoint_saver;
mod former_witnesses;
mod key;
mod link;
mod owner;
mod record_file;
mod replication;
mod self_test;
mod siblings;
mod signer;
mod table_report;
mod version_file;
mod witness;
mod witness_router;

use nestsig_host::owner::OwnerRequest;
use nestsig_host::process::Arguments;

/// The commands that a key's owner runs.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a signer, which holds one secret key.
    Signer(Arguments),
    /// Run a witness, which fences rolled-back signers and record stores.
    Witness(Arguments),
    /// Check a curve back end on this machine, by signing with throwaway keys.
    SelfTest(self_test::Arguments),
    /// Make every replica of a signer refuse all requests, even after a restart or a restore.
    Freeze(owner::FreezeArguments),
    /// Let frozen or outdated replicas on this machine sign again, with their current settings.
    Unfreeze(owner::LocalArguments),
    /// Stop replicas of signers and groups from issuing reserved nonces, even after a restart.
    /// With [replication], it succeeds only once the other two replicas hold the reservations.
    ///
    /// It fails unless every named replica confirms, but even then leaves the file `cordoned` beside each
    /// configuration. If every replica of a node is cordoned, reservations fail with the reason `refused`.
    /// It counts a replica's reservations outside the shared table, which that issues, after 500 ms each,
    /// only while no other replica serves the table. `nonce list --state at_risk` shows those to replace.
    Cordon(owner::CordonArguments),
    /// Let cordoned replicas issue reserved nonces again.
    Uncordon(owner::LocalArguments),
    /// Decrypt the key for the signer that started this process.
    #[command(hide = true)]
    SendKey(Arguments),
}

impl Command {
    /// Runs the command. A role runs until SIGTERM or SIGINT.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Signer(arguments) => signer::run(arguments.config_path),
            Self::Freeze(arguments) => owner::freeze_replicas(arguments),
            Self::Unfreeze(arguments) => {
                owner::change_local_replicas(arguments, OwnerRequest::Unfreeze)
            }
            Self::Cordon(arguments) => owner::cordon_replicas(arguments),
            Self::Uncordon(arguments) => {
                owner::change_local_replicas(arguments, OwnerRequest::Uncordon)
            }
            Self::SelfTest(arguments) => self_test::run(&arguments),
            Self::SendKey(arguments) => key::send_key(&arguments.config_path),
            Self::Witness(arguments) => witness::run(arguments.config_path),
        }
    }
}
