//! Events on the links to children.

use std::time::Instant;

use nestsig_musig::{Contribution, PartialSignature, PublicNonce};

use super::replica::LinkState;
use super::rounds::Reply;
use super::{ChildNonce, Fanout, LinkCommand, Withdrawal};
use crate::machine::{Event, PeerId};
use crate::report::Reason;
use crate::wire::{ChildRecord, Epoch, KeyBytes, NoticeKind, ParentRecord, decode_frame};

impl<T> Fanout<T> {
    /// Consumes an outbound link's event, and ignores any other.
    pub(crate) fn handle_event(&mut self, now: Instant, event: Event) {
        match event {
            Event::OutboundOpened { peer } => {
                let parent_keys = self.children[self.get_replica(peer).child.0].parent_keys.clone();
                let replica = self.get_replica_mut(peer);
                replica.reset_link(LinkState::AwaitingHello);
                replica.outbox.push(now, &ParentRecord::Hello { parent_keys });
            }
            Event::OutboundFrame { peer, frame }
                if self.get_replica(peer).link_state != LinkState::Closed =>
            {
                let result = decode_frame(frame).try_for_each(|record| {
                    self.handle_record(now, peer, record.map_err(|error| error.to_string())?)
                });
                if let Err(error) = result {
                    let reason = format!("child {}: {error}", self.get_peer_name(peer));
                    self.link_commands.push((peer, LinkCommand::Reset(reason)));
                    self.close_link(now, peer);
                }
            }
            Event::OutboundClosed { peer } => self.close_link(now, peer),
            _ => {}
        }
    }

    pub(super) fn close_link(&mut self, now: Instant, peer: PeerId) {
        let replica = self.get_replica_mut(peer);
        let was_connected = replica.is_connected();
        replica.reset_link(LinkState::Closed);
        if was_connected {
            self.withdraw_nonces(now, peer, NoticeKind::Lost);
            self.abort_rounds(now, peer);
        }
    }

    fn handle_record(
        &mut self,
        now: Instant,
        peer: PeerId,
        record: ChildRecord,
    ) -> Result<(), String> {
        if matches!(record, ChildRecord::Hello { .. }) == self.get_replica(peer).is_connected() {
            return Err("expected a hello as the first record, and only there".into());
        }
        match record {
            ChildRecord::Hello { key, epoch } => self.handle_hello(now, peer, &key, epoch)?,
            ChildRecord::Notice { epoch, kind } => {
                if kind == NoticeKind::Draining {
                    self.get_replica_mut(peer).link_state = LinkState::Draining;
                }
                self.withdraw_nonces(now, peer, kind.min(NoticeKind::Lost));
                self.record_epoch(peer, epoch);
            }
            ChildRecord::Nonce { request_id, nonce_id: id, nonce, digest } => {
                let replica = self.get_replica_mut(peer);
                if request_id == 0 && !replica.consume_credit(now) {
                    return Err("sent a nonce that was not requested".into());
                }
                let generation = Some(replica.generation);
                let nonce = PublicNonce::from_uncompressed(&nonce).map(|nonce| ChildNonce {
                    peer,
                    generation,
                    id,
                    contribution: Contribution { nonce, digest },
                });
                match nonce {
                    Ok(nonce) if request_id == 0 => self.receive_pooled_nonce(now, nonce),
                    Ok(nonce) => {
                        self.handle_reply(now, peer, request_id, Reply::Nonce(Box::new(nonce)))
                    }
                    Err(_) => self.handle_reply(
                        now,
                        peer,
                        request_id,
                        Reply::Invalid(Reason::InvalidNonce),
                    ),
                }
            }
            ChildRecord::PartialSignature { request_id, signature } => {
                let reply = PartialSignature::from_bytes(&signature)
                    .map_or(Reply::Invalid(Reason::InvalidPartialSignature), Reply::Signature);
                self.handle_reply(now, peer, request_id, reply);
            }
            ChildRecord::NonceState { request_id, state } => {
                self.handle_reply(now, peer, request_id, Reply::State(state));
            }
            ChildRecord::Failure { request_id, failure } => {
                self.handle_reply(now, peer, request_id, Reply::Failure(failure));
            }
        }
        Ok(())
    }

    fn handle_hello(
        &mut self,
        now: Instant,
        peer: PeerId,
        key: &KeyBytes,
        epoch: Epoch,
    ) -> Result<(), String> {
        let expected_key = self.children[self.get_replica(peer).child.0].key;
        if *key != expected_key.to_bytes() {
            let key = hex::encode(key);
            return Err(format!("membership mismatch: its key is {key}, expected {expected_key}"));
        }
        self.get_replica_mut(peer).link_state = LinkState::Open;
        self.record_epoch(peer, epoch);
        self.repeat_cancellations(now, peer);
        self.resume_postponed_signings(now);
        Ok(())
    }

    fn record_epoch(&mut self, peer: PeerId, epoch: Epoch) {
        if self.get_replica_mut(peer).epoch.replace(epoch).is_some_and(|previous| previous != epoch)
        {
            self.record_withdrawal(NoticeKind::Stale).has_new_epoch = true;
        }
    }

    pub(super) fn record_withdrawal(&mut self, kind: NoticeKind) -> &mut Withdrawal {
        let withdrawal = self.withdrawal.get_or_insert(Withdrawal { kind, has_new_epoch: false });
        withdrawal.kind = withdrawal.kind.max(kind);
        withdrawal
    }
}
