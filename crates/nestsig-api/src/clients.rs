//! Which identities may make which calls. The coordinator checks access to trees and records.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use nestsig_config::{CallKind, ClientConfig};
use nestsig_proto::v1::call::Request;
use nestsig_proto::v1::reply::Response;
use nestsig_proto::v1::{Error, ErrorCode};
use nestsig_records::call::Caller;
use nestsig_tls::Identity;

use crate::queries::ClientQueries;

#[derive(Default)]
pub(crate) struct ClientTable(HashMap<Arc<str>, Arc<Client>>);

impl ClientTable {
    pub(crate) fn set_clients(&mut self, configs: &[ClientConfig]) {
        let mut previous = std::mem::take(&mut self.0);
        let reserving_clients: Arc<[_]> = (configs.iter())
            .filter(|config| config.calls.contains(&CallKind::Counterparty))
            .map(|config| config.name.to_string().into())
            .collect();
        let clients = configs.iter().map(|config| {
            let name: Arc<str> = config.name.to_string().into();
            let trees = config.trees.as_ref().map(|trees| {
                trees.iter().chain(&config.removed_trees).map(ToString::to_string).collect()
            });
            let readable_owners = config.read_records_of.iter().map(ToString::to_string).collect();
            let caller = Arc::new(Caller {
                name: name.clone(),
                trees,
                readable_owners,
                releasable_owners: config
                    .release_nonces_of
                    .iter()
                    .map(ToString::to_string)
                    .collect(),
                reserving_clients: reserving_clients.clone(),
            });
            let has_lost_access = previous.get(&name).is_some_and(|old| {
                old.config != *config && old.config.intersect(config) != old.config
            });
            let unrestricted = if has_lost_access { None } else { previous.remove(&name) };
            let is_restricted =
                unrestricted.map(|old| old.is_restricted.clone()).unwrap_or_default();
            let (config, queries) = (config.clone(), ClientQueries::default());
            let listing_queue_head = Default::default();
            (name, Arc::new(Client { caller, config, queries, listing_queue_head, is_restricted }))
        });
        self.0 = clients.collect();
        previous.values().for_each(|old| old.is_restricted.store(true, SeqCst));
    }

    pub(crate) fn find_client(&self, identity: &Identity) -> Result<Arc<Client>, Error> {
        let name = &identity.name;
        self.0.get(name).cloned().ok_or_else(|| {
            let message = format!("the identity `{name}` is not in the coordinator's `clients`");
            Error::new(ErrorCode::Unauthorized, message)
        })
    }
}

pub(crate) struct Client {
    pub(crate) caller: Arc<Caller>,
    pub(crate) queries: ClientQueries,
    /// Held while a listing waits for its permit, so that clients are served round robin.
    pub(crate) listing_queue_head: tokio::sync::Mutex<()>,
    config: ClientConfig,
    /// Whether a later reload has withdrawn a permission of `config`.
    is_restricted: Arc<AtomicBool>,
}

impl Client {
    /// Withholds `response` if the calls that this entry authorized may be forbidden by now. A repeat
    /// decides that, since it can depend on the record.
    pub(crate) fn filter_response(&self, response: Response) -> Response {
        if !self.is_restricted.load(SeqCst) {
            return response;
        }
        let message = format!("the client `{}` lost permissions during the call", self.config.name);
        Response::Error(Error::new(ErrorCode::OutcomeUnknown, message))
    }

    pub(crate) fn get_id_prefix(&self) -> &str {
        self.config.id_prefix.as_deref().unwrap_or_default()
    }

    pub(crate) fn authorize_call(&self, request: &Request) -> Result<(), Error> {
        let ClientConfig { name, calls, channels, id_prefix, .. } = &self.config;
        let reject = |message| Err(Error::new(ErrorCode::Unauthorized, message));
        let kind = get_call_kind(request);
        if !calls.contains(&kind) {
            let kind = serde_json::json!(kind);
            return reject(format!("the `calls` of the client `{name}` do not include {kind}"));
        }
        match (channels, request.get_channel()) {
            (Some(ranges), Some(channel))
                if !ranges.iter().any(|range| (range.first..=range.last).contains(&channel)) =>
            {
                return reject(format!(
                    "the `channels` of the client `{name}` do not include {channel}"
                ));
            }
            (Some(_), None) if kind == CallKind::Sign => {
                return reject(format!(
                    "the client `{name}` has `channels`, so it may not sign under the tree key"
                ));
            }
            _ => {}
        }
        let mut ids = [request.get_session_id(), request.get_nonce_id()].into_iter().flatten();
        match id_prefix {
            Some(prefix) if ids.any(|id| !id.starts_with(prefix)) => reject(format!(
                "every ID of the client `{name}` must start with its `id_prefix` {prefix:?}"
            )),
            _ => Ok(()),
        }
    }
}

fn get_call_kind(request: &Request) -> CallKind {
    match request {
        Request::GetKey(_) | Request::GetFundingKey(_) => CallKind::GetKey,
        Request::Sign(_) => CallKind::Sign,
        Request::GetSession(_) | Request::ListSessions(_) | Request::ExplainSession(_) => {
            CallKind::GetSession
        }
        Request::EraseSession(_) => CallKind::Erase,
        Request::SignWithCounterparty(_)
        | Request::ReserveNonce(_)
        | Request::GetNonce(_)
        | Request::ReleaseNonce(_)
        | Request::ListNonces(_)
        | Request::GetNonceEpoch(_) => CallKind::Counterparty,
        Request::GetStatus(_) => CallKind::Status,
    }
}
