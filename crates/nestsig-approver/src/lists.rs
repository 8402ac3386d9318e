//! The files with one entry per line.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use nestsig_config::{ChannelRange, files};
use rayon::prelude::*;

use crate::config::contains_channel;

/// Parses the fields of each line. `#` starts a comment.
pub(crate) fn read_lines<T: Send>(
    path: &Path,
    parse_fields: impl Fn(&[&str]) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let text = files::read_text(path)?;
    let lines = Vec::from_iter(text.lines().flat_map(|line| line.split('\r')));
    let results = lines.into_par_iter().enumerate().filter_map(|(index, line)| {
        let fields = Vec::from_iter(line.split('#').next()?.split_whitespace());
        let describe_line = || format!("{}, line {}", path.display(), index + 1);
        (!fields.is_empty()).then(|| parse_fields(&fields).with_context(describe_line))
    });
    results.collect()
}

/// Our balance in satoshis, by funding output and key index.
#[derive(Default)]
pub(crate) struct ExistingChannels(HashMap<OutPoint, Vec<(u32, u64)>>);

impl ExistingChannels {
    /// Rejects a key index of either range. Otherwise a line with a wrong outpoint would leave the
    /// channel's balance to its first commitment, and the wallet's rules would overrule a right one.
    pub(crate) fn read_file(
        path: &Path,
        new_channels: &[ChannelRange],
        joint_channels: &[ChannelRange],
    ) -> Result<Self> {
        let entries = read_lines(path, |fields| {
            let [channel, outpoint, balance] = fields else {
                bail!(
                    "expected KEY_INDEX TXID:OUTPUT_INDEX OUR_BALANCE_SAT, got {} fields",
                    fields.len()
                );
            };
            let channel = channel.parse().context("KEY_INDEX")?;
            for (field, ranges) in
                [("channels.new_channels", new_channels), ("wallet.joint_channels", joint_channels)]
            {
                ensure!(
                    !contains_channel(ranges, channel),
                    "KEY_INDEX: {channel} is an existing channel's, so remove it from {field}"
                );
            }
            let outpoint: OutPoint = outpoint.parse().context("TXID:OUTPUT_INDEX")?;
            Ok((outpoint, channel, balance.parse().context("OUR_BALANCE_SAT")?))
        })?;
        let mut channels = Self::default();
        for (outpoint, channel, balance_sat) in entries {
            let ends = channels.0.entry(outpoint).or_default();
            let is_new = ends.iter().all(|(listed, _)| *listed != channel);
            ensure!(is_new, "{}: {outpoint} appears twice", path.display());
            ends.push((channel, balance_sat));
        }
        Ok(channels)
    }

    pub(crate) fn count_outputs(&self) -> usize {
        self.0.len()
    }

    /// Fails if the output is listed with another key index or byte order, since it is not new.
    pub(crate) fn find_balance(&self, channel: u32, outpoint: OutPoint) -> Result<Option<u64>> {
        if let Some(ends) = self.0.get(&outpoint) {
            let end = ends.iter().find(|(listed, _)| *listed == channel).with_context(|| {
                format!("channels.existing_channels_file lists {outpoint}, but not with the key index {channel}")
            })?;
            return Ok(Some(end.1));
        }
        let mut bytes = outpoint.txid.to_byte_array();
        bytes.reverse();
        let reversed = OutPoint { txid: Txid::from_byte_array(bytes), ..outpoint };
        ensure!(
            !self.0.contains_key(&reversed),
            "channels.existing_channels_file: expected {outpoint}, in a block explorer's byte order, got {reversed}"
        );
        Ok(None)
    }
}
