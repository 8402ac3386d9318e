//! `nestsig psbt sign` in a 2-of-2 `musig()` whose other participant is libsecp256k1.

use bitcoin::hashes::Hash;
use bitcoin::psbt::raw::Key;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Amount, OutPoint, Psbt, ScriptBuf, TapNodeHash, TapSighashType, TapTweakHash, Transaction,
    TxIn, TxOut, Txid, XOnlyPublicKey, absolute, transaction,
};
use nestsig_client::{NonceState, Taproot};
use nestsig_harness::Cluster;
use secp256k1::musig::{self, KeyAggCache, PublicNonce, SecretNonce};
use secp256k1::{Keypair, PublicKey, Scalar, SecretKey};
use serde_json::Value;

use crate::approver::{bind_approver, set_approver};
use crate::psbt::{count_valid_inputs, sign_file};
use crate::support::{SMALL_TOPOLOGY, start_cluster, wait_until_signing};

const PARTICIPANT_KEYS: u8 = 0x1a;
const PUBLIC_NONCE: u8 = 0x1b;
const PARTIAL_SIGNATURE: u8 = 0x1c;

/// The other participant's state for one input.
pub(crate) struct OtherParticipant {
    index: usize,
    keypair: Keypair,
    cache: KeyAggCache,
    secret_nonce: Option<SecretNonce>,
}

impl OtherParticipant {
    /// Appends an input of `tr(musig(tree_key,OWN_KEY))` to `psbt`.
    pub(crate) fn add_input(
        psbt: &mut Psbt,
        tree_key: PublicKey,
        secret_key: [u8; 32],
        merkle_root: Option<TapNodeHash>,
    ) -> Self {
        let keypair = Keypair::from_secret_key(&SecretKey::from_secret_bytes(secret_key).unwrap());
        let mut keys = [tree_key, keypair.public_key()];
        keys.sort_by_key(PublicKey::serialize);
        let mut cache = KeyAggCache::new(&keys.each_ref());
        let aggregate_key = cache.agg_pk_full().serialize();
        let internal_key = XOnlyPublicKey::from_slice(&aggregate_key[1..]).unwrap();
        let tweak = TapTweakHash::from_key_and_tweak(internal_key, merkle_root).to_byte_array();
        let output_key =
            cache.pubkey_xonly_tweak_add(&Scalar::from_be_bytes(tweak).unwrap()).unwrap();
        let script_pubkey = [&[0x51, 0x20], &output_key.serialize()[1..]].concat().into();
        let participants = Key { type_value: PARTICIPANT_KEYS, key: aggregate_key.into() };
        let index = psbt.inputs.len();
        psbt.inputs.push(bitcoin::psbt::Input {
            witness_utxo: Some(TxOut { value: Amount::from_sat(10_000), script_pubkey }),
            tap_internal_key: Some(internal_key),
            tap_merkle_root: merkle_root,
            unknown: [(participants, keys.map(|key| key.serialize()).concat())].into(),
            ..Default::default()
        });
        let previous_output = OutPoint::new(Txid::from_byte_array([1; 32]), index as u32);
        psbt.unsigned_tx.input.push(TxIn { previous_output, ..TxIn::default() });
        Self { index, keypair, cache, secret_nonce: None }
    }

    pub(crate) fn add_nonce(&mut self, psbt: &mut Psbt) {
        let seed = musig::SessionSecretRand::assume_uniformly_random(rand::random());
        let (secret_nonce, nonce) =
            musig::new_nonce_pair(seed, None, None, self.keypair.public_key(), None, None);
        self.secret_nonce = Some(secret_nonce);
        psbt.inputs[self.index]
            .unknown
            .insert(self.build_key(PUBLIC_NONCE), nonce.serialize().into());
    }

    pub(crate) fn add_signature(&mut self, psbt: &mut Psbt) {
        let outputs: Vec<_> = psbt.iter_funding_utxos().map(Result::unwrap).collect();
        let message = SighashCache::new(&psbt.unsigned_tx)
            .taproot_key_spend_signature_hash(
                self.index,
                &Prevouts::All(&outputs),
                TapSighashType::Default,
            )
            .unwrap();
        let nonces = list_values(psbt, self.index, PUBLIC_NONCE).into_iter();
        let nonces: Vec<_> = nonces
            .map(|nonce| PublicNonce::from_byte_array(&nonce.try_into().unwrap()).unwrap())
            .collect();
        assert_eq!(nonces.len(), 2);
        let nonce = musig::AggregatedNonce::new(&Vec::from_iter(&nonces));
        let session = musig::Session::new(&self.cache, nonce, message.as_ref());
        let signature =
            session.partial_sign(self.secret_nonce.take().unwrap(), &self.keypair, &self.cache);
        let key = self.build_key(PARTIAL_SIGNATURE);
        psbt.inputs[self.index].unknown.insert(key, signature.serialize().into());
    }

    fn build_key(&self, type_value: u8) -> Key {
        let keys = [self.keypair.public_key(), self.cache.agg_pk_full()];
        Key { type_value, key: keys.map(|key| key.serialize()).concat() }
    }
}

pub(crate) fn create_psbt_without_inputs() -> Psbt {
    let output =
        TxOut { value: Amount::from_sat(9_000), script_pubkey: ScriptBuf::new_op_return([1]) };
    Psbt::from_unsigned_tx(Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: Vec::new(),
        output: vec![output],
    })
    .unwrap()
}

fn list_values(psbt: &Psbt, index: usize, type_value: u8) -> Vec<Vec<u8>> {
    let fields = psbt.inputs[index].unknown.iter().filter(|(key, _)| key.type_value == type_value);
    fields.map(|(_, value)| value.clone()).collect()
}

fn derive_funding_key(cluster: &Cluster) -> PublicKey {
    let key = cluster.file().trees.as_ref().unwrap().derive_funding_key("main", 5).unwrap();
    hex::encode(key.funding_key).parse().unwrap()
}

/// The second input has a script tree.
fn create_psbt(cluster: &Cluster) -> (Psbt, [OtherParticipant; 2]) {
    let (mut psbt, key) = (create_psbt_without_inputs(), derive_funding_key(cluster));
    let others = [(7, None), (8, Some(TapNodeHash::all_zeros()))].map(|(byte, merkle_root)| {
        OtherParticipant::add_input(&mut psbt, key, [byte; 32], merkle_root)
    });
    (psbt, others)
}

async fn sign_psbt(cluster: &Cluster, psbt: &Psbt, options: &str) -> (Psbt, Value) {
    let output =
        sign_file(cluster, psbt.serialize(), &format!("--channel 5 --json {options}")).await;
    let output: Value = output.unwrap().parse().unwrap();
    (output["psbt"].as_str().unwrap().parse().unwrap(), output)
}

async fn assert_refused(cluster: &Cluster, psbt: &Psbt, expected_text: &str) {
    let error = sign_file(cluster, psbt.serialize(), "--channel 5").await.unwrap_err();
    assert!(format!("{error:#}").contains(expected_text), "{error:#}");
}

async fn assert_spendable(cluster: &Cluster, psbt: &Psbt) {
    let (finalized, _) = sign_psbt(cluster, psbt, "--finalize").await;
    assert!(
        finalized
            .inputs
            .iter()
            .all(|input| input.unknown.is_empty() && input.proprietary.is_empty())
    );
    let transaction = finalized.extract_tx_unchecked_fee_rate();
    assert_eq!(count_valid_inputs(psbt, &transaction), psbt.inputs.len());
}

async fn get_nonce_state(cluster: &Cluster, output: &Value, index: usize) -> NonceState {
    let nonce_id = output["incomplete_inputs"][index]["nonce_id"].as_str().unwrap();
    cluster.connect_client().await.unwrap().get_nonce(nonce_id).await.unwrap().state()
}

#[tokio::test]
async fn every_order_of_the_rounds_gives_a_valid_spend() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    // `T` runs the command, `n` adds the other nonce, and `s` the other partial signature.
    for order in ["nTs", "nTTs", "Tns", "TTnTs", "TnTTsT"] {
        let (mut psbt, mut others) = create_psbt(&cluster);
        for step in order.chars() {
            match step {
                'T' => psbt = sign_psbt(&cluster, &psbt, "").await.0,
                'n' => others.iter_mut().for_each(|other| other.add_nonce(&mut psbt)),
                _ => others.iter_mut().for_each(|other| other.add_signature(&mut psbt)),
            }
        }
        assert_spendable(&cluster, &psbt).await;
    }
}

#[tokio::test]
async fn joint_inputs_are_signed_beside_an_input_of_the_tree_alone() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    let (mut psbt, mut others) = create_psbt(&cluster);
    let pins = cluster.file().trees.as_ref().unwrap();
    let key = pins.derive_key("main", Some(5), Some(Taproot::BIP86)).unwrap().public_key;
    let script_pubkey = [&[0x51, 0x20], &key[..]].concat().into();
    let witness_utxo = Some(TxOut { value: Amount::from_sat(10_000), script_pubkey });
    psbt.inputs.push(bitcoin::psbt::Input { witness_utxo, ..Default::default() });
    psbt.unsigned_tx.input.push(TxIn::default());
    others[1].add_nonce(&mut psbt);

    let (mut psbt, output) = sign_psbt(&cluster, &psbt, "--finalize").await;
    let list_indexes = |field: &str| {
        Value::from_iter(
            output[field].as_array().unwrap().iter().map(|entry| entry["index"].clone()),
        )
        .to_string()
    };
    assert_eq!(["signed_inputs", "incomplete_inputs"].map(list_indexes), ["[1,2]", "[0,1]"]);
    assert!(output["transaction"].is_null());
    others[0].add_nonce(&mut psbt);
    others.iter_mut().for_each(|other| other.add_signature(&mut psbt));
    assert_spendable(&cluster, &psbt).await;
}

#[tokio::test]
async fn approver_limits_a_joint_wallet_and_a_refusal_keeps_the_nonces() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    let (psbt, mut others) = create_psbt(&cluster);
    let (mut psbt, _) = sign_psbt(&cluster, &psbt, "").await;
    others.iter_mut().for_each(|other| other.add_nonce(&mut psbt));
    others.iter_mut().for_each(|other| other.add_signature(&mut psbt));
    // The two inputs have 20,000 sat.
    for (channel, limit_sat, is_approved) in
        [(6, 20_000, false), (5, 19_999, false), (5, 20_000, true)]
    {
        let rules = format!(
            "[wallet]\nallowed_destinations = ['*']\ndaily_limit_sat = {limit_sat}\nmax_fee_rate = 100\n\
             joint_channels = [{{ first = {channel}, last = {channel} }}]"
        );
        let (address, server) =
            bind_approver(&cluster, &format!("approver-{channel}-{limit_sat}"), &rules);
        tokio::spawn(server);
        set_approver(&cluster, address).await;
        match is_approved {
            true => assert_spendable(&cluster, &psbt).await,
            false => assert_refused(&cluster, &psbt, "pair/carol: refused").await,
        }
    }
}

#[tokio::test]
async fn reserved_nonce_repeats_its_signature_and_signs_nothing_else() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    let (psbt, mut others) = create_psbt(&cluster);
    let (mut psbt, _) = sign_psbt(&cluster, &psbt, "").await;
    others.iter_mut().for_each(|other| other.add_nonce(&mut psbt));
    let (signed, output) = sign_psbt(&cluster, &psbt, "").await;
    assert_eq!(list_values(&signed, 0, PARTIAL_SIGNATURE).len(), 1);
    assert_eq!(sign_psbt(&cluster, &psbt, "").await.1, output);

    let mut other_transaction = psbt.clone();
    other_transaction.unsigned_tx.output[0].value = Amount::ONE_SAT;
    assert_refused(&cluster, &other_transaction, "conflict").await;
    let mut other_nonce = psbt.clone();
    create_psbt(&cluster).1[0].add_nonce(&mut other_nonce);
    assert_refused(&cluster, &other_nonce, "conflict").await;

    // The output of round 2 was lost, and the other participant has signed since.
    others.iter_mut().for_each(|other| other.add_signature(&mut psbt));
    assert_spendable(&cluster, &psbt).await;
}

#[tokio::test]
async fn lost_nonce_is_reported_and_replaced() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    let (psbt, mut others) = create_psbt(&cluster);
    let (psbt, first_output) = sign_psbt(&cluster, &psbt, "").await;
    let (mut psbt, second_output) = sign_psbt(&cluster, &psbt, "--replace-nonces").await;
    assert_eq!(get_nonce_state(&cluster, &first_output, 0).await, NonceState::Released);
    assert_eq!(get_nonce_state(&cluster, &second_output, 0).await, NonceState::Live);
    others.iter_mut().for_each(|other| other.add_nonce(&mut psbt));
    others[1].add_signature(&mut psbt);

    cluster.restart_process("alice", 0).await.unwrap();
    wait_until_signing(&cluster.connect_client().await.unwrap(), "main").await;
    assert_refused(&cluster, &psbt, "it is lost, as after a signer's restart; --replace-nonces")
        .await;
    let (mut psbt, _) = sign_psbt(&cluster, &psbt, "--replace-nonces").await;
    assert_eq!([0, 1].map(|index| list_values(&psbt, index, PUBLIC_NONCE).len()), [2, 1]);
    others[1].add_nonce(&mut psbt);
    others.iter_mut().for_each(|other| other.add_signature(&mut psbt));
    assert_spendable(&cluster, &psbt).await;
}

#[tokio::test]
async fn inconsistent_fields_are_refused_before_the_nonce_is_used() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &["--allow-counterparty"]).await;
    let (psbt, mut others) = create_psbt(&cluster);
    let (mut psbt, output) = sign_psbt(&cluster, &psbt, "").await;
    others.iter_mut().for_each(|other| other.add_nonce(&mut psbt));
    let nonce_ids = Vec::from_iter(psbt.inputs.iter().map(|input| input.proprietary.clone()));

    let mut changed = psbt.clone();
    changed.inputs[1].proprietary.clear();
    assert_refused(&cluster, &changed, "input 1: it has the tree's public nonce, but not the")
        .await;
    let (key, value) = (nonce_ids[1].keys().next().unwrap(), nonce_ids[0].values().next().unwrap());
    changed.inputs[1].proprietary.insert(key.clone(), value.clone());
    assert_refused(&cluster, &changed, "it is not the tree's public nonce in the PSBT").await;
    let mut changed = psbt.clone();
    changed.inputs[1].unknown.insert(others[1].build_key(PARTIAL_SIGNATURE), vec![1; 32]);
    assert_refused(&cluster, &changed, "input 1: the partial signature of").await;
    assert_eq!(get_nonce_state(&cluster, &output, 0).await, NonceState::Live);
}

#[tokio::test]
async fn each_unsupported_form_is_named() {
    let cluster = start_cluster(SMALL_TOPOLOGY, &[]).await;
    let funding_key = derive_funding_key(&cluster);
    let create_input = |key| {
        let mut psbt = create_psbt_without_inputs();
        OtherParticipant::add_input(&mut psbt, key, [7; 32], None);
        psbt
    };
    let psbt = create_input(funding_key);
    assert_refused(&cluster, &psbt, "input 0: cannot reserve a nonce").await;

    let (field, participants) = psbt.inputs[0].unknown.first_key_value().unwrap();
    for (keys, expected) in [
        ([&participants[..], &field.key].concat(), "a musig() of 3 participants"),
        ([&participants[33..], &participants[..33]].concat(), "a musig() of unsorted"),
    ] {
        let mut psbt = psbt.clone();
        psbt.inputs[0].unknown.insert(field.clone(), keys);
        assert_refused(&cluster, &psbt, expected).await;
    }

    let set_output_key = |key: &[u8]| {
        let mut psbt = psbt.clone();
        psbt.inputs[0].witness_utxo.as_mut().unwrap().script_pubkey =
            [&[0x51, 0x20], key].concat().into();
        psbt
    };
    assert_refused(&cluster, &set_output_key(&field.key[1..]), "rawtr(musig())").await;
    let other_key = XOnlyPublicKey::from_slice(&participants[1..33]).unwrap();
    let mut in_script = set_output_key(&other_key.serialize());
    assert_refused(&cluster, &in_script, "do not give the key of its spent output").await;
    let mut derived = in_script.clone();
    let control_block =
        bitcoin::taproot::ControlBlock::decode(&[&[0xc0], &participants[1..33]].concat());
    let script = [&[0x20], &field.key[1..], &[0xac]].concat().into();
    let leaf = (script, bitcoin::taproot::LeafVersion::TapScript);
    in_script.inputs[0].tap_scripts.insert(control_block.unwrap(), leaf);
    assert_refused(&cluster, &in_script, "a musig() key in a script path").await;
    let fingerprint = <[u8; 4]>::try_from(&bitcoin::hashes::hash160::Hash::hash(&field.key)[..4]);
    let origin = (fingerprint.unwrap().into(), "0/1".parse().unwrap());
    derived.inputs[0].tap_key_origins.insert(other_key, (Vec::new(), origin));
    assert_refused(&cluster, &derived, "musig()/i, a key derived from the aggregate").await;

    let channel_key =
        cluster.file().trees.as_ref().unwrap().derive_key("main", Some(5), None).unwrap();
    let psbt = create_input(hex::encode(channel_key.plain_public_key).parse().unwrap());
    assert_refused(&cluster, &psbt, "XPUB/i as a musig() participant").await;
}
