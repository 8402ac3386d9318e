//! Transactions with one Taproot input, and their verification by Bitcoin Core's interpreter.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, anyhow, ensure};
use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::key::TweakedPublicKey;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, OutPoint, Psbt, Script, ScriptBuf, TapSighashType, Transaction, TxIn, TxOut, Txid,
    Witness, XOnlyPublicKey, consensus,
};

/// An unspent output.
#[derive(Clone)]
pub(crate) struct Utxo {
    pub outpoint: OutPoint,
    pub output: TxOut,
}

/// An unsigned transaction, and the output that its only input spends.
#[derive(Clone)]
pub(crate) struct Spend {
    pub transaction: Transaction,
    spent_output: TxOut,
}

impl Spend {
    pub(crate) fn new(utxo: &Utxo, outputs: Vec<TxOut>) -> Self {
        let transaction = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![TxIn { previous_output: utxo.outpoint, ..TxIn::default() }],
            output: outputs,
        };
        Self { transaction, spent_output: utxo.output.clone() }
    }

    /// Returns the BIP-341 signature hash for the key path, or for the leaf `script`.
    pub(crate) fn compute_sighash(&self, script: Option<&Script>) -> Result<[u8; 32]> {
        const NO_CODE_SEPARATOR: u32 = u32::MAX;
        let sighash = SighashCache::new(&self.transaction).taproot_signature_hash(
            0,
            &Prevouts::All(&[&self.spent_output]),
            None,
            script.map(|script| (script.tapscript_leaf_hash(), NO_CODE_SEPARATOR)),
            TapSighashType::Default,
        )?;
        Ok(sighash.to_byte_array())
    }

    pub(crate) fn encode_psbt(&self) -> Result<Vec<u8>> {
        let mut psbt = Psbt::from_unsigned_tx(self.transaction.clone())?;
        psbt.inputs[0].witness_utxo = Some(self.spent_output.clone());
        Ok(psbt.serialize())
    }

    pub(crate) fn find_output(&self, script: &Script) -> Result<Utxo> {
        let (index, output) = std::iter::zip(0.., &self.transaction.output)
            .find(|(_, output)| output.script_pubkey == *script)
            .ok_or_else(|| anyhow!("the transaction has no output with the script {script}"))?;
        let outpoint = OutPoint::new(self.transaction.compute_txid(), index);
        Ok(Utxo { outpoint, output: output.clone() })
    }

    pub(crate) fn run_interpreter(&self, witness: &[Vec<u8>]) -> Result<()> {
        let mut transaction = self.transaction.clone();
        transaction.input[0].witness = Witness::from_slice(witness);
        let TxOut { script_pubkey, value } = &self.spent_output;
        // Without the spent outputs, the library skips Taproot rules and accepts any witness.
        let spent_outputs = [bitcoinconsensus::Utxo {
            script_pubkey: script_pubkey.as_bytes().as_ptr(),
            script_pubkey_len: script_pubkey.len().try_into()?,
            value: value.to_sat().try_into()?,
        }];
        let bytes = consensus::serialize(&transaction);
        bitcoinconsensus::verify(
            script_pubkey.as_bytes(),
            value.to_sat(),
            &bytes,
            Some(&spent_outputs),
            0,
        )
        .map_err(|error| anyhow!("transaction {} is invalid: {error}", transaction.compute_txid()))
    }
}

/// Creates an output that pays `value` to the tweaked x-only key `output_key`.
pub(crate) fn create_taproot_output(output_key: &[u8], value: Amount) -> Result<TxOut> {
    let key = TweakedPublicKey::dangerous_assume_tweaked(XOnlyPublicKey::from_slice(output_key)?);
    Ok(TxOut { value, script_pubkey: ScriptBuf::new_p2tr_tweaked(key) })
}

/// Validates scripts as a Bitcoin node would. It has no blocks, so time locks do not elapse.
#[derive(Default)]
pub(crate) struct Chain {
    verified_count: AtomicUsize,
}

impl Chain {
    /// Checks that the interpreter accepts `spend` with `witness`, whose first element is a
    /// signature, and that it rejects a changed signature and a changed amount.
    pub(crate) fn verify_spend(&self, spend: &Spend, mut witness: Vec<Vec<u8>>) -> Result<Txid> {
        let txid = spend.transaction.compute_txid();
        spend.run_interpreter(&witness)?;

        let mut corrupted = spend.clone();
        corrupted.transaction.output[0].value += Amount::ONE_SAT;
        ensure!(
            corrupted.run_interpreter(&witness).is_err(),
            "{txid} is valid with another amount"
        );
        witness[0][63] ^= 1;
        ensure!(spend.run_interpreter(&witness).is_err(), "{txid} is valid with another signature");

        self.verified_count.fetch_add(1, Ordering::Relaxed);
        Ok(txid)
    }

    pub(crate) fn get_verified_count(&self) -> usize {
        self.verified_count.load(Ordering::Relaxed)
    }
}
