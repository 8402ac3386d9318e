//! Which identities may make which calls. The coordinator checks access to trees and records.

use std::collections::HashMap;
use std::sync::Arc;

use nestsig_config::{CallKind, ClientConfig};
use nestsig_node::coordinator::call::Caller;
use nestsig_proto::v1::call::Request;
use nestsig_proto::v1::{Error, ErrorCode};
use nestsig_tls::Identity;

pub(crate) struct ClientTable(HashMap<Arc<str>, Arc<Client>>);

impl ClientTable {
    pub(crate) fn new(configs: &[ClientConfig]) -> Self {
        let clients = configs.iter().map(|config| {
            let name: Arc<str> = config.name.to_string().into();
            let trees =
                config.trees.as_ref().map(|trees| trees.iter().map(ToString::to_string).collect());
            let caller = Arc::new(Caller { name: name.clone(), trees });
            (name, Arc::new(Client { caller, calls: config.calls.clone() }))
        });
        Self(clients.collect())
    }

    pub(crate) fn find_client(&self, peer: Option<&Identity>) -> Result<Arc<Client>, Error> {
        let name = peer.map_or("", |peer| &peer.name);
        self.0.get(name).cloned().ok_or_else(|| {
            let message = format!("the identity `{name}` is not in the coordinator's `clients`");
            Error::new(ErrorCode::Unauthorized, message)
        })
    }
}

pub(crate) struct Client {
    caller: Arc<Caller>,
    calls: Vec<CallKind>,
}

impl Client {
    pub(crate) fn authorize_call(&self, kind: CallKind) -> Result<Arc<Caller>, Error> {
        if self.calls.contains(&kind) {
            return Ok(self.caller.clone());
        }
        let (name, kind) = (&self.caller.name, serde_json::json!(kind));
        let message = format!("the `calls` of the client `{name}` do not include {kind}");
        Err(Error::new(ErrorCode::Unauthorized, message))
    }
}

pub(crate) fn get_call_kind(request: &Request) -> CallKind {
    match request {
        Request::GetKey(_) | Request::GetFundingKey(_) => CallKind::GetKey,
        Request::Sign(_) => CallKind::Sign,
        Request::GetSession(_) => CallKind::GetSession,
        Request::EraseSession(_) => CallKind::Erase,
        Request::SignWithCounterparty(_)
        | Request::ReserveNonce(_)
        | Request::GetNonce(_)
        | Request::ReleaseNonce(_)
        | Request::GetNonceEpoch(_) => CallKind::Counterparty,
        Request::GetStatus(_) => CallKind::Status,
    }
}
