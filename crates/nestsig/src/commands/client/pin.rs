//! `nestsig pin`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use nestsig_ceremony::Invitation;
use nestsig_client::ClusterFile;
use nestsig_config::files;
use nestsig_musig::PublicKey;

use super::print_line;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The cluster file to change.
    #[arg(long, value_name = "FILE", env = "NESTSIG_CLUSTER")]
    cluster: PathBuf,
    /// An invitation to the tree, from any level. Repeatable.
    #[arg(long = "invitation", value_name = "FILE", required = true)]
    invitations: Vec<PathBuf>,
    /// Fail unless this is the tree's key, as its signers' owners confirmed it.
    #[arg(long, value_name = "HEX")]
    tree_key: Option<PublicKey>,
}

pub(super) fn run(Arguments { cluster: path, invitations, tree_key }: Arguments) -> Result<()> {
    let invitations = invitations.iter().map(|path| files::read_toml::<Invitation>(path));
    let invitations = invitations.collect::<Result<Vec<_>, _>>()?;
    let _lock = files::lock_files([&path])?;
    let mut cluster = ClusterFile::load_verbatim(&path)?;
    let pins = cluster.trees.get_or_insert_default();
    let mut lines = Vec::new();
    for invitation in invitations {
        let (tree, top_node) = (&invitation.tree, invitation.compute_tree_key()?);
        let pinned_key = pins.get_top_node(tree).ok().map(|pinned| pinned.key());
        let actual = top_node.key();
        for (source, expected) in [("--tree-key", tree_key), ("its existing pin", pinned_key)] {
            let expected = expected.unwrap_or(actual);
            ensure!(
                expected == actual,
                "key of tree `{tree}`: expected {expected} from {source}, got {actual}"
            );
        }
        pins.insert_tree(tree, top_node.child_keys().iter().map(PublicKey::to_bytes));
        lines.push(format!("{tree}  {}", pins.get_top_node(tree)?.key()));
    }
    files::replace_public_file(&path, serde_json::to_string_pretty(&cluster)? + "\n")?;
    print_line(lines.join("\n"))
}
