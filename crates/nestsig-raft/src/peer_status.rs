//! Sends the coordinator's status to the other members.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::member::Member;
use crate::network::message::Request;
use crate::network::peers::{STATUS_TIMEOUT, run_with_timeout};

/// Sends each published status to the members that have answered the previous one.
pub(crate) async fn send_statuses(member: &Member) {
    let mut own_status = member.statuses.watch_own_status();
    let (mut calls, mut busy_ids) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        tokio::select! {
            biased;
            Some(target_id) = calls.next() => {
                busy_ids.remove(&target_id);
            }
            Ok(()) = own_status.changed() => {
                let target_ids = member.list_peer_ids().into_iter();
                for target_id in target_ids.filter(|id| busy_ids.insert(*id)) {
                    let payload = own_status.borrow().clone();
                    let request = Request::PeerStatus { sender_id: member.config.member_id, payload };
                    calls.push(async move {
                        let call = member.peers.send_request(target_id, request);
                        // The peer infers a failure from the age of the last status.
                        let _ = run_with_timeout(STATUS_TIMEOUT, call).await;
                        target_id
                    });
                }
            }
            else => return,
        }
    }
}
