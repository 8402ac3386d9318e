//! `nestsig enroll`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use nestsig_ceremony::{Invitation, NodeDirectory, Review};
use nestsig_config::{HexBytes, files};

use super::options::write_output;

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
    print_review(&review);
    let Some(tree_key) = arguments.tree_key else {
        println!("Not enrolled. Compare the tree key with the other owners, then add --tree-key.");
        return Ok(());
    };
    ensure!(
        review.child_invitation.is_some() == arguments.output.is_some(),
        "--output is required for a group and not accepted for a signer"
    );
    review.accept_invitation(&tree_key, arguments.allow_counterparty)?;
    if let Some((invitation, output)) = review.child_invitation.zip(arguments.output) {
        write_output(&output, &files::encode_toml(&invitation)?)?;
    }
    println!("Enrolled. A running node loads the change on SIGHUP.");
    Ok(())
}

fn print_review(Review { invitation, own_key, tree_key, .. }: &Review) {
    println!("tree:      {}", invitation.tree);
    println!("tree key:  {tree_key}");
    println!("parent:    {}", invitation.parent);
    println!("audit key: {}", invitation.audit_public_key);
    for (level, keys) in invitation.key_path.iter().enumerate() {
        println!("children of level {level}:");
        for key in keys {
            println!("  {key}{}", if key == own_key { " (this node)" } else { "" });
        }
    }
}
