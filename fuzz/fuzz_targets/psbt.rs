//! Parses edited PSBTs of both versions with BIP-373 fields, and selects a tree's inputs and their next steps.
//! What is accepted must serialize to the same PSBT.

#![no_main]

mod commands {
    pub(crate) fn print_warning(_: impl Sized) {}
}

/// The modules of `nestsig psbt` that need no cluster. The command has no library.
#[allow(dead_code, reason = "the command uses the rest")]
#[path = "../../crates/nestsig/src/commands/client/psbt"]
mod psbt {
    mod encoding;
    mod inputs;
    mod musig;

    use std::sync::LazyLock;

    use bitcoin::psbt::raw::Key;
    use bitcoin::{Psbt, ScriptBuf, Transaction, TxIn, TxOut, consensus};
    use nestsig_client::{Taproot, TreePins};
    use nestsig_fuzz::{Edit, apply_edits};
    use secp256k1::musig::{KeyAggCache, SessionSecretRand, new_nonce_pair};
    use secp256k1::{Keypair, PublicKey};

    use self::encoding::VersionedPsbt;

    const CHANNEL: u32 = 7;

    fn create_key(byte: u8) -> PublicKey {
        Keypair::from_secret_bytes([byte; _]).expect("the secret is valid").public_key()
    }

    static PINS: LazyLock<TreePins> = LazyLock::new(|| {
        let mut pins = TreePins::default();
        pins.insert_tree("main", [1, 2].map(|byte| create_key(byte).serialize()));
        pins
    });

    /// Returns a PSBT with an ordinary input, and a joint one with both nonces.
    fn create_psbt() -> anyhow::Result<Psbt> {
        let create_output = |key: &[u8]| TxOut {
            value: bitcoin::Amount::ONE_BTC,
            script_pubkey: ScriptBuf::from_bytes([&[0x51, 32], key].concat()),
        };
        let own_key = PINS.derive_key("main", Some(CHANNEL), Some(Taproot::default()))?.public_key;
        let funding_key = PINS.derive_funding_key("main", CHANNEL)?.funding_key;
        let mut keys =
            [PublicKey::from_byte_array_compressed(funding_key[..].try_into()?)?, create_key(3)];
        keys.sort_by_key(PublicKey::serialize);
        let mut cache = KeyAggCache::new(&keys.each_ref());
        let aggregate_key = cache.agg_pk_full().serialize();
        let internal_key = bitcoin::XOnlyPublicKey::from_slice(&aggregate_key[1..])?;
        let tweak = bitcoin::TapTweakHash::from_key_and_tweak(internal_key, None).to_scalar();
        let tweak = secp256k1::Scalar::from_be_bytes(tweak.to_be_bytes())?;
        let output_key = cache.pubkey_xonly_tweak_add(&tweak)?.serialize();

        let mut psbt = Psbt::from_unsigned_tx(Transaction {
            version: bitcoin::transaction::Version::TWO,
            lock_time: bitcoin::absolute::LockTime::ZERO,
            input: vec![TxIn::default(); 2],
            output: vec![create_output(&own_key)],
        })?;
        for (input, key) in std::iter::zip(&mut psbt.inputs, [&own_key[..], &output_key[1..]]) {
            input.witness_utxo = Some(create_output(key));
            let source = (Default::default(), format!("m/{CHANNEL}").parse()?);
            input.tap_key_origins.insert(internal_key, (Vec::new(), source));
        }
        let participants = keys.map(|key| key.serialize()).concat();
        let fields = &mut psbt.inputs[1].unknown;
        fields.insert(Key { type_value: 0x1a, key: aggregate_key.into() }, participants.clone());
        for key in keys {
            let secret = SessionSecretRand::assume_uniformly_random([4; _]);
            let (_, nonce) = new_nonce_pair(secret, None, None, key, None, None);
            let key = [key.serialize(), output_key].concat();
            fields.insert(Key { type_value: 0x1b, key }, nonce.serialize().into());
        }
        psbt.outputs[0]
            .unknown
            .insert(Key { type_value: 8, key: aggregate_key.into() }, participants);
        Ok(psbt)
    }

    fn encode_version_2(mut psbt: Psbt) -> Vec<u8> {
        let create_field = |type_value, value| (Key { type_value, key: Vec::new() }, value);
        let global_bytes =
            Psbt { inputs: Vec::new(), outputs: Vec::new(), ..psbt.clone() }.serialize().len();
        for input in &mut psbt.inputs {
            let fields = [(0x0e, vec![1; 32]), (0x0f, vec![0; 4]), (0x12, vec![1, 0, 0, 0])];
            input.unknown.extend(fields.map(|(type_value, value)| create_field(type_value, value)));
        }
        let TxOut { value, script_pubkey } = &psbt.unsigned_tx.output[0];
        let fields = [(3, consensus::serialize(value)), (4, script_pubkey.to_bytes())];
        psbt.outputs[0]
            .unknown
            .extend(fields.map(|(type_value, value)| create_field(type_value, value)));
        let global = b"psbt\xff\x01\x02\x04\x02\0\0\0\x01\x04\x01\x02\x01\x05\x01\x01\x01\x06\x01\x03\x01\xfb\x04\x02\0\0\0\0";
        [global, &psbt.serialize()[global_bytes..]].concat()
    }

    /// Both versions, without and with a partial signature, in binary, base64 and hex.
    static TEMPLATES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
        let psbt = create_psbt().expect("the keys are valid");
        let mut signed = psbt.clone();
        let fields = &mut signed.inputs[1].unknown;
        let key = fields.keys().last().expect("it has a nonce").key.clone();
        fields.insert(Key { type_value: 0x1c, key }, vec![5; 32]);
        let texts = [psbt.to_string(), psbt.serialize_hex()].map(String::into_bytes);
        let binaries = [psbt, signed].map(|psbt| [psbt.serialize(), encode_version_2(psbt)]);
        binaries.into_iter().flatten().chain(texts).collect()
    });

    /// Returns how many inputs are the tree's.
    pub(super) fn check_psbt(template_index: u8, edits: &[Edit]) -> anyhow::Result<usize> {
        let template = &TEMPLATES[usize::from(template_index) % TEMPLATES.len()];
        let mut document = VersionedPsbt::parse(apply_edits(template, edits))?;
        let check_round_trip = |document: &VersionedPsbt| {
            let parsed = document.serialize().and_then(VersionedPsbt::parse);
            assert_eq!(parsed.expect("a serialized PSBT parses").psbt, document.psbt);
        };
        check_round_trip(&document);
        let spent_outputs = inputs::list_spent_outputs(&document.psbt)?;
        let selection = inputs::select_inputs(&PINS, "main", &[], &document.psbt, &spent_outputs)?;
        for own_input in &selection.own_inputs {
            let input = &mut document.psbt.inputs[own_input.index];
            if let Some(joint_key) = &own_input.joint_key {
                drop(joint_key.select_step(input, &[6; _]));
                joint_key.remove_own_nonce(input);
            }
            // A changed input is serialized by the `bitcoin` crate.
            input.sighash_type = Some(own_input.sighash_type.into());
        }
        check_round_trip(&document);
        Ok(selection.own_inputs.len())
    }

    /// Fails if a change of a format leaves the tree without both inputs of a template.
    pub(super) fn check_set_up() {
        for index in 0..TEMPLATES.len() {
            assert_eq!(check_psbt(index as u8, &[]).expect("the template is valid"), 2);
        }
    }
}

libfuzzer_sys::fuzz_target!(init: psbt::check_set_up(), |input: (u8, Vec<nestsig_fuzz::Edit>)| {
    drop(psbt::check_psbt(input.0, &input.1));
});
