//! `self-test`: both signing rounds on throwaway keys, without a configuration or a network.
//!
//! It calls the same machine code as a signer, so the taint check runs it on the release binaries.

use std::iter::zip;

use anyhow::Result;
use nestsig_config::Arithmetic;
use nestsig_musig::{
    Contribution, GroupKey, KeyPath, KeySelector, NonceInput, PartialSignature, SecretKey,
    SecretNonce, SessionInput, SigningInput, TopInput, TopSession, begin_top_sessions,
    complete_signatures, derive_keys, generate_nonces, sign_sessions,
};

/// Their ten nonce points fill one vector of the widest back end, and part of another.
const SESSION_COUNT: usize = 5;
const MESSAGE: &[u8] = b"nestsig self-test";
const EXTRA_IN: &[u8] = &[0; 24];
const SELECTOR: KeySelector = KeySelector { channel: None, taproot: None, counterparty: None };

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
    let mut keys = [&SecretKey::generate()?, &SecretKey::generate()?];
    keys.sort_by_key(|key| key.public_key());
    let group_key = &GroupKey::new(keys.map(SecretKey::public_key))?;
    let key = &derive_keys(&[(group_key, &SELECTOR)]).remove(0)?;

    let [first, second] = [Signer::new(keys[0])?, Signer::new(keys[1])?];
    let pairs: Vec<_> =
        zip(&first.contributions, &second.contributions).map(|pair| [*pair.0, *pair.1]).collect();
    let inputs = pairs.iter().map(|contributions| TopInput {
        group_key,
        key,
        selector: &SELECTOR,
        message: MESSAGE,
        contributions,
    });
    let sessions = begin_top_sessions(&Vec::from_iter(inputs));
    let sessions = sessions.into_iter().collect::<Result<Vec<_>, _>>()?;

    let mut hints: Vec<_> = sessions.iter().map(TopSession::final_nonce).collect();
    let first = first.sign_batch(group_key, &sessions, &hints)?;
    // Wrong hints fail the second signer's self-verification, after which it signs without them.
    hints.reverse();
    let second = second.sign_batch(group_key, &sessions, &hints)?;
    let sums = zip(&sessions, zip(first, second))
        .map(|(session, (first, second))| (session, first + second, MESSAGE));
    complete_signatures(&Vec::from_iter(sums)).into_iter().collect::<Result<Vec<_>, _>>()?;
    let backend = nestsig_curve::get_active_backend();
    println!("{SESSION_COUNT} signatures from the {backend:?} back end are valid");
    Ok(())
}

/// A signer after round 1.
struct Signer<'a> {
    key: &'a SecretKey,
    secret_nonces: Vec<SecretNonce>,
    contributions: Vec<Contribution>,
}

impl<'a> Signer<'a> {
    fn new(key: &'a SecretKey) -> Result<Self> {
        let secret_nonces: Vec<_> =
            (0..SESSION_COUNT).map(|_| SecretNonce::generate()).collect::<Result<_, _>>()?;
        let inputs = secret_nonces
            .iter()
            .map(|secret_nonce| NonceInput { secret_nonce, extra_in: EXTRA_IN });
        let contributions =
            generate_nonces(key, &Vec::from_iter(inputs)).into_iter().collect::<Result<_, _>>()?;
        Ok(Self { key, secret_nonces, contributions })
    }

    fn sign_batch(
        self,
        group_key: &GroupKey,
        sessions: &[TopSession],
        hints: &[[u8; 64]],
    ) -> Result<Vec<PartialSignature>> {
        let key_path = &KeyPath::from_groups(&[group_key], self.key.public_key())?;
        let inputs =
            zip(sessions, zip(&self.contributions, hints)).map(|(session, (own, hint))| {
                let (nonce_path, digest) = (session.nonce_path(), &own.digest);
                let session = SessionInput {
                    key_path,
                    selector: &SELECTOR,
                    message: MESSAGE,
                    nonce_path,
                    digest,
                };
                SigningInput { session, public_nonce: &own.nonce, final_nonce_hint: Some(hint) }
            });
        let secrets = self.secret_nonces.into_iter().map(|secret_nonce| (secret_nonce, EXTRA_IN));
        let signed = sign_sessions(self.key, &Vec::from_iter(inputs), secrets)?;
        signed.values.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok(signed.signatures.iter().map(PartialSignature::from_bytes).collect::<Result<_, _>>()?)
    }
}
