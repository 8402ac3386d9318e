//! A whole tree in one process, built on the public API only.

use std::iter::zip;

use nestsig_musig::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};

pub(crate) const EXTRA_IN: [u8; 32] = [7; 32];

pub(crate) fn create_rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub(crate) fn generate_secret_key(rng: &mut ChaCha8Rng) -> SecretKey {
    SecretKey::from_bytes(&rng.random()).unwrap()
}

pub(crate) fn generate_key(rng: &mut ChaCha8Rng) -> PublicKey {
    generate_secret_key(rng).public_key()
}

pub(crate) fn create_nonce(points: [PublicKey; 2]) -> PublicNonce {
    PublicNonce::from_bytes(points.map(|point| point.to_bytes()).as_flattened().try_into().unwrap())
        .unwrap()
}

pub(crate) fn generate_counterparty(rng: &mut ChaCha8Rng) -> Counterparty {
    Counterparty {
        key: generate_key(rng),
        nonce: create_nonce([generate_key(rng), generate_key(rng)]),
    }
}

/// Returns a selector without a counterparty.
pub(crate) fn generate_selector(rng: &mut ChaCha8Rng) -> KeySelector {
    let channels = [None, Some(0), Some(MAX_CHANNEL), Some(rng.random_range(0..MAX_CHANNEL))];
    let taproot_modes = [None, Some(Taproot::Bip86), Some(Taproot::MerkleRoot(rng.random()))];
    KeySelector {
        channel: channels[rng.random_range(0..4)],
        taproot: taproot_modes[rng.random_range(0..3)],
        counterparty: None,
    }
}

pub(crate) fn create_counterparty_selector(
    channel: u32,
    counterparty: Counterparty,
) -> KeySelector {
    KeySelector {
        channel: Some(channel),
        taproot: Some(Taproot::Bip86),
        counterparty: Some(counterparty),
    }
}

/// Negates each point of `nonce` whose flag is set.
pub(crate) fn negate_points(nonce: PublicNonce, flags: [bool; 2]) -> PublicNonce {
    let mut bytes = nonce.to_bytes();
    bytes[0] ^= u8::from(flags[0]);
    bytes[33] ^= u8::from(flags[1]);
    PublicNonce::from_bytes(&bytes).unwrap()
}

pub(crate) fn has_odd_y(key: PublicKey) -> bool {
    key.to_bytes()[0] == 3
}

pub(crate) fn compute_tagged_hash(tag: &str, parts: &[&[u8]]) -> [u8; 32] {
    let tag_hash = Sha256::digest(tag);
    Sha256::digest([&tag_hash[..], &tag_hash, &parts.concat()].concat()).into()
}

pub(crate) enum Node {
    Signer(SecretKey),
    Group(Group),
}

pub(crate) struct Group {
    pub key: GroupKey,
    pub children: Vec<Node>,
}

/// One node's state between the rounds. Tests sign with it repeatedly, so it is not a `SecretNonce`.
pub(crate) enum NonceState {
    Signer([u8; 32]),
    Group(Box<GroupNonce>, ChildNonces),
}

pub(crate) struct ChildNonces {
    pub contributions: Vec<Contribution>,
    pub states: Vec<NonceState>,
}

/// The round 2 request and reply of one node below the top node.
pub(crate) struct Exchange {
    pub key_path: KeyPath,
    pub nonce_path: Vec<u8>,
    pub digest: [u8; 32],
    pub check: PartialCheck,
}

pub(crate) struct Transcript {
    pub selector: KeySelector,
    pub message: Vec<u8>,
    pub top: TopSession,
    pub exchanges: Vec<Exchange>,
    /// The sum of the partial signatures of the top node's children.
    pub sum: PartialSignature,
}

impl Transcript {
    pub(crate) fn get_input<'a>(&'a self, exchange: &'a Exchange) -> SessionInput<'a> {
        SessionInput {
            key_path: &exchange.key_path,
            selector: &self.selector,
            message: &self.message,
            nonce_path: &exchange.nonce_path,
            digest: &exchange.digest,
        }
    }

    pub(crate) fn get_deepest_exchange(&self) -> &Exchange {
        self.exchanges.iter().max_by_key(|exchange| exchange.key_path.depth()).unwrap()
    }

    pub(crate) fn has_odd_final_nonce(&self) -> bool {
        self.top.final_nonce()[63] & 1 == 1
    }
}

impl Node {
    fn get_key(&self) -> PublicKey {
        match self {
            Self::Signer(secret_key) => secret_key.public_key(),
            Self::Group(group) => group.key.key(),
        }
    }
}

impl Group {
    pub(crate) fn new(mut children: Vec<Node>) -> Self {
        children.sort_by_key(Node::get_key);
        Self { key: GroupKey::new(children.iter().map(Node::get_key)).unwrap(), children }
    }

    /// Returns a top node whose deepest signer has exactly `depth` ancestors.
    pub(crate) fn generate(rng: &mut ChaCha8Rng, depth: usize) -> Self {
        Self::generate_subtree(rng, depth, 2)
    }

    fn generate_subtree(rng: &mut ChaCha8Rng, depth: usize, minimum_child_count: usize) -> Self {
        let children =
            (0..minimum_child_count + rng.random_range(0..3)).map(|index| {
                match if index == 0 { depth - 1 } else { rng.random_range(0..depth.min(2)) } {
                    0 => Node::Signer(generate_secret_key(rng)),
                    child_depth => Node::Group(Self::generate_subtree(rng, child_depth, 1)),
                }
            });
        Self::new(children.collect())
    }

    pub(crate) fn run_round_one(
        &self,
        draw_secret: &mut dyn FnMut(PublicKey) -> [u8; 32],
    ) -> ChildNonces {
        let outputs = self.children.iter().map(|child| match child {
            Node::Signer(secret_key) => {
                let secret = draw_secret(secret_key.public_key());
                let secret_nonce = &SecretNonce::from_random_bytes(&mut { secret });
                let input = NonceInput { secret_nonce, extra_in: &EXTRA_IN };
                (generate_nonces(secret_key, &[input])[0].unwrap(), NonceState::Signer(secret))
            }
            Node::Group(group) => {
                let children = group.run_round_one(draw_secret);
                let nonce =
                    aggregate_contributions(&group.key, &[&children.contributions])[0].unwrap();
                (nonce.contribution(), NonceState::Group(Box::new(nonce), children))
            }
        });
        let (contributions, states) = outputs.unzip();
        ChildNonces { contributions, states }
    }

    pub(crate) fn begin_session(
        &self,
        contributions: &[Contribution],
        selector: &KeySelector,
        message: &[u8],
    ) -> Result<TopSession> {
        let key = &derive_keys(&[(&self.key, selector)]).remove(0)?;
        begin_top_sessions(&[TopInput {
            group_key: &self.key,
            key,
            selector,
            message,
            contributions,
        }])
        .remove(0)
    }

    pub(crate) fn run_round_two(
        &self,
        nonces: &ChildNonces,
        selector: KeySelector,
        message: &[u8],
    ) -> Transcript {
        let top = self.begin_session(&nonces.contributions, &selector, message).unwrap();
        let mut transcript = Transcript {
            selector,
            message: message.to_vec(),
            top: top.clone(),
            exchanges: Vec::new(),
            sum: PartialSignature::default(),
        };
        let get_values = |index| top.child_values(index);
        transcript.sum =
            self.sign_children(nonces, &[], top.nonce_path(), &get_values, &mut transcript);
        transcript
    }

    pub(crate) fn run_session(
        &self,
        rng: &mut ChaCha8Rng,
        selector: KeySelector,
        message: &[u8],
    ) -> Transcript {
        self.run_round_two(&self.run_round_one(&mut |_| rng.random()), selector, message)
    }

    /// Also asserts that each child derives the values that its parent would verify it with.
    fn sign_children(
        &self,
        nonces: &ChildNonces,
        ancestors: &[&GroupKey],
        nonce_path: &[u8],
        get_child_values: &dyn Fn(usize) -> SessionValues,
        transcript: &mut Transcript,
    ) -> PartialSignature {
        let ancestors = [ancestors, &[&self.key]].concat();
        let mut sum = PartialSignature::default();
        for (index, (child, state)) in zip(&self.children, &nonces.states).enumerate() {
            let Contribution { nonce, digest } = nonces.contributions[index];
            let (key, values) = (child.get_key(), get_child_values(index));
            let mut exchange = Exchange {
                key_path: KeyPath::from_groups(&ancestors, key).unwrap(),
                nonce_path: nonce_path.to_vec(),
                digest,
                check: PartialCheck { values, key, nonce, signature: PartialSignature::default() },
            };
            assert_eq!(check_nonce_path(&transcript.get_input(&exchange)), Ok(()));
            assert_eq!(derive_sessions(&[transcript.get_input(&exchange)]), [Ok(values)]);
            exchange.check.signature = match (child, state) {
                (Node::Signer(secret_key), &NonceState::Signer(mut secret)) => sign(
                    secret_key,
                    SecretNonce::from_random_bytes(&mut secret),
                    &EXTRA_IN,
                    &values,
                )
                .unwrap(),
                (Node::Group(group), NonceState::Group(group_nonce, children)) => {
                    let mut nonce_path = nonce_path.to_vec();
                    group_nonce.encode_level(
                        PathEncoding::Full,
                        &children.contributions,
                        &mut nonce_path,
                    );
                    let get_values = |index| values.descend(&group.key, group_nonce, index);
                    group.sign_children(children, &ancestors, &nonce_path, &get_values, transcript)
                }
                _ => panic!("nonces belong to another tree"),
            };
            sum += exchange.check.signature;
            transcript.exchanges.push(exchange);
        }
        sum
    }
}
