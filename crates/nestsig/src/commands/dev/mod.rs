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
    ///
    /// It uses ports from 10240 to 32767, and a second signal kills the processes. Each has a process.log
    /// in its directory. Above 400 groups, groups share processes. A later run may have more trees or
    /// other replica counts, and rewrites the configurations.
    Up(up::Arguments),
    /// Write one relocatable directory per host for a cluster on several machines.
    ///
    /// To spread shared reservations over three sites, list the hosts so that the sites alternate. A host's
    /// start.sh needs nestsig on PATH or in NESTSIG, and creates no store while the file store-created exists.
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
