#![allow(clippy::indexing_slicing, reason = "tests")]

use nestsig_musig::{
    Contribution, GroupKey, KeyPath, KeySelector, SecretKey, SecretNonce, SessionInput,
    SigningInput, TopInput, begin_top_sessions, derive_keys,
};

use super::*;

const SELECTOR: KeySelector = KeySelector { channel: Some(1), taproot: None, counterparty: None };

struct TestRequest {
    index: usize,
    key_path: KeyPath,
    nonce_path: Vec<u8>,
}

impl SigningRequest for TestRequest {
    fn create_input<'a>(&'a self, contribution: &'a Contribution) -> SigningInput<'a> {
        let Self { key_path, nonce_path, .. } = self;
        let digest = &contribution.digest;
        let session =
            SessionInput { key_path, selector: &SELECTOR, message: b"", nonce_path, digest };
        SigningInput {
            session,
            public_nonce: &contribution.nonce,
            final_nonce_hint: None,
            root_point: None,
        }
    }
}

struct Fixture {
    key: SigningKey,
    source: NonceSource,
    chain: Chain<TestRequest>,
}

impl Fixture {
    fn new() -> Self {
        let key = SigningKey::new(SecretKey::from_bytes(&[1; 32]).unwrap()).unwrap();
        let mut source = NonceSource::new(64, &[2; 32]).unwrap();
        Self { key, chain: source.start_incarnation([3; 32]), source }
    }

    /// Returns valid requests in a tree of two signers, whose contributions are equal.
    fn create_tasks(&mut self, count: usize) -> Vec<(TestRequest, Nonce)> {
        let own_key = self.key.public_key();
        let top = GroupKey::new([own_key, SecretKey::from_bytes(&[4; 32]).unwrap().public_key()])
            .unwrap();
        let key = &derive_keys(&[(&top, &SELECTOR)]).remove(0).unwrap();
        let nonces =
            self.key.compute_nonces(self.source.draw_nonces(self.chain.incarnation(), count));
        let create_task = |(index, nonce): (usize, Nonce)| {
            let contributions = &[nonce.contribution; 2];
            let input =
                TopInput { group_key: &top, key, selector: &SELECTOR, message: b"", contributions };
            let nonce_path = begin_top_sessions(&[input]).remove(0).unwrap().nonce_path().to_vec();
            let key_path = KeyPath::from_groups(&[&top], own_key).unwrap();
            (TestRequest { index, key_path, nonce_path }, nonce)
        };
        nonces.into_iter().enumerate().map(create_task).collect()
    }

    fn sign_tasks(&mut self, count: usize) -> UnreleasedBatch<TestRequest> {
        let tasks = self.create_tasks(count);
        self.key.sign_batch(self.chain.incarnation(), tasks).batch.unwrap()
    }
}

fn list_failures(output: SigningOutput<TestRequest>) -> Vec<SigningFailure> {
    assert!(output.batch.is_none());
    output.failures.into_iter().map(|(_, failure)| failure).collect()
}

#[test]
fn one_corrupted_secret_nonce_discards_its_whole_batch() {
    let mut fixture = Fixture::new();
    for (count, corrupted_index) in [(1, 0), (20, 0), (20, 11), (20, 19)] {
        let mut tasks = fixture.create_tasks(count);
        let nonce::NonceOrigin::Drawn(numbered) = &mut tasks[corrupted_index].1.origin else {
            unreachable!()
        };
        *numbered.secret = SecretNonce::from_random_bytes(&mut [5; 32]);
        let output = fixture.key.sign_batch(fixture.chain.incarnation(), tasks);
        assert_eq!(list_failures(output), vec![SigningFailure::SelfVerification; count]);
    }
}

#[test]
fn nonces_and_batches_cannot_move_to_an_incarnation_with_the_same_token() {
    let mut fixture = Fixture::new();
    let mut other_chain = fixture.source.start_incarnation(fixture.chain.incarnation().token());
    assert!(other_chain.append_batch(fixture.sign_tasks(1)).is_err());
    let tasks = fixture.create_tasks(1);
    let output = fixture.key.sign_batch(other_chain.incarnation(), tasks);
    assert_eq!(list_failures(output), [SigningFailure::ForeignNonce]);
}

#[test]
fn head_releases_the_batches_that_it_covers_except_withdrawn_requests() {
    let mut fixture = Fixture::new();
    let heads = [3, 2, 1].map(|count| {
        let batch = fixture.sign_tasks(count);
        let extension = fixture.chain.append_batch(batch).ok().unwrap();
        compute_next_head(&extension.previous_head, &extension.batch_digest)
    });
    assert_eq!(fixture.chain.withdraw_requests(|request| request.index == 1).len(), 2);
    for (head, batch_count, expected) in [
        ([0; 32], None, &[][..]),
        (heads[1], Some(2), &[0, 2, 0]),
        (heads[0], None, &[]),
        (heads[2], Some(1), &[0]),
    ] {
        let mut released = Vec::new();
        let result =
            fixture.chain.acknowledge_head(&head, |request, _| released.push(request.index));
        assert_eq!((result, &released[..]), (batch_count, expected));
    }
}
