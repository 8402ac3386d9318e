//! Sends calls and records each with its answer.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use anyhow::Result;
use nestsig_client::{
    Bytes, Client, ClusterFile, CounterpartySignRequest, Request, ReserveNonceRequest, Response,
    SessionRequest, SignRequest,
};

use super::Run;
use crate::history::{Call, CallKind, Hex};

pub(super) struct Transport {
    pub(super) run: Arc<Run>,
    failover_client: Client,
    /// One client per coordinator, so that each coordinator's own view gets checked.
    direct_clients: Vec<Client>,
    history: Sender<Call>,
}

impl Transport {
    pub(super) async fn connect(
        run: Arc<Run>,
        cluster: &ClusterFile,
        history: Sender<Call>,
    ) -> Result<Arc<Self>> {
        let mut direct_clients = Vec::new();
        for urls in &cluster.coordinators {
            let file = ClusterFile { coordinators: vec![urls.clone()], ..cluster.clone() };
            direct_clients.push(Client::connect(&file).await?);
        }
        Ok(Arc::new(Self {
            run,
            failover_client: Client::connect(cluster).await?,
            direct_clients,
            history,
        }))
    }

    pub(super) fn count_coordinators(&self) -> usize {
        self.direct_clients.len()
    }

    /// Sends `request` now, to one `coordinator` or with failover, and returns it with its answer.
    pub(super) async fn send_call(&self, request: &Call, coordinator: Option<usize>) -> Call {
        self.send_scheduled_call(Call {
            start_ms: self.run.get_elapsed_ms(),
            coordinator,
            ..request.clone()
        })
        .await
    }

    /// Like [`Self::send_call`], but the latency counts from `call.start_ms`, which has passed.
    pub(super) async fn send_scheduled_call(&self, mut call: Call) -> Call {
        let client =
            call.coordinator.map_or(&self.failover_client, |index| &self.direct_clients[index]);
        let answer = client.execute_call(build_request(&call, self.run.options.timeout_ms)).await;
        call.latency_ms = ((self.run.get_elapsed_ms() - call.start_ms) * 1000.0).ceil() / 1000.0;
        record_answer(&mut call, answer);
        // The receiver ends early only with an error, which the run returns.
        let _ = self.history.send(call.clone());
        call
    }
}

pub(crate) fn record_answer(call: &mut Call, answer: Result<Response, nestsig_client::Error>) {
    let convert_bytes = |bytes: Bytes| Hex(bytes.into());
    match answer {
        Ok(Response::Session(session)) => {
            call.public_key = Some(convert_bytes(session.public_key));
            call.signature = session.signature.map(convert_bytes);
            call.public_nonce = session.public_nonce.map(convert_bytes);
            call.partial_signature = session.partial_signature.map(convert_bytes);
        }
        Ok(Response::Reservation(reservation)) => {
            call.public_nonce = Some(convert_bytes(reservation.public_nonce))
        }
        Ok(Response::Erasure(erasure)) => call.erased = Some(erasure.erased),
        // The checker reports a success without a result.
        Ok(_) => {}
        Err(error) => {
            call.error_code = Some(error.code().to_string());
            (call.error_message, call.culprits) = (Some(error.message), error.culprits);
        }
    }
}

pub(crate) fn build_request(call: &Call, timeout_ms: u32) -> Request {
    let Call { session_id, tree, channel, taproot, nonce_id, .. } = call.clone();
    let convert_field =
        |field: &Option<Hex>| field.as_ref().map(|bytes| Bytes::from(bytes.0.clone()));
    let (message, timeout_ms) =
        (convert_field(&call.message).unwrap_or_default(), Some(timeout_ms));
    match (call.kind, convert_field(&call.counterparty_key)) {
        (CallKind::Lookup, _) => {
            Request::GetSession(SessionRequest { session_id, timeout_ms, ..Default::default() })
        }
        (CallKind::Erase, _) => {
            Request::EraseSession(SessionRequest { session_id, timeout_ms, ..Default::default() })
        }
        (CallKind::Reserve, _) => {
            let nonce_id = nonce_id.unwrap_or_default();
            Request::ReserveNonce(ReserveNonceRequest { nonce_id, tree, channel, timeout_ms })
        }
        (CallKind::Sign, None) => Request::Sign(SignRequest {
            session_id,
            tree,
            message,
            channel,
            taproot,
            timeout_ms,
            ..SignRequest::default()
        }),
        (CallKind::Sign, Some(counterparty_key)) => {
            Request::SignWithCounterparty(CounterpartySignRequest {
                session_id,
                tree,
                message,
                channel,
                taproot,
                timeout_ms,
                nonce_id,
                counterparty_key,
                counterparty_nonce: convert_field(&call.counterparty_nonce).unwrap_or_default(),
                counterparty_partial_signature: convert_field(&call.counterparty_partial_signature),
                ..CounterpartySignRequest::default()
            })
        }
    }
}
