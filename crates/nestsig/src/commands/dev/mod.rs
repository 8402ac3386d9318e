//! `nestsig dev`: test clusters whose keys are all created by one user.

#[cfg(feature = "fault-injection")]
mod approver;
mod cluster;
#[cfg(feature = "fault-injection")]
mod fault;
mod layout;
mod ports;
mod store;
mod supervisor;
mod up;

pub(crate) use supervisor::bind_lifetime_to_supervisor;

/// The output of a process, in its node directory.
const LOG_FILE: &str = "process.log";

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a whole cluster on loopback until SIGINT or SIGTERM.
    Up(up::Arguments),
    /// Write one relocatable directory per host for a cluster on several machines.
    Layout(layout::Arguments),
    /// Make a signer or group slow or faulty, until `clear` or a restart.
    #[cfg(feature = "fault-injection")]
    Fault(fault::Arguments),
    /// Run an approver on loopback that approves everything, sometimes late. Prints its address.
    #[cfg(feature = "fault-injection")]
    Approver(approver::Arguments),
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Up(arguments) => up::run(arguments),
        Command::Layout(arguments) => layout::run(arguments),
        #[cfg(feature = "fault-injection")]
        Command::Fault(arguments) => fault::run(arguments),
        #[cfg(feature = "fault-injection")]
        Command::Approver(arguments) => approver::run(arguments),
    }
}
