//! `nestsig enroll`.

use std::path::PathBuf;

use anyhow::Result;
use nestsig_ceremony::{Invitation, NodeDirectory, Review};
use nestsig_config::{HexBytes, files};

use crate::commands::print_line;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The signer's or group's directory.
    #[arg(long = "dir", value_name = "DIR")]
    directory: NodeDirectory,
    /// The invitation from the parent's owner.
    #[arg(long, value_name = "FILE")]
    invitation: PathBuf,
    /// The tree key, as confirmed with the other owners. Without it, nothing is enrolled.
    #[arg(long, value_name = "HEX")]
    tree_key: Option<HexBytes<33>>,
    /// Let this signer sign with a BIP-327 counterparty. This lowers the estimated security of its
    /// key, in every tree, to 86 bits.
    #[arg(long)]
    allow_counterparty: bool,
    /// Seal failure reports to this X25519 public key instead of the one in the invitation.
    #[arg(long, value_name = "HEX")]
    audit_key: Option<HexBytes<32>>,
    /// For a group, the invitation to create for its children's owners.
    #[arg(long, value_name = "FILE", requires = "tree_key")]
    output: Option<PathBuf>,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let mut invitation: Invitation = files::read_toml(&arguments.invitation)?;
    invitation.audit_public_key = arguments.audit_key.unwrap_or(invitation.audit_public_key);
    let review = arguments.directory.review_invitation(invitation)?;
    print_review(&review)?;
    let Some(tree_key) = arguments.tree_key else {
        print_line(
            "Not enrolled. Compare the tree key with the other owners, then add --tree-key.",
        )?;
        return Ok(());
    };
    review.accept_invitation(
        &tree_key,
        arguments.allow_counterparty,
        arguments.output.as_deref(),
    )?;
    print_line("Enrolled. A running node loads the change on SIGHUP.")
}

fn print_review(Review { invitation, own_key, tree_key, .. }: &Review) -> Result<()> {
    print_line(format!("tree:      {}", invitation.tree))?;
    print_line(format!("tree key:  {tree_key}"))?;
    print_line(format!("parent:    {}", invitation.parent))?;
    print_line(format!("audit key: {}", invitation.audit_public_key))?;
    for (level, keys) in invitation.key_path.iter().enumerate() {
        print_line(format!("children of level {level}:"))?;
        for key in keys {
            print_line(format!("  {key}{}", if key == own_key { " (this node)" } else { "" }))?;
        }
    }
    Ok(())
}
