//! Callers that pass the table another chain or key. Every head still comes from an honest witness.

use nestsig_signer_core::{Chain, NonceSource, Token};

use crate::cluster::*;
use crate::encoding::{Header, SLOT_COUNT, authenticate_body, encode_entry};
use crate::process::{Input, KEY, Process, Request, create_key};

/// Returns the first chain of another source, after its witness has acknowledged 16 batches of pooled nonces.
fn create_foreign_chain(cluster: &mut Cluster, token: Token) -> Chain<Request> {
    let mut source = NonceSource::new(1, &[9; 32]).unwrap();
    let mut chain = source.start_incarnation(token);
    for _ in 0..16 {
        let nonce = KEY.compute_nonces(source.draw_nonces(chain.incarnation(), 1)).remove(0);
        let output = KEY.sign_batch(chain.incarnation(), vec![(Request::new(&nonce, X), nonce)]);
        let extension = chain.append_batch(output.batch.unwrap()).ok().unwrap();
        chain.acknowledge_head(&cluster.extend_head(token, extension).unwrap(), |_, _| {}).unwrap();
    }
    chain
}

#[test]
fn chain_of_another_source_releases_nothing() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let clone = cluster.clone_process(A);
    assert!(cluster.sign_message(A, B, slot, X));
    assert!(!cluster.sign_message(clone, C, slot, Y));
    let token = cluster.issue_token(0);
    let chain = create_foreign_chain(&mut cluster, token);
    cluster.processes[clone].table.release_checkpoints(&chain);
    cluster.processes[clone].take_outputs();
    cluster.check_releases(clone, 0);
    assert!(cluster.processes[clone].releases.is_empty());
}

#[test]
fn chain_of_another_source_with_the_same_token_releases_no_frame() {
    let mut cluster = Cluster::new(0, [false; 3]);
    cluster.apply_input(A, Input::StartMember);
    cluster.apply_input(A, Input::Checkpoint);
    let token = cluster.processes[A].chain.incarnation().token();
    let chain = create_foreign_chain(&mut cluster, token);
    cluster.processes[A].table.release_checkpoints(&chain);
    cluster.processes[A].take_outputs();
    assert_eq!(cluster.processes[A].frames.len(), 0, "the witness has not seen the checkpoint");
}

/// The caller knows the second key, so it can write both peers' frames, and give two tables the same entry.
#[test]
fn table_of_another_key_releases_nothing() {
    const OTHER_SECRET_KEY: [u8; 32] = [8; 32];
    let mut cluster = Cluster::default();
    for (id, message) in [X, Y].into_iter().enumerate() {
        let token = cluster.issue_token(0);
        cluster.processes.push(Process::new(
            &create_key(&OTHER_SECRET_KEY),
            0,
            [message; 32],
            token,
        ));
        cluster.flush_process(id);
        let members = *cluster.processes[id].table.members();
        let send_entries = |cluster: &mut Cluster, sender, entries: &[u8]| {
            let range = [0, SLOT_COUNT];
            let header = Header { proposal_flag: 0, sender, members, named_table: [7; 32], range };
            let frame = authenticate_body(&OTHER_SECRET_KEY, &header.encode_body(entries));
            cluster.apply_input(id, Input::Frame(frame.into()));
        };
        let open_entry = encode_entry(0, 1, Some(&[5; 16]), None);
        send_entries(&mut cluster, 1, &open_entry);
        send_entries(&mut cluster, 2, &open_entry);
        assert!(cluster.is_confirmed(id, 0));
        cluster.bind_message(id, 0, message);
        cluster.flush_process(id);
        let (_, transfer) = cluster.processes[id].frames.last().unwrap().clone();
        send_entries(&mut cluster, 1, &transfer[114..transfer.len() - 32]);
    }
    assert!(cluster.signatures.is_empty());
}
