//! `nestsig audit`.

use anyhow::{Context, Result, ensure};
use nestsig_ceremony::{NodeDirectory, file_names};
use nestsig_config::files;
use nestsig_proto::v1::Culprit;
use nestsig_wire::report::{
    AuditSecretKey, Reason, UNDISCLOSED, export_sealed_slots, open_slots, parse_sealed_slots,
};

use crate::commands::print_line;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create an audit key, and print its public key for `enroll --audit-key`.
    Create {
        /// The auditor's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: NodeDirectory,
    },
    /// Print, as JSON, how a culprit with the reason `undisclosed` continues.
    Open {
        /// The auditor's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: NodeDirectory,
        /// The culprit's `sealed_report`.
        #[arg(long, value_name = "HEX")]
        report: String,
    },
}

pub(super) fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { directory } => {
            files::create_private_directory(directory.path())?;
            directory.generate_audit_key()?;
            print_line(directory.read_audit_public_key()?)?;
        }
        Command::Open { directory, report } => {
            let report = hex::decode(report.trim()).context("--report")?;
            print_line(serde_json::to_string(&open_sealed_report(&directory, &report)?)?)?;
        }
    }
    Ok(())
}

fn open_sealed_report(directory: &NodeDirectory, report: &[u8]) -> Result<Culprit> {
    let (attempt_id, slots) = parse_sealed_slots(report).with_context(|| {
        format!("--report: expected an attempt ID and whole slots, got {} bytes", report.len())
    })?;
    let key_path = directory.join(file_names::AUDIT_KEY);
    let audit_key = AuditSecretKey::from_bytes(&*files::read_hex_secret(&key_path)?);
    let (path, reason) = open_slots(&audit_key, attempt_id, slots);
    ensure!(
        reason.is_some() || !path.is_empty(),
        "the report is corrupt, or is sealed to another key than {}",
        key_path.display()
    );
    // A node further down may have an auditor of its own.
    let sealed_report =
        reason.is_none().then(|| export_sealed_slots(attempt_id, slots, path.len()).into());
    let reason = match reason {
        Some(Reason::DeadlineTooShort) => "late",
        reason => reason.map_or(UNDISCLOSED, Reason::as_str),
    };
    Ok(Culprit { path, reason: reason.into(), sealed_report })
}
