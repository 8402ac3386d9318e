//! The `nestsig store` commands for a replicated store.

use std::path::PathBuf;

use anyhow::Result;
use nestsig_config::{Address, CoordinatorConfig};
use nestsig_raft::{AdminClient, MemberId, MemberReport};
use nestsig_server::store_settings::create_admin_client;

use crate::commands::print_line;

pub(super) const START_ADVICE: &str =
    "Start every member, the others with empty store directories.";

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the members of a replicated store.
    ///
    /// A member's state is `leader`, `follower`, `rejoining`, `catching_up` or `no_leader`.
    Members {
        #[command(flatten)]
        config: ConfigFile,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Copy the store to a running coordinator, and then make it a voting member.
    Add {
        #[command(flatten)]
        config: ConfigFile,
        #[command(flatten)]
        member: NewMember,
    },
    /// Remove a member, running or not.
    ///
    /// A majority of the remaining voters must be `leader` or `follower` within 30 s.
    Remove {
        #[command(flatten)]
        config: ConfigFile,
        /// The ID of the member to remove.
        #[arg(long)]
        id: MemberId,
    },
    /// Add a member, and then remove another.
    Replace {
        #[command(flatten)]
        config: ConfigFile,
        /// The ID of the member to remove.
        #[arg(long)]
        old_id: MemberId,
        #[command(flatten)]
        member: NewMember,
    },
}

#[derive(clap::Args)]
pub(crate) struct ConfigFile {
    /// A coordinator's configuration file.
    #[arg(long = "config", value_name = "FILE")]
    path: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct NewMember {
    /// The `store.member_id` of the new coordinator.
    #[arg(long)]
    id: MemberId,
    /// The address of the new coordinator's `store.listen` socket.
    #[arg(long, value_name = "HOST:PORT")]
    address: Address,
}

impl ConfigFile {
    fn create_client(&self) -> Result<AdminClient> {
        create_admin_client(&CoordinatorConfig::load(&self.path)?)
    }
}

#[tokio::main(flavor = "current_thread")]
pub(super) async fn run(command: Command) -> Result<()> {
    const UPDATE_ADVICE: &str = "Update store.members in each coordinator's configuration.";
    match command {
        Command::Members { config, json } => {
            let members = config.create_client()?.list_members().await?;
            match json {
                true => print_line(serde_json::to_string_pretty(&members)?)?,
                false => print_members(&members)?,
            }
        }
        Command::Add { config, member: NewMember { id, address } } => {
            config.create_client()?.add_member(id, &address).await?;
            print_line(format!("Added member {id}. {UPDATE_ADVICE}"))?;
        }
        Command::Remove { config, id } => {
            config.create_client()?.remove_member(id).await?;
            print_line(format!("Removed member {id}. {UPDATE_ADVICE}"))?;
        }
        Command::Replace { config, old_id, member: NewMember { id, address } } => {
            config.create_client()?.replace_member(old_id, id, &address).await?;
            print_line(format!("Replaced member {old_id} with member {id}. {UPDATE_ADVICE}"))?;
        }
    }
    Ok(())
}

fn print_members(members: &[MemberReport]) -> Result<()> {
    let width = members.iter().map(|member| member.address.len()).max().unwrap_or(0);
    print_line(format!(
        "{:<4} {:width$}  {:<8} {:>6} {:>12}  STATE",
        "ID", "ADDRESS", "ROLE", "TERM", "INDEX"
    ))?;
    for member in members {
        let role = if member.is_voter { "voter" } else { "learner" };
        let [term, index] = [member.last_log_term, member.last_log_index]
            .map(|number| number.map_or("-".to_owned(), |number| number.to_string()));
        let state = match member.phase {
            Some(phase) => phase.to_string(),
            None => format!("unreachable: {}", member.error.as_deref().unwrap_or_default()),
        };
        let MemberReport { id, address, .. } = member;
        print_line(format!("{id:<4} {address:width$}  {role:<8} {term:>6} {index:>12}  {state}"))?;
    }
    Ok(())
}
