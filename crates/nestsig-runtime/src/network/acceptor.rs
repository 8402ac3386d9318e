//! Turns authenticated connections into inbound links.

use nestsig_tls::{
    Connection, Credentials, HANDSHAKE_TIMEOUT, Identity, Listener, MAX_CONCURRENT_HANDSHAKES,
};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tonic::Status;
use tracing::Instrument;

use super::{AccessPolicy, NewLink};
use crate::link::{Link, is_stream_connection};

pub(super) async fn accept_links(
    mut listener: Listener,
    credentials: Credentials,
    policy: watch::Receiver<AccessPolicy>,
    new_links: mpsc::UnboundedSender<NewLink>,
) {
    let mut handshakes = JoinSet::new();
    loop {
        tokio::select! {
            connection = listener.accept(), if handshakes.len() < MAX_CONCURRENT_HANDSHAKES => {
                let is_stream = is_stream_connection(&connection.stream);
                let rejection = policy.borrow().authorize_identity(&credentials, &connection.peer, is_stream).err();
                handshakes.spawn(accept_link(connection, rejection).in_current_span());
            }
            Some(result) = handshakes.join_next() => {
                if let Ok(Some((peer, link))) = result {
                    let _ = new_links.send(NewLink::Inbound { peer, link });
                }
            }
        }
    }
}

async fn accept_link(
    connection: Connection,
    rejection: Option<Status>,
) -> Option<(Identity, Link)> {
    let Connection { stream, peer, remote_address, .. } = connection;
    let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, Link::accept(stream, rejection)).await;
    match result.unwrap_or(Err(nestsig_tls::Error::HandshakeTimeout.into())) {
        Ok(link) => Some((peer, link)),
        Err(error) => {
            tracing::warn!(peer = &*peer.name, %remote_address, %error, "cannot accept a link");
            None
        }
    }
}
