//! `nestsig enroll`.

use std::path::PathBuf;

use anyhow::Result;
use nestsig_ceremony::{EnrollmentOptions, NodeDirectory, Review};
use nestsig_config::{HexBytes, files};

use crate::commands::{print_line, print_warning};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The signer's, device's or group's directory.
    #[arg(long = "dir", value_name = "DIR")]
    directory: NodeDirectory,
    /// The invitation from the parent's owner.
    #[arg(long, value_name = "FILE")]
    invitation: PathBuf,
    /// The tree key, as confirmed with the other owners. Without it, nothing is enrolled.
    #[arg(long, value_name = "HEX")]
    tree_key: Option<HexBytes<33>>,
    /// Let this signer sign with a BIP-327 counterparty. This lowers the estimated security of its
    /// key, in every tree, to 86 bits. A repeat keeps the setting unless it is given.
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    allow_counterparty: Option<bool>,
    /// Seal failure reports to this X25519 public key instead of the one in the invitation. A repeat keeps it.
    #[arg(long, value_name = "HEX")]
    audit_key: Option<HexBytes<32>>,
    /// For a group, the invitation to create for its children's owners.
    #[arg(long, value_name = "FILE", requires = "tree_key")]
    output: Option<PathBuf>,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let Arguments { directory, invitation, tree_key, allow_counterparty, audit_key, output } =
        arguments;
    let options = EnrollmentOptions { allow_counterparty, audit_key };
    let review = directory.review_invitation(&files::read_toml(&invitation)?, &options)?;
    print_review(&review)?;
    review.warnings.iter().for_each(print_warning);
    let Some(tree_key) = tree_key else {
        return print_line(
            "Not enrolled. Compare the tree key with the other owners, then add --tree-key.",
        );
    };
    review.accept_invitation(&tree_key, output.as_deref())?;
    print_line("Enrolled. A running node loads the change on SIGHUP.")
}

fn print_review(Review { enrollment, own_key, tree_key, .. }: &Review) -> Result<()> {
    let origin = if enrollment.has_own_audit_key { " (your own)" } else { "" };
    print_line(format!("tree:      {}", enrollment.tree))?;
    print_line(format!("tree key:  {tree_key}"))?;
    print_line(format!("parent:    {}", enrollment.parent.as_deref().unwrap_or_default()))?;
    print_line(format!("audit key: {}{origin}", enrollment.audit_public_key))?;
    print_line(format!("allows counterparty sessions: {}", enrollment.allow_counterparty))?;
    for (level, keys) in enrollment.key_path.iter().enumerate() {
        print_line(format!("children of level {level}:"))?;
        for key in keys {
            print_line(format!("  {key}{}", if key == own_key { " (this node)" } else { "" }))?;
        }
    }
    Ok(())
}
