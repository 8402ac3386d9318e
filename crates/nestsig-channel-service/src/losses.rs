//! Keeps each lost nonce's channel until the node reconnects it, so that a broken stream drops no report.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::Stream;
use nestsig_channel::{ChannelId, ChannelSigner};
use tokio::sync::watch;

const ERROR_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Reports {
    count: u64,
    /// The index of each channel's latest report.
    indexes: HashMap<ChannelId, u64>,
}

#[derive(Default)]
pub(crate) struct LostChannels(watch::Sender<Reports>);

impl LostChannels {
    pub(crate) async fn collect_losses(&self, signer: &ChannelSigner) -> Infallible {
        loop {
            match signer.wait_for_lost_nonces().await {
                Ok(channels) => self.0.send_modify(|Reports { count, indexes }| {
                    indexes.extend(channels.into_iter().map(|channel| (channel, *count)));
                    *count += 1;
                }),
                Err(error) => {
                    tracing::warn!(%error, "cannot watch the reserved nonces");
                    tokio::time::sleep(ERROR_DELAY).await;
                }
            }
        }
    }

    pub(crate) fn get_report_count(&self) -> u64 {
        self.0.borrow().count
    }

    /// Removes the report of `channel` if it is among the first `report_count`.
    pub(crate) fn remove_channel(&self, channel: ChannelId, report_count: u64) {
        self.0.send_if_modified(|Reports { indexes, .. }| {
            if indexes.get(&channel).is_some_and(|index| *index < report_count) {
                indexes.remove(&channel);
            }
            false
        });
    }

    /// Yields the present channels, and then the added ones.
    pub(crate) fn subscribe(&self) -> impl Stream<Item = Vec<ChannelId>> + use<> {
        futures::stream::unfold((self.0.subscribe(), 0), |(mut receiver, sent_count)| async move {
            let is_unsent = |index: &u64| *index >= sent_count;
            let (channels, count) = {
                let reports = receiver.wait_for(|reports| reports.indexes.values().any(is_unsent));
                let reports = reports.await.ok()?;
                let unsent = reports.indexes.iter().filter(|(_, index)| is_unsent(index));
                (unsent.map(|(channel, _)| *channel).collect(), reports.count)
            };
            Some((channels, (receiver, count)))
        })
    }
}
