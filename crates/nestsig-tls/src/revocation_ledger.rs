//! Revocations that outlast a restore of the node's disk, because its peers keep copies.
//!
//! Each TLS key signs one *statement*, with a counter per key that it has revoked. A counter is odd while its
//! revocation holds. Peers store the statements and return them to every replica of the signer's name. They cannot
//! forge one, and an old one changes nothing. See `journal/revocations.md`.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use prost::Message;
use prost::bytes::Bytes;
use rustls::SignatureScheme;
use rustls::pki_types::CertificateDer;

use crate::credentials::State;
use crate::{Error, Identity, PublicKeyPin, Result, Side};

/// Separates these signatures from those of TLS and of certificate requests.
const SIGNATURE_CONTEXT: &[u8] = b"nestsig/revocations\0";
const SIGNATURE_SCHEMES: [SignatureScheme; 4] = [
    SignatureScheme::ED25519,
    SignatureScheme::ECDSA_NISTP256_SHA256,
    SignatureScheme::ECDSA_NISTP384_SHA384,
    SignatureScheme::RSA_PSS_SHA256,
];
/// Each replica has one statement per key that it has had. Beyond this, the least recently changed one is dropped.
const MAX_STATEMENTS_PER_NAME: usize = 256;
/// A pin and its big-endian counter.
const ENTRY_BYTES: usize = 40;

type Counters = BTreeMap<PublicKeyPin, u64>;

#[derive(Message)]
struct EncodedStatement {
    #[prost(bytes = "vec", repeated, tag = "1")]
    chain: Vec<Vec<u8>>,
    #[prost(bytes = "vec", tag = "2")]
    entries: Vec<u8>,
    #[prost(bytes = "vec", tag = "3")]
    signature: Vec<u8>,
}

#[derive(Message)]
struct EncodedLedger {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    statements: Vec<Bytes>,
}

#[derive(Debug)]
struct Statement {
    signer: Identity,
    chain: Vec<CertificateDer<'static>>,
    counters: Counters,
    encoding: Bytes,
    /// The ledger's version when it stored this statement.
    version: u64,
}

impl Statement {
    fn sign_counters(state: &State, counters: Counters) -> Result<Self> {
        let encode_entry =
            |(pin, counter): (&PublicKeyPin, &u64)| [&pin[..], &counter.to_be_bytes()].concat();
        let entries: Vec<_> = counters.iter().flat_map(encode_entry).collect();
        let signer = state.signing_key.choose_scheme(&SIGNATURE_SCHEMES);
        let signature = signer
            .and_then(|signer| signer.sign(&[SIGNATURE_CONTEXT, &entries].concat()).ok())
            .ok_or(Error::InvalidStatement("this node's key cannot sign it"))?;
        let chain = state.chain.iter().map(|certificate| certificate.to_vec()).collect();
        let encoding = EncodedStatement { chain, entries, signature }.encode_to_vec().into();
        let (signer, chain) = (state.identity.clone(), state.chain.clone());
        Ok(Self { signer, chain, counters, encoding, version: 0 })
    }

    /// Verifies the signature, but not the chain.
    fn decode_signed(encoding: Bytes) -> Result<Self> {
        let EncodedStatement { chain, entries, signature } =
            EncodedStatement::decode(&*encoding)
                .map_err(|_| Error::InvalidStatement("it is not a protobuf message"))?;
        let chain: Vec<_> = chain.into_iter().map(CertificateDer::from).collect();
        let signer = Identity::from_chain(&chain)?;
        let certificate = crate::relax_policies(&chain[0]);
        let certificate = webpki::EndEntityCert::try_from(&certificate)?;
        let message = [SIGNATURE_CONTEXT, &entries].concat();
        let mut algorithms = crate::get_signature_algorithms().all.iter();
        if !algorithms
            .any(|algorithm| certificate.verify_signature(*algorithm, &message, &signature).is_ok())
        {
            return Err(Error::InvalidStatement("its signature is wrong"));
        }
        let decode_entry = |entry: &[u8]| {
            let (pin, counter) = entry.split_first_chunk()?;
            Some((*pin, u64::from_be_bytes(counter.try_into().ok()?)))
        };
        let counters = entries.chunks(ENTRY_BYTES).map(decode_entry).collect::<Option<_>>();
        let counters = counters.ok_or(Error::InvalidStatement("its last entry is truncated"))?;
        Ok(Self { signer, chain, counters, encoding, version: 0 })
    }

    /// Returns whether no counter of `other` is higher.
    fn includes(&self, other: &Self) -> bool {
        other.counters.iter().all(|(pin, counter)| self.counters.get(pin) >= Some(counter))
    }
}

fn is_revocation(counter: u64) -> bool {
    counter % 2 == 1
}

fn raise_counter(counters: &mut Counters, pin: PublicKeyPin, counter: u64) {
    let highest = counters.entry(pin).or_default();
    *highest = counter.max(*highest);
}

/// The statements of a node's own name and of its peers.
#[derive(Debug, Default)]
pub(crate) struct RevocationLedger {
    /// At most one per name and key, in the order of their versions.
    statements: Vec<Statement>,
    pub(crate) version: u64,
}

impl RevocationLedger {
    pub(crate) fn encode_statements(&self) -> Vec<u8> {
        let statements = self.statements.iter().map(|held| held.encoding.clone()).collect();
        EncodedLedger { statements }.encode_to_vec()
    }

    /// Adds the result of [`encode_statements`](Self::encode_statements). Its chains were verified when they arrived.
    pub(crate) fn load_statements(&mut self, state: &State, contents: &[u8]) -> Result<()> {
        let ledger = EncodedLedger::decode(contents)
            .map_err(|_| Error::InvalidStatement("it is not a protobuf message"))?;
        let results = (ledger.statements.into_iter())
            .map(|encoding| self.merge_statement(state, Statement::decode_signed(encoding)?));
        // A damaged statement does not hide the later ones.
        results.collect::<Vec<_>>().into_iter().collect()
    }

    /// Adds a statement from `peer_name`, which must be by that name or by this node's.
    pub(crate) fn receive_statement(
        &mut self,
        state: &State,
        peer_name: &str,
        encoding: Bytes,
    ) -> Result<()> {
        if self.statements.iter().any(|held| held.encoding == encoding) {
            return Ok(());
        }
        let statement = Statement::decode_signed(encoding)?;
        if statement.signer.name != state.identity.name {
            statement.signer.check_name(peer_name)?;
        }
        // A node need not trust its own CA.
        if statement.signer != state.identity {
            state.trust.verify_chain(&statement.chain, Side::Client)?;
        }
        self.merge_statement(state, statement)
    }

    /// Lists the statements for `peer_name` that were stored after `version`.
    pub(crate) fn list_statements(
        &self,
        state: &State,
        peer_name: &str,
        version: u64,
    ) -> Vec<Bytes> {
        let is_relevant = |Statement { signer, .. }: &Statement| {
            *signer == state.identity
                || *signer.name == *peer_name && !state.trust.is_revoked(&signer.pin)
        };
        let statements = self.statements.iter().filter(|held| held.version > version);
        statements.filter(|held| is_relevant(held)).map(|held| held.encoding.clone()).collect()
    }

    /// Signs the revocations that the settings in `state` have and the ledger lacks, and the end of those of
    /// `lifted_pins`.
    pub(crate) fn record_settings(
        &mut self,
        state: &State,
        lifted_pins: &HashSet<PublicKeyPin>,
    ) -> Result<()> {
        let merged = self.merge_counters(state);
        let own = self.statements.iter().find(|held| held.signer == state.identity);
        let mut counters = own.map(|own| own.counters.clone()).unwrap_or_default();
        let get_merged = |pin| merged.get(pin).copied().unwrap_or_default();
        for pin in &state.trust.revoked_keys {
            raise_counter(&mut counters, *pin, get_merged(pin) | 1);
        }
        for pin in lifted_pins {
            raise_counter(&mut counters, *pin, (get_merged(pin) | 1).saturating_add(1));
        }
        // Peers refuse a statement whose chain has expired, so a renewal needs a new one.
        let is_current = own.map_or(counters.is_empty(), |own| {
            own.counters == counters && own.chain == state.chain
        });
        if !is_current {
            self.insert_statement(Statement::sign_counters(state, counters)?);
        }
        Ok(())
    }

    /// Returns the keys that this node's name has revoked, and that its settings lack.
    pub(crate) fn list_remembered_keys(&self, state: &State) -> HashSet<PublicKeyPin> {
        let counters = self.merge_counters(state).into_iter();
        let pins = counters.filter(|(_, counter)| is_revocation(*counter)).map(|(pin, _)| pin);
        pins.filter(|pin| !state.trust.revoked_keys.contains(pin)).collect()
    }

    /// Returns the highest counters of this node's name. Revoking a stolen key voids what it has signed.
    fn merge_counters(&self, state: &State) -> Counters {
        let statements = self.statements.iter().filter(|Statement { signer, .. }| {
            signer.name == state.identity.name
                && (*signer == state.identity || !state.trust.revoked_keys.contains(&signer.pin))
        });
        let mut merged = Counters::new();
        for Statement { signer, counters, .. } in statements.clone() {
            // An older disk may not know that this key is stolen, so it must not lift its own revocation.
            let is_disputed = (statements.clone())
                .filter_map(|other| other.counters.get(&signer.pin))
                .any(|counter| is_revocation(*counter));
            for (pin, counter) in counters {
                if is_revocation(*counter) || !is_disputed {
                    raise_counter(&mut merged, *pin, *counter);
                }
            }
        }
        merged
    }

    fn merge_statement(&mut self, state: &State, statement: Statement) -> Result<()> {
        let held = self.statements.iter().find(|held| held.signer == statement.signer);
        match held {
            Some(held) if !statement.includes(held) => {
                // Only the signer can join two statements. It gets `held` from this node, and does so.
                if statement.signer == state.identity && !held.includes(&statement) {
                    let mut counters = statement.counters;
                    for (pin, counter) in &held.counters {
                        raise_counter(&mut counters, *pin, *counter);
                    }
                    self.insert_statement(Statement::sign_counters(state, counters)?);
                }
            }
            Some(held) if held.includes(&statement) && !is_renewal(&statement, held) => {}
            _ => self.insert_statement(statement),
        }
        Ok(())
    }

    fn insert_statement(&mut self, statement: Statement) {
        self.statements.retain(|held| held.signer != statement.signer);
        let name = Arc::clone(&statement.signer.name);
        self.version += 1;
        self.statements.push(Statement { version: self.version, ..statement });
        let mut indexes =
            (0..self.statements.len()).filter(|index| self.statements[*index].signer.name == name);
        if let Some(index) = indexes.nth_back(MAX_STATEMENTS_PER_NAME) {
            self.statements.remove(index);
        }
    }
}

fn is_renewal(statement: &Statement, held: &Statement) -> bool {
    crate::Expiry::find_earliest(&statement.chain) > crate::Expiry::find_earliest(&held.chain)
}
