//! Reads the summary that stands for a transaction whose PSBT exceeds `policy_data`.
//! `docs/clients.md` defines its format.

use anyhow::{Context, Result, ensure};
use bitcoin::consensus::{self, Decodable};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Amount, TapSighash, TxOut};
use nestsig_proto::v1::ApproveRequest;

use crate::own_script::derive_own_script;
use crate::spend::{Spend, compute_spent_amount};

pub(crate) const SUMMARY_PREFIX: &[u8] = b"tsum\x01";

/// Offsets in BIP-341's preimage: epoch, hash type, version, lock time, the hashes of the outpoints,
/// amounts, scripts, sequences and outputs, spend type and input index.
const AMOUNTS_HASH_OFFSET: usize = 42;
const OUTPUTS_HASH_OFFSET: usize = 138;
const SPEND_TYPE_OFFSET: usize = 170;
const PREIMAGE_BYTES: usize = 175;

/// Checks that the request's message commits to the amounts and outputs in `summary`.
///
/// The inputs' scripts are not needed: the signature is valid only for an input that pays to the
/// key which the request selects.
pub(crate) fn verify_summary(request: &ApproveRequest, summary: &[u8]) -> Result<Spend> {
    let (preimage, mut rest) =
        summary.split_first_chunk::<PREIMAGE_BYTES>().context("the summary is truncated")?;
    ensure!(
        TapSighash::hash(preimage)[..] == request.message,
        "message is not the hash of the summary's preimage"
    );
    ensure!(
        matches!(preimage, [0, 0 | 1, ..]) && preimage[SPEND_TYPE_OFFSET] == 0,
        "expected a key path spend with SIGHASH_DEFAULT or SIGHASH_ALL"
    );
    let amounts = Vec::<u64>::consensus_decode(&mut rest).context("the summary's amounts")?;
    let outputs: Vec<TxOut> = consensus::deserialize(rest).context("the summary's outputs")?;
    ensure!(
        preimage[AMOUNTS_HASH_OFFSET..].starts_with(&hash_items(&amounts))
            && preimage[OUTPUTS_HASH_OFFSET..].starts_with(&hash_items(&outputs)),
        "message does not commit to the summary's amounts and outputs"
    );
    let own_script = derive_own_script(request)?;
    let amount =
        compute_spent_amount(amounts.into_iter().map(Amount::from_sat), &outputs, &own_script)?;
    // These fields determine the transaction, and are the same for all of its inputs.
    let transaction_hash = sha256::Hash::hash(&preimage[2..SPEND_TYPE_OFFSET]).to_byte_array();
    Ok(Spend { transaction_hash, amount })
}

fn hash_items(items: &[impl consensus::Encodable]) -> [u8; 32] {
    let bytes: Vec<_> = items.iter().flat_map(consensus::serialize).collect();
    sha256::Hash::hash(&bytes).to_byte_array()
}

#[cfg(test)]
mod tests {
    use bitcoin::secp256k1::constants::GENERATOR_X;
    use bitcoin::sighash::{Prevouts, SighashCache};
    use bitcoin::{TapSighashType, Transaction, TxIn, absolute, transaction};
    use nestsig_proto::v1::Taproot;

    use super::*;

    fn build_summary(sighash_type: TapSighashType) -> (ApproveRequest, Vec<u8>) {
        let tree_key = [&[2], &GENERATOR_X[..]].concat().into();
        let request =
            ApproveRequest { tree_key, taproot: Some(Taproot::BIP86), ..Default::default() };
        let script_pubkey = derive_own_script(&request).unwrap();
        let change = TxOut { value: Amount::from_sat(700), script_pubkey };
        let spent_outputs = [TxOut { value: Amount::from_sat(1_000), ..change.clone() }];
        let transaction = Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn::default()],
            output: vec![change],
        };
        let (mut summary, prevouts) = (Vec::new(), Prevouts::All(&spent_outputs));
        SighashCache::new(&transaction)
            .taproot_encode_signing_data_to(&mut summary, 0, &prevouts, None, None, sighash_type)
            .unwrap();
        let message = TapSighash::hash(&summary)[..].to_vec().into();
        summary.extend(consensus::serialize(&vec![1_000u64]));
        summary.extend(consensus::serialize(&transaction.output));
        (ApproveRequest { message, ..request }, summary)
    }

    #[test]
    fn every_byte_of_a_summary_is_checked() {
        let (request, summary) = build_summary(TapSighashType::Default);
        assert_eq!(verify_summary(&request, &summary).unwrap().amount, Amount::from_sat(300));
        for index in 0..summary.len() {
            let mut changed = summary.clone();
            changed[index] ^= 1;
            assert!(verify_summary(&request, &changed).is_err(), "byte {index}");
        }
    }

    /// Its preimage has the same length, but covers only one output.
    #[test]
    fn sighash_single_is_refused() {
        let (request, summary) = build_summary(TapSighashType::Single);
        assert!(
            verify_summary(&request, &summary).unwrap_err().to_string().contains("SIGHASH_ALL")
        );
    }
}
