//! Three tables of bindings in one process, so that the self-test runs their derivation and their HMAC.

use anyhow::{Context, Result, bail};
use nestsig_signer_core::table::{BindingTable, EntryId, REPLICA_COUNT, TableOutput};
use nestsig_signer_core::{
    Chain, NonceSource, ReleasedSignature, SigningKey, UnboundSignature, compute_next_head,
};

/// The first table is the one that signs. All share one chain, whose extensions count as acknowledged at once.
pub(super) struct Replicas<T> {
    tables: Vec<BindingTable<T>>,
}

impl<T> Replicas<T> {
    /// Returns replicas that have a common table.
    pub(super) fn start(
        key: &SigningKey,
        source: &mut NonceSource,
        chain: &mut Chain<T>,
    ) -> Result<Self> {
        let tables =
            (0..REPLICA_COUNT as u8).filter_map(|index| BindingTable::new(key.clone(), index, 0));
        let mut replicas = Self { tables: tables.collect() };
        replicas.tables.iter_mut().for_each(|table| table.start_member(chain, source));
        replicas.exchange_frames(chain)?;
        Ok(replicas)
    }

    pub(super) fn open_entries(&mut self, count: usize) -> Result<Vec<EntryId>> {
        let entry_ids: Option<_> = (0..count).map(|_| self.tables[0].open_entry(&[])).collect();
        entry_ids.context("the replicas have no common table of bindings")
    }

    pub(super) fn release_signatures(
        &mut self,
        chain: &mut Chain<T>,
        signatures: Vec<UnboundSignature<T>>,
    ) -> Result<Vec<(T, ReleasedSignature)>> {
        signatures.into_iter().for_each(|signature| self.tables[0].bind_signature(signature));
        self.exchange_frames(chain)
    }

    /// Delivers frames until none is left, and returns the released signatures.
    fn exchange_frames(&mut self, chain: &mut Chain<T>) -> Result<Vec<(T, ReleasedSignature)>> {
        let (mut signatures, mut has_frames) = (Vec::new(), true);
        while std::mem::take(&mut has_frames) {
            for sender in 0..REPLICA_COUNT {
                if let Some(extension) = self.tables[sender].create_checkpoint(chain, &[0, 1, 2]) {
                    let head = compute_next_head(&extension.previous_head, &extension.batch_digest);
                    chain.acknowledge_head(&head, |_, _| {});
                    self.tables[sender].release_checkpoints(chain);
                }
                while let Some(output) = self.tables[sender].pop_output() {
                    match output {
                        TableOutput::Frame { peer, bytes } => {
                            has_frames = true;
                            for (index, table) in (0..).zip(&mut self.tables) {
                                if peer.map_or(usize::from(index) != sender, |peer| peer == index) {
                                    table.handle_frame(&bytes)?;
                                }
                            }
                        }
                        TableOutput::Signed(request, signature) => {
                            signatures.push((request, signature))
                        }
                        TableOutput::Failed(_, failure) => bail!("binding failed: {failure:?}"),
                        TableOutput::Ended(cause) => bail!("a table was dropped: {cause:?}"),
                        TableOutput::Joined => {}
                    }
                }
            }
        }
        Ok(signatures)
    }
}
