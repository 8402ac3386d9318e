//! BOLT 3's construction of a commitment transaction, with the weights of `bolt-simple-taproot.md`.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::transaction::Version;
use bitcoin::{Amount, Sequence, Transaction, TxIn, TxOut};

use crate::error::{ensure_valid, require_field};
use crate::scripts::CommitmentKeys;
use crate::{ChannelParameters, Commitment, Htlc, Party, Result};

/// BOLT 2's limit on `max_accepted_htlcs`.
const MAX_HTLCS_PER_DIRECTION: usize = 483;
const NUMBER_MASK: u64 = (1 << 48) - 1;
const BASE_WEIGHT: u64 = 968;
const HTLC_WEIGHT: u64 = 172;
const ANCHOR_SAT: u64 = 330;

impl Commitment {
    /// Returns what we pay for the anchors and the fee, without the fee of incoming HTLCs.
    pub fn compute_local_cost(&self, channel: &ChannelParameters) -> Result<u64> {
        let (holder, _) = self.get_parties(channel)?;
        let outgoing_count =
            self.list_untrimmed_htlcs(holder).filter(|htlc| htlc.is_outgoing).count();
        Ok(if channel.is_opener { self.compute_opener_cost(outgoing_count) } else { 0 })
    }

    fn compute_opener_cost(&self, htlc_count: usize) -> u64 {
        let weight = BASE_WEIGHT + HTLC_WEIGHT * htlc_count as u64;
        u64::from(self.feerate_per_kw) * weight / 1000 + 2 * ANCHOR_SAT
    }

    /// Returns the side that can publish the commitment, and the other.
    fn get_parties<'a>(&self, channel: &'a ChannelParameters) -> Result<(&'a Party, &'a Party)> {
        let local = require_field("local", &channel.local)?;
        let remote = require_field("remote", &channel.remote)?;
        Ok(if self.is_local { (local, remote) } else { (remote, local) })
    }

    /// HTLC transactions pay no fee, so only the dust limit trims.
    fn list_untrimmed_htlcs(&self, holder: &Party) -> impl Iterator<Item = &Htlc> + Clone {
        self.htlcs.iter().filter(|htlc| htlc.amount_msat / 1000 >= holder.dust_limit_sat)
    }

    /// Returns the transaction, and the amount of our balance's output in it.
    pub(crate) fn build_transaction(
        &self,
        channel: &ChannelParameters,
    ) -> Result<(Transaction, u64)> {
        self.validate_fields(channel.capacity_sat)?;
        let (holder, other) = self.get_parties(channel)?;
        let delay_blocks = other.to_self_delay;
        ensure_valid!(
            delay_blocks <= 0xffff,
            "to_self_delay: expected 16 bits, got {delay_blocks}"
        );
        let keys = CommitmentKeys::derive(holder, other, &self.per_commitment_point)?;
        let create_output =
            |sat, script_pubkey| TxOut { value: Amount::from_sat(sat), script_pubkey };

        let htlcs = self.list_untrimmed_htlcs(holder);
        let mut outputs = Vec::new();
        if htlcs.clone().next().is_some() {
            let keys = keys.derive_htlc_keys(holder, other)?;
            outputs.extend(htlcs.map(|htlc| {
                let script = keys.build_htlc(htlc, htlc.is_outgoing == self.is_local);
                create_output(htlc.amount_msat / 1000, script)
            }));
        }
        let htlc_count = outputs.len();
        let mut local_output_sat = 0;
        for (is_local, balance_msat) in
            [(true, self.local_balance_msat), (false, self.remote_balance_msat)]
        {
            let cost_sat = if is_local == channel.is_opener {
                self.compute_opener_cost(htlc_count)
            } else {
                0
            };
            let amount_sat = (balance_msat / 1000).saturating_sub(cost_sat);
            let (is_holder, has_output) =
                (is_local == self.is_local, amount_sat >= holder.dust_limit_sat);
            if has_output {
                let script = if is_holder {
                    keys.build_to_local(delay_blocks)
                } else {
                    keys.build_to_remote()
                };
                outputs.push(create_output(amount_sat, script));
                if is_local {
                    local_output_sat = amount_sat;
                }
            }
            if has_output || htlc_count > 0 {
                outputs.push(create_output(ANCHOR_SAT, keys.build_anchor(is_holder)));
            }
        }
        // By amount, then by script. The BOLT's tie-break by expiry only exchanges equal outputs.
        outputs.sort();

        let (opener, acceptor) =
            if channel.is_opener == self.is_local { (holder, other) } else { (other, holder) };
        let obscured_number = self.number ^ compute_obscuring_factor(opener, acceptor);
        let [upper_bits, lower_bits] =
            [24, 0].map(|shift| (obscured_number >> shift) as u32 & 0x00ff_ffff);
        let transaction = Transaction {
            version: Version::TWO,
            lock_time: LockTime::from_consensus(0x2000_0000 | lower_bits),
            input: vec![TxIn {
                previous_output: channel.get_outpoint()?,
                sequence: Sequence(0x8000_0000 | upper_bits),
                ..TxIn::default()
            }],
            output: outputs,
        };
        Ok((transaction, local_output_sat))
    }

    fn validate_fields(&self, capacity_sat: u64) -> Result<()> {
        let Self { number, htlcs, .. } = self;
        ensure_valid!(*number <= NUMBER_MASK, "number: expected 48 bits, got {number}");
        let outgoing_count = htlcs.iter().filter(|htlc| htlc.is_outgoing).count();
        let htlc_count = outgoing_count.max(htlcs.len() - outgoing_count);
        ensure_valid!(
            htlc_count <= MAX_HTLCS_PER_DIRECTION,
            "htlcs: expected at most {MAX_HTLCS_PER_DIRECTION} each way, got {htlc_count}"
        );
        for length in htlcs.iter().map(|htlc| htlc.payment_hash.len()) {
            ensure_valid!(length == 32, "payment_hash: expected 32 bytes, got {length}");
        }
        let amounts = htlcs.iter().map(|htlc| htlc.amount_msat);
        let amounts = amounts.chain([self.local_balance_msat, self.remote_balance_msat]);
        let total_msat: u128 = amounts.map(u128::from).sum();
        ensure_valid!(
            total_msat == u128::from(capacity_sat) * 1000,
            "the balances and HTLCs: expected a total of {capacity_sat} sat, got {total_msat} msat"
        );
        Ok(())
    }
}

fn compute_obscuring_factor(opener: &Party, acceptor: &Party) -> u64 {
    let basepoints = [&opener.payment_basepoint[..], &acceptor.payment_basepoint].concat();
    let hash = sha256::Hash::hash(&basepoints).to_byte_array();
    hash[26..].iter().fold(0, |factor, byte| factor << 8 | u64::from(*byte))
}
