//! Signs one message with the tree `top(group(signer, signer), signer)` in a single process.
//!
//! Run it with `cargo run -p nestsig-musig --example nested_signature`.

use nestsig_musig::*;

const MESSAGE: &[u8] = b"one signature from a tree of cosigners";
const SELECTOR: KeySelector =
    KeySelector { channel: Some(7), taproot: Some(Taproot::Bip86), counterparty: None };

/// A signer after round 1, which does not depend on the message or the tree.
struct Signer {
    secret_key: SecretKey,
    secret_nonce: SecretNonce,
    contribution: Contribution,
}

impl Signer {
    fn generate() -> Result<Self> {
        let (secret_key, secret_nonce) = (SecretKey::generate()?, SecretNonce::generate()?);
        let input = NonceInput { secret_nonce: &secret_nonce, extra_in: b"" };
        let contribution = generate_nonces(&secret_key, &[input]).remove(0)?;
        Ok(Self { secret_key, secret_nonce, contribution })
    }

    fn get_public_values(&self) -> (PublicKey, Contribution) {
        (self.secret_key.public_key(), self.contribution)
    }

    fn sign_message(self, ancestors: &[&GroupKey], nonce_path: &[u8]) -> Result<PartialSignature> {
        let input = SessionInput {
            key_path: &KeyPath::from_groups(ancestors, self.secret_key.public_key())?,
            selector: &SELECTOR,
            message: MESSAGE,
            nonce_path,
            digest: &self.contribution.digest,
        };
        sign(&self.secret_key, self.secret_nonce, b"", &derive_sessions(&[input]).remove(0)?)
    }
}

/// Returns a node's key and its children's contributions in key order.
fn create_node(
    mut children: [(PublicKey, Contribution); 2],
) -> Result<(GroupKey, [Contribution; 2])> {
    children.sort_by_key(|&(key, _)| key);
    Ok((
        GroupKey::new(children.map(|(key, _)| key))?,
        children.map(|(_, contribution)| contribution),
    ))
}

fn main() -> Result<()> {
    let [first, second, third] = [Signer::generate()?, Signer::generate()?, Signer::generate()?];

    // Round 1: to the top node, the group has the same form as the third signer.
    let (group, group_children) =
        create_node([first.get_public_values(), second.get_public_values()])?;
    let group_nonce = aggregate_contributions(&group, &[&group_children]).remove(0)?;
    let (top, top_children) =
        create_node([(group.key(), group_nonce.contribution()), third.get_public_values()])?;

    // Round 2: each aggregating node appends its level to the nonce path.
    let key = derive_keys(&[(&top, &SELECTOR)]).remove(0)?;
    let input = TopInput {
        group_key: &top,
        key: &key,
        selector: &SELECTOR,
        message: MESSAGE,
        contributions: &top_children,
    };
    let session = begin_top_sessions(&[input]).remove(0)?;
    let mut group_path = session.nonce_path().to_vec();
    group_nonce.encode_level(PathEncoding::Full, &group_children, &mut group_path);
    let sum = first.sign_message(&[&top, &group], &group_path)?
        + second.sign_message(&[&top, &group], &group_path)?
        + third.sign_message(&[&top], session.nonce_path())?;

    println!("public key: {}", hex::encode(key.public_key().to_x_only_bytes()));
    println!("verified signature: {}", hex::encode(session.complete_signature(sum, MESSAGE)?));
    Ok(())
}
