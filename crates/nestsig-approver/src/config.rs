//! The approver's TOML file. `docs/approver.md` explains each field.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_config::{AuditLogConfig, ChannelRange, Name, files};
use serde::Deserialize;

const MAX_DERIVATION_COUNT: u32 = 1_000_000;

/// Its paths are resolved against the file's directory.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(skip)]
    pub(crate) directory: PathBuf,
    pub(crate) listen: SocketAddr,
    pub(crate) signers: Vec<Name>,
    pub(crate) enrollments: PathBuf,
    /// The SQLite file with the limits' usage and the channels.
    #[serde(default = "get_default_state_file")]
    pub state_file: PathBuf,
    #[serde(default = "get_default_audit_log")]
    pub(crate) audit_log: AuditLogConfig,
    #[serde(default)]
    pub(crate) network: Network,
    #[serde(default = "get_constant::<1_000>")]
    pub(crate) derivation_count: u32,
    pub(crate) wallet: Option<WalletConfig>,
    pub(crate) channels: Option<ChannelsConfig>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Network {
    #[default]
    Mainnet,
    Testnet,
    Signet,
    Regtest,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WalletConfig {
    pub(crate) allowed_destinations: Vec<String>,
    #[serde(default)]
    pub(crate) change: Vec<String>,
    pub(crate) daily_limit_sat: u64,
    pub(crate) max_fee_rate: u32,
    #[serde(default)]
    pub(crate) joint_channels: Vec<ChannelRange>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ChannelsConfig {
    pub(crate) basepoints_file: PathBuf,
    pub(crate) new_channels: Vec<ChannelRange>,
    pub(crate) existing_channels_file: Option<PathBuf>,
    pub(crate) close_destinations: Vec<String>,
    pub(crate) daily_limit_sat: u64,
    #[serde(default)]
    pub(crate) daily_funding_limit_sat: u64,
    pub(crate) max_fee_rate: u32,
    #[serde(default = "get_constant::<144>")]
    pub(crate) min_to_self_delay: u32,
    #[serde(default = "get_constant::<2_016>")]
    pub(crate) max_to_self_delay: u32,
    #[serde(default = "get_constant::<1_000_000>")]
    pub(crate) max_funding_count: u32,
}

pub(crate) fn contains_channel(ranges: &[ChannelRange], channel: u32) -> bool {
    ranges.iter().any(|range| (range.first..=range.last).contains(&channel))
}

fn get_constant<const VALUE: u32>() -> u32 {
    VALUE
}

fn get_default_state_file() -> PathBuf {
    "state.db".into()
}

fn get_default_audit_log() -> AuditLogConfig {
    AuditLogConfig { file: "audit.jsonl".into(), sync: true }
}

impl From<Network> for bitcoin::Network {
    fn from(network: Network) -> Self {
        match network {
            Network::Mainnet => Self::Bitcoin,
            Network::Testnet => Self::Testnet,
            Network::Signet => Self::Signet,
            Network::Regtest => Self::Regtest,
        }
    }
}

impl Config {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = files::read_toml(path)?;
        config.validate_fields().with_context(|| path.display().to_string())?;
        config.directory = files::get_parent_directory(path).into();
        let mut paths =
            vec![&mut config.enrollments, &mut config.state_file, &mut config.audit_log.file];
        if let Some(channels) = &mut config.channels {
            paths.push(&mut channels.basepoints_file);
            paths.extend(&mut channels.existing_channels_file);
        }
        paths.into_iter().for_each(|path| *path = config.directory.join(&path));
        Ok(config)
    }

    fn validate_fields(&self) -> Result<()> {
        let Self { signers, derivation_count, wallet, channels, .. } = self;
        ensure!(!signers.is_empty(), "signers: expected at least 1");
        ensure!(
            (1..=MAX_DERIVATION_COUNT).contains(derivation_count),
            "derivation_count: expected 1 to {MAX_DERIVATION_COUNT}, got {derivation_count}"
        );
        ensure!(wallet.is_some() || channels.is_some(), "expected [wallet], [channels] or both");
        let joint_ranges = wallet.iter().flat_map(|wallet| &wallet.joint_channels);
        let new_ranges = channels.iter().flat_map(|channels| &channels.new_channels);
        let ranges = joint_ranges.map(|range| ("wallet.joint_channels", range));
        for (field, ChannelRange { first, last }) in
            ranges.chain(new_ranges.map(|range| ("channels.new_channels", range)))
        {
            ensure!(first <= last, "{field}: expected first <= last, got {first} and {last}");
        }
        if let Some(ChannelsConfig { min_to_self_delay, max_to_self_delay, .. }) = channels {
            ensure!(
                min_to_self_delay <= max_to_self_delay,
                "channels: expected min_to_self_delay <= max_to_self_delay, got \
                 {min_to_self_delay} and {max_to_self_delay}"
            );
        }
        Ok(())
    }
}
