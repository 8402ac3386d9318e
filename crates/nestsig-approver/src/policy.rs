//! The configuration with its lists loaded. A reload replaces it whole.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bitcoin::{Network, Script};
use nestsig_config::{Name, read_enrollments};
use nestsig_host::settings::parse_key;
use nestsig_musig::{GroupKey, PublicKey};
use rayon::prelude::*;

use crate::config::{ChannelsConfig, Config, WalletConfig, contains_channel};
use crate::destinations::{Destinations, Expansions};
use crate::lists::{ExistingChannels, read_lines};
use crate::state::Limits;

/// In `allowed_destinations`, stands for every script.
const ANY_DESTINATION: &str = "*";

/// A party's revocation, payment, delayed payment and HTLC basepoints, concatenated.
pub(crate) type Basepoints = Vec<u8>;

/// The rules that an [`Approver`](crate::Approver) applies.
pub struct Policy {
    pub(crate) signers: Vec<Name>,
    pub(crate) network: Network,
    /// The top node of each enrolled tree, by the tree's key.
    pub(crate) trees: HashMap<[u8; 33], GroupKey>,
    pub(crate) wallet: Option<WalletPolicy>,
    pub(crate) channels: Option<ChannelPolicy>,
}

pub(crate) struct WalletPolicy {
    pub(crate) config: WalletConfig,
    /// `None` allows any.
    pub(crate) allowed_destinations: Option<Destinations>,
    pub(crate) change: Destinations,
}

pub(crate) struct ChannelPolicy {
    pub(crate) config: ChannelsConfig,
    pub(crate) basepoints: HashSet<Basepoints>,
    pub(crate) existing_channels: ExistingChannels,
    close_destinations: Destinations,
}

impl Policy {
    /// Reads the files that `config` names, and expands its descriptors.
    pub fn load(config: &Config) -> Result<Self> {
        Self::load_with_expansions(config, &Expansions::new())
    }

    /// Like [`Self::load`], but takes the scripts of unchanged descriptors from `self`.
    pub fn reload(&self, config: &Config) -> Result<Self> {
        let wallet_lists = (self.wallet.iter())
            .flat_map(|wallet| wallet.allowed_destinations.iter().chain([&wallet.change]));
        let lists = self.channels.iter().map(|channels| &channels.close_destinations);
        let expansions = lists.chain(wallet_lists).flat_map(|list| list.expansions.clone());
        Self::load_with_expansions(config, &expansions.collect())
    }

    fn load_with_expansions(config: &Config, previous: &Expansions) -> Result<Self> {
        let network = config.network.into();
        let parse_destinations = |field, entries: &[String]| {
            Destinations::parse(field, entries, network, config.derivation_count, previous)
        };
        let wallet = config.wallet.clone().map(|config| {
            let allowed_destinations = (config.allowed_destinations != [ANY_DESTINATION])
                .then(|| {
                    parse_destinations("wallet.allowed_destinations", &config.allowed_destinations)
                })
                .transpose()?;
            let change = parse_destinations("wallet.change", &config.change)?;
            anyhow::Ok(WalletPolicy { config, allowed_destinations, change })
        });
        let joint_channels =
            config.wallet.as_ref().map_or(&[][..], |wallet| &wallet.joint_channels);
        let channels = config.channels.clone().map(|config| {
            let existing_channels = (config.existing_channels_file.as_deref()).map(|path| {
                ExistingChannels::read_file(path, &config.new_channels, joint_channels)
            });
            anyhow::Ok(ChannelPolicy {
                basepoints: HashSet::from_iter(read_lines(
                    &config.basepoints_file,
                    parse_basepoints,
                )?),
                existing_channels: existing_channels.transpose()?.unwrap_or_default(),
                close_destinations: parse_destinations(
                    "channels.close_destinations",
                    &config.close_destinations,
                )?,
                config,
            })
        });
        Ok(Self {
            signers: config.signers.clone(),
            network,
            trees: read_trees(&config.enrollments)?,
            wallet: wallet.transpose()?,
            channels: channels.transpose()?,
        })
    }

    pub(crate) fn get_limits(&self) -> Limits {
        let channels = self.channels.as_ref().map(|channels| &channels.config);
        Limits {
            wallet_sat: self.wallet.as_ref().map_or(0, |wallet| wallet.config.daily_limit_sat),
            channels_sat: channels.map_or(0, |config| config.daily_limit_sat),
            funding_sat: channels.map_or(0, |config| config.daily_funding_limit_sat),
            funding_count: channels.map_or(0, |config| config.max_funding_count.into()),
        }
    }

    /// Returns whether a channel's funds stay the owner's when they go to `script`.
    pub(crate) fn is_close_destination(&self, script: &Script) -> bool {
        self.channels.iter().any(|channels| channels.close_destinations.contains_script(script))
            || self.wallet.iter().any(|wallet| wallet.change.contains_script(script))
    }

    /// Returns whether the 2-of-2 keys with the index `channel` belong to the wallet.
    pub(crate) fn is_joint_channel(&self, channel: u32) -> bool {
        self.wallet.iter().any(|wallet| contains_channel(&wallet.config.joint_channels, channel))
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "trees: {}", self.trees.len())?;
        if let Some(WalletPolicy { allowed_destinations, change, .. }) = &self.wallet {
            let allowed = allowed_destinations.as_ref();
            let allowed = allowed.map_or("any".into(), |list| list.count_scripts().to_string());
            write!(
                formatter,
                ", allowed scripts: {allowed}, change scripts: {}",
                change.count_scripts()
            )?;
        }
        if let Some(ChannelPolicy { basepoints, existing_channels, .. }) = &self.channels {
            let (set_count, channel_count) = (basepoints.len(), existing_channels.count_outputs());
            write!(formatter, ", basepoint sets: {set_count}, existing channels: {channel_count}")?;
        }
        Ok(())
    }
}

fn read_trees(path: &Path) -> Result<HashMap<[u8; 33], GroupKey>> {
    let trees = read_enrollments(path)?.into_par_iter().map(|enrollment| {
        let build_top_node = || {
            let keys = enrollment.key_path.first().context("key_path is empty")?;
            anyhow::Ok(GroupKey::new(keys.iter().map(parse_key).collect::<Result<Vec<_>>>()?)?)
        };
        let top = build_top_node()
            .with_context(|| format!("{}: tree `{}`", path.display(), enrollment.tree))?;
        Ok((top.key().to_bytes(), top))
    });
    trees.collect()
}

fn parse_basepoints(fields: &[&str]) -> Result<Basepoints> {
    ensure!(fields.len() == 4, "expected 4 basepoints, got {}", fields.len());
    let points = fields.iter().map(|field| {
        let bytes = hex::FromHex::from_hex(field).context("expected 33 bytes in hex")?;
        Ok(PublicKey::from_bytes(&bytes)?.to_bytes())
    });
    Ok(points.collect::<Result<Vec<_>>>()?.concat())
}
