//! `self-test`: both signing rounds on throwaway keys, without a configuration or a network.
//!
//! It calls the same machine code as a signer, so the taint check runs it on the release binaries.

mod replicas;

use std::iter::zip;

use anyhow::{Context, Result, anyhow, ensure};
use nestsig_config::Arithmetic;
use nestsig_host::settings::generate_seed;
use nestsig_musig::{
    Contribution, Counterparty, GroupKey, KeyPath, KeySelector, PartialSignature, PublicNonce,
    SecretKey, SessionInput, SigningInput, Taproot, TopInput, TopSession, begin_top_sessions,
    complete_partial_signatures, complete_signatures, derive_keys,
};
use nestsig_signer_core::{
    Chain, Nonce, NonceSource, SigningKey, SigningRequest, compute_next_head,
};

use self::replicas::Replicas;

/// The sessions fill one vector of the widest back end's hashes, and part of another.
const SESSION_COUNT: usize = 18;
/// The sessions in which the second signer has a nonce of its table of bindings.
const DERIVED_INDEXES: [usize; 2] = [1, 16];
const MESSAGE: &[u8] = b"nestsig self-test";

/// The arguments of `self-test`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The curve back end: auto, avx2, portable or library.
    #[arg(long, default_value = "auto")]
    arithmetic: Arithmetic,
}

pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    nestsig_host::process::select_backend(arguments.arithmetic)?;
    nestsig_curve::set_vector_nonce_generation(true);
    let generate_key = || SigningKey::load(|| anyhow::Ok(SecretKey::generate()?));
    let mut keys = [generate_key()?, generate_key()?];
    keys.sort_by_key(SigningKey::public_key);
    let group_key = &GroupKey::new(keys.each_ref().map(SigningKey::public_key))?;
    let selectors = create_selectors(group_key)?;
    let session_keys = derive_keys(&Vec::from_iter(selectors.iter().map(|item| (group_key, item))));
    let session_keys = session_keys.into_iter().collect::<Result<Vec<_>, _>>()?;

    let [first, second] = [Signer::new(&keys[0], &[])?, Signer::new(&keys[1], &DERIVED_INDEXES)?];
    let pairs: Vec<_> = zip(&first.nonces, &second.nonces)
        .map(|(first, second)| [*first.contribution(), *second.contribution()])
        .collect();
    let inputs =
        zip(zip(&session_keys, &selectors), &pairs).map(|((key, selector), contributions)| {
            TopInput { group_key, key, selector, message: MESSAGE, contributions }
        });
    let sessions = begin_top_sessions(&Vec::from_iter(inputs));
    let sessions = sessions.into_iter().collect::<Result<Vec<_>, _>>()?;

    let mut hints: Vec<_> = sessions.iter().map(TopSession::final_nonce).collect();
    let first = first.sign_batch(group_key, &sessions, &selectors, &hints)?;
    // Wrong hints fail the second signer's self-verification, after which it signs without them.
    hints.reverse();
    let second = second.sign_batch(group_key, &sessions, &selectors, &hints)?;
    let (mut sums, mut partial_sums) = (Vec::new(), Vec::new());
    for (session, (first, second)) in zip(&sessions, zip(first, second)) {
        match session.public_nonce() {
            None => sums.push((session, first + second, MESSAGE)),
            Some(_) => partial_sums.push((session, first + second)),
        }
    }
    complete_signatures(&sums).into_iter().try_for_each(|result| result.map(drop))?;
    complete_partial_signatures(&partial_sums)
        .into_iter()
        .try_for_each(|result| result.map(drop))?;
    let backend = nestsig_curve::get_active_backend();
    println!("{SESSION_COUNT} signatures from the {backend:?} back end are valid");
    Ok(())
}

/// Cycles through the tree key, a channel's Taproot key, and a 2-of-2 with a counterparty.
fn create_selectors(group_key: &GroupKey) -> Result<Vec<KeySelector>> {
    let key = group_key.key();
    let nonce = PublicNonce::from_bytes([key.to_bytes(); 2].as_flattened().try_into()?)?;
    let create_selector = |index: u32| KeySelector {
        channel: (!index.is_multiple_of(3)).then_some(index),
        taproot: (!index.is_multiple_of(3)).then_some(Taproot::Bip86),
        counterparty: (index % 3 == 2).then_some(Counterparty { key, nonce }),
    };
    Ok((0..).take(SESSION_COUNT).map(create_selector).collect())
}

struct Request {
    index: usize,
    selector: KeySelector,
    key_path: KeyPath,
    nonce_path: Vec<u8>,
    hint: [u8; 64],
    root_point: Option<[u8; 64]>,
}

impl SigningRequest for Request {
    fn create_input<'a>(&'a self, contribution: &'a Contribution) -> SigningInput<'a> {
        let (Self { selector, key_path, nonce_path, hint, root_point, .. }, digest) =
            (self, &contribution.digest);
        let session = SessionInput { key_path, selector, message: MESSAGE, nonce_path, digest };
        SigningInput {
            session,
            public_nonce: &contribution.nonce,
            final_nonce_hint: Some(hint),
            root_point: root_point.as_ref(),
        }
    }
}

/// A signer after round 1.
struct Signer<'a> {
    key: &'a SigningKey,
    chain: Chain<Request>,
    nonces: Vec<Nonce>,
    replicas: Option<Replicas<Request>>,
}

impl<'a> Signer<'a> {
    fn new(key: &'a SigningKey, derived_indexes: &[usize]) -> Result<Self> {
        let mut source = NonceSource::new(SESSION_COUNT, &*generate_seed()?)?;
        let mut chain = source.start_incarnation([0; 32]);
        let mut nonces = key.compute_nonces(source.draw_nonces(chain.incarnation(), SESSION_COUNT));
        let count = nonces.len();
        ensure!(count == SESSION_COUNT, "generated {count} nonces, expected {SESSION_COUNT}");
        let mut replicas = None;
        if !derived_indexes.is_empty() {
            let replicas = replicas.insert(Replicas::start(key, &mut source, &mut chain)?);
            let entry_ids = replicas.open_entries(derived_indexes.len())?;
            for (&index, nonce) in zip(derived_indexes, key.derive_nonces(&entry_ids)) {
                nonces[index] = nonce.context("a derived nonce is zero")?;
            }
        }
        Ok(Self { key, chain, nonces, replicas })
    }

    /// Signs, and releases the signatures as if a witness had acknowledged them.
    fn sign_batch(
        mut self,
        group_key: &GroupKey,
        sessions: &[TopSession],
        selectors: &[KeySelector],
        hints: &[[u8; 64]],
    ) -> Result<Vec<PartialSignature>> {
        let key_path = KeyPath::from_groups(&[group_key], self.key.public_key())?;
        let requests = zip(zip(sessions, selectors), hints).enumerate().map(
            |(index, ((session, &selector), &hint))| Request {
                index,
                selector,
                key_path: key_path.clone(),
                nonce_path: session.nonce_path().to_vec(),
                hint,
                // Half of the sessions compute it.
                root_point: session.root_point().filter(|_| selector.channel.unwrap_or(0) % 2 == 1),
            },
        );
        let tasks = zip(requests, self.nonces).collect();
        let output = self.key.sign_batch(self.chain.incarnation(), tasks);
        let failures: Vec<_> = output.failures.iter().map(|(_, failure)| failure).collect();
        let batch = output.batch.filter(|_| failures.is_empty());
        let batch = batch.with_context(|| format!("signing failed: {failures:?}"))?;
        let extension =
            self.chain.append_batch(batch).map_err(|_| anyhow!("the chain refused the batch"))?;
        let head = compute_next_head(&extension.previous_head, &extension.batch_digest);
        let mut signatures = Vec::new();
        self.chain
            .acknowledge_head(&head, |request, signature| signatures.push((request, signature)));
        if let Some(replicas) = &mut self.replicas {
            signatures
                .extend(replicas.release_signatures(&mut self.chain, output.unbound_signatures)?);
        }
        signatures.sort_by_key(|(request, _)| request.index);
        let count = signatures.len();
        ensure!(count == SESSION_COUNT, "released {count} signatures, expected {SESSION_COUNT}");
        let signatures = signatures
            .iter()
            .map(|(_, signature)| PartialSignature::from_bytes(&signature.to_bytes()));
        Ok(signatures.collect::<Result<_, _>>()?)
    }
}
