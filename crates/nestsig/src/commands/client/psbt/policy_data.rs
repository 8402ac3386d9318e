//! What a signer's approver gets to see of a transaction. `docs/policy.md` defines the formats.

use std::sync::Once;

use anyhow::Result;
use bitcoin::{Psbt, Transaction, TxOut, VarInt, consensus};
use nestsig_client::Bytes;
use nestsig_wire::{MAX_BASIC_POLICY_DATA_BYTES, MAX_POLICY_DATA_BYTES};

/// The last byte is the format's version.
const SUMMARY_PREFIX: &[u8] = b"tsum\x01";
/// The length of a BIP-341 key path preimage with `SIGHASH_DEFAULT` or `SIGHASH_ALL`.
const PREIMAGE_BYTES: usize = 175;

/// The most complete form of a transaction that fits in `policy_data`.
pub(super) enum PolicyData {
    /// A PSBT with only the `witness_utxo` of each input, which takes 88 bytes per input.
    Psbt(Bytes),
    /// The inputs' amounts and the outputs, which take 8 bytes per input.
    Summary(Vec<u8>),
    TooLarge,
}

impl PolicyData {
    pub(super) fn new(transaction: &Transaction, spent_outputs: &[TxOut]) -> Result<Self> {
        let mut psbt = Psbt::from_unsigned_tx(transaction.clone())?;
        for (input, output) in psbt.inputs.iter_mut().zip(spent_outputs) {
            input.witness_utxo = Some(output.clone());
        }
        let psbt = psbt.serialize();
        // Each input's session carries it, and a device may accept no more.
        if psbt.len() <= MAX_BASIC_POLICY_DATA_BYTES {
            return Ok(Self::Psbt(psbt.into()));
        }
        let mut summary = consensus::serialize(&VarInt::from(spent_outputs.len()));
        summary.extend(spent_outputs.iter().flat_map(|output| output.value.to_sat().to_le_bytes()));
        summary.extend(consensus::serialize(&transaction.output));
        let size = SUMMARY_PREFIX.len() + PREIMAGE_BYTES + summary.len();
        if size <= MAX_POLICY_DATA_BYTES {
            return Ok(Self::Summary(summary));
        }
        crate::commands::print_warning(format!(
            "the transaction's summary has {size} bytes, but policy_data holds at most \
             {MAX_POLICY_DATA_BYTES}; a signer whose approver needs it will refuse"
        ));
        Ok(Self::TooLarge)
    }

    pub(super) fn encode_for_input(&self, preimage: &[u8]) -> Option<Bytes> {
        match self {
            Self::Psbt(psbt) => Some(psbt.clone()),
            Self::Summary(summary) if preimage.len() == PREIMAGE_BYTES => {
                Some([SUMMARY_PREFIX, preimage, summary].concat().into())
            }
            Self::Summary(_) => {
                static WARNING: Once = Once::new();
                WARNING.call_once(|| {
                    crate::commands::print_warning(
                        "a summary cannot describe an input's sighash type, so its policy_data is \
                         absent; a signer whose approver needs it will refuse",
                    );
                });
                None
            }
            Self::TooLarge => None,
        }
    }
}
