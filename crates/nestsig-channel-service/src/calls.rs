//! Passes each gRPC call to the signer.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use nestsig_channel::{ChannelSigner, Error, NonceSource};
use tonic::{Request, Response, Status};

use crate::convert::{convert_error, parse_bytes, parse_fundings, require_field};
use crate::losses::LostChannels;
use crate::v1;

type Reply<T> = Result<Response<T>, Status>;

pub(crate) struct Calls {
    pub(crate) signer: ChannelSigner,
    pub(crate) lost_channels: Arc<LostChannels>,
}

fn create_reply<T>(result: Result<impl Into<T>, Error>) -> Reply<T> {
    result.map(|value| Response::new(value.into())).map_err(convert_error)
}

#[tonic::async_trait]
impl v1::channel_signer_server::ChannelSigner for Calls {
    type WatchLostNoncesStream = BoxStream<'static, Result<v1::Channels, Status>>;

    async fn list_channels(&self, _: Request<v1::Empty>) -> Reply<v1::Channels> {
        Ok(Response::new(v1::Channels { channels: self.signer.list_channels() }))
    }

    async fn open(&self, _: Request<v1::Empty>) -> Reply<v1::NewFunding> {
        create_reply(self.signer.open().await)
    }

    async fn set_counterparty_key(
        &self,
        request: Request<v1::SetCounterpartyKeyRequest>,
    ) -> Reply<v1::OutputKey> {
        let v1::SetCounterpartyKeyRequest { funding, counterparty_key } = request.into_inner();
        let funding = require_field("funding", funding)?.into();
        let key = parse_bytes("counterparty_key", &counterparty_key)?;
        let result = self.signer.set_counterparty_key(funding, key).await;
        create_reply(result.map(|key| v1::OutputKey { output_key: key.into() }))
    }

    async fn sign_remote_commitment(
        &self,
        request: Request<v1::SigningRequest>,
    ) -> Reply<v1::SigningResult> {
        create_reply(self.signer.sign_remote_commitment(request.into_inner().try_into()?).await)
    }

    async fn accept_local_commitment(
        &self,
        request: Request<v1::AcceptLocalCommitmentRequest>,
    ) -> Reply<v1::AcceptedCommitment> {
        let v1::AcceptLocalCommitmentRequest { number, requests } = request.into_inner();
        let channel = requests.first().and_then(|request| request.funding).map(|id| id.channel);
        let requests = requests.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
        let result = self.signer.accept_local_commitment(number, requests).await;
        create_reply(result.map(|_| v1::AcceptedCommitment { channel, number }))
    }

    async fn revoke(&self, request: Request<v1::AcceptedCommitment>) -> Reply<v1::NextLocalNonces> {
        let v1::AcceptedCommitment { channel, number } = request.into_inner();
        let accepted =
            self.signer.get_accepted_commitment(require_field("channel", channel)?, number);
        create_reply(self.signer.revoke(&accepted.await.map_err(convert_error)?).await)
    }

    async fn reestablish(
        &self,
        request: Request<v1::ReestablishRequest>,
    ) -> Reply<v1::NextLocalNonces> {
        let v1::ReestablishRequest { number, fundings } = request.into_inner();
        // A loss during the call must stay reported.
        let report_count = self.lost_channels.get_report_count();
        let channel = fundings.first().map(|id| id.channel);
        let result = self.signer.reestablish(number, parse_fundings(fundings)).await;
        if let Some(channel) = channel.filter(|_| result.is_ok()) {
            self.lost_channels.remove_channel(channel, report_count);
        }
        create_reply(result)
    }

    async fn splice(&self, request: Request<v1::Channel>) -> Reply<v1::NewFunding> {
        create_reply(self.signer.splice(require_field("channel", request.get_ref().channel)?).await)
    }

    async fn bump_splice(&self, request: Request<v1::FundingId>) -> Reply<v1::NewFunding> {
        create_reply(self.signer.bump_splice(request.into_inner().into()).await)
    }

    async fn reserve_spend_nonce(&self, request: Request<v1::FundingId>) -> Reply<v1::Nonce> {
        let result = self.signer.reserve_spend_nonce(request.into_inner().into()).await;
        create_reply(result.map(|nonce| v1::Nonce { nonce: nonce.0.into() }))
    }

    async fn sign_splice_input(
        &self,
        request: Request<v1::SignSpliceInputRequest>,
    ) -> Reply<v1::SigningResult> {
        let v1::SignSpliceInputRequest { splice, request } = request.into_inner();
        let splice = require_field("splice", splice)?.into();
        let request = require_field("request", request)?.try_into()?;
        create_reply(self.signer.sign_splice_input(splice, request).await)
    }

    async fn retain_fundings(&self, request: Request<v1::Fundings>) -> Reply<v1::Empty> {
        let result =
            self.signer.retain_fundings(parse_fundings(request.into_inner().fundings)).await;
        create_reply(result.map(|()| v1::Empty {}))
    }

    async fn close(&self, request: Request<v1::CloseRequest>) -> Reply<v1::SigningResult> {
        let nonce = match request.get_ref().nonce() {
            v1::NonceSource::Unspecified => None,
            v1::NonceSource::Fresh => Some(NonceSource::Fresh),
            v1::NonceSource::Announced => Some(NonceSource::Announced),
        };
        let request = require_field("request", request.into_inner().request)?.try_into()?;
        create_reply(self.signer.close(request, require_field("nonce", nonce)?).await)
    }

    async fn get_commitment_signature(
        &self,
        request: Request<v1::GetCommitmentSignatureRequest>,
    ) -> Reply<v1::Signature> {
        let v1::GetCommitmentSignatureRequest { funding, sighash } = request.into_inner();
        let funding = require_field("funding", funding)?.into();
        let result =
            self.signer.get_commitment_signature(funding, parse_bytes("sighash", &sighash)?);
        create_reply(result.await.map(|signature| v1::Signature { signature: signature.into() }))
    }

    async fn remove_channel(&self, request: Request<v1::Channel>) -> Reply<v1::Empty> {
        let channel = require_field("channel", request.get_ref().channel)?;
        let result = self.signer.remove_channel(channel).await;
        self.lost_channels.remove_channel(channel, u64::MAX);
        create_reply(result.map(|()| v1::Empty {}))
    }

    async fn repeat_erasures(&self, _: Request<v1::Empty>) -> Reply<v1::Empty> {
        create_reply(self.signer.repeat_erasures().await.map(|()| v1::Empty {}))
    }

    async fn watch_lost_nonces(&self, _: Request<v1::Empty>) -> Reply<Self::WatchLostNoncesStream> {
        let reports = self.lost_channels.subscribe().map(|channels| Ok(v1::Channels { channels }));
        Ok(Response::new(reports.boxed()))
    }
}
