//! The public interface, which runs each channel's calls one at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use nestsig_client::{Client, ErrorCode, MAX_TIMEOUT_MS, MIN_TIMEOUT_MS};
use tokio::sync::OwnedMutexGuard;

use crate::channel::{Channel, Context};
use crate::description::TransactionKind;
use crate::erasures::{Inventory, repeat_erasures};
use crate::error::ensure_valid;
use crate::key_range::{CLAIM_RECORD_ID, Claim, KeyRange};
use crate::losses::Losses;
use crate::record::{Key, Record};
use crate::service::{Service, UUID_LENGTH};
use crate::{
    AcceptedCommitment, ChannelId, Error, FundingId, LocalNonces, NewFunding, NonceSource,
    PublicNonce, Result, SigningRequest, SigningResult, Storage,
};

const KEY_INDEX_COUNT: u32 = 1 << 31;
/// An ID has at most 128 characters, and ends in a UUID.
const MAX_ID_PREFIX_LENGTH: usize = 128 - UUID_LENGTH;

/// An entry is the parser's error if its record is damaged, which must not affect other channels.
type ChannelTable = BTreeMap<ChannelId, Result<Arc<tokio::sync::Mutex<Channel>>, String>>;

/// The settings of a [`ChannelSigner`].
#[derive(Clone, Debug)]
pub struct SignerOptions {
    /// The tree that holds the funding keys. The client must pin it.
    pub tree: String,
    /// The `channel` indexes of the funding keys. Signers that share a tree need disjoint ranges.
    /// A storage's indexes only increase, even if the range changes. By default all.
    pub key_indexes: Range<u32>,
    /// The client's `id_prefix` on the coordinators. By default none.
    pub id_prefix: String,
    /// For how long a call is repeated after temporary errors. By default 10 s.
    pub retry_timeout: Duration,
}

impl SignerOptions {
    /// Returns the defaults for `tree`.
    pub fn new(tree: &str) -> Self {
        Self {
            tree: tree.into(),
            key_indexes: 0..KEY_INDEX_COUNT,
            id_prefix: String::new(),
            retry_timeout: Duration::from_secs(10),
        }
    }

    fn validate(&self) -> Result<()> {
        let Self { key_indexes, id_prefix, .. } = self;
        ensure_valid!(
            !key_indexes.is_empty() && key_indexes.end <= KEY_INDEX_COUNT,
            "key_indexes: expected a non-empty part of 0..{KEY_INDEX_COUNT}, got {key_indexes:?}"
        );
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._:-".contains(&byte);
        ensure_valid!(
            id_prefix.len() <= MAX_ID_PREFIX_LENGTH && id_prefix.bytes().all(is_allowed),
            "id_prefix: expected up to {MAX_ID_PREFIX_LENGTH} of A-Z a-z 0-9 . _ : -, got {id_prefix:?}"
        );
        Ok(())
    }
}

/// Signs for all channels of a node. Clones share it.
///
/// Calls of one channel run in turn, and those of different channels concurrently. Dropping a
/// call's future does not cancel it. After a crash or an error, any call may be repeated.
#[derive(Clone)]
pub struct ChannelSigner {
    context: Arc<Context>,
    channels: Arc<Mutex<ChannelTable>>,
}

impl ChannelSigner {
    /// Loads the channels of `storage`, which may be empty. It needs no running nestsig process.
    pub async fn recover(
        client: Client,
        storage: impl Storage,
        options: SignerOptions,
    ) -> Result<Self> {
        options.validate()?;
        let timeout_ms = client.get_timeout_ms().unwrap_or(MIN_TIMEOUT_MS);
        ensure_valid!(
            (MIN_TIMEOUT_MS..=MAX_TIMEOUT_MS).contains(&timeout_ms),
            "timeout_ms: expected {MIN_TIMEOUT_MS} to {MAX_TIMEOUT_MS}, got {timeout_ms}"
        );
        let losses = Losses::new(client.clone(), &options.tree);
        let service = Service::new(client, options);
        service.get_pins()?;
        let mut records = storage.load_records().await.map_err(Error::Storage)?;
        let claim = records.extract_if(.., |(id, _)| *id == CLAIM_RECORD_ID).next();
        let claim = match claim {
            Some((_, bytes)) => Some(serde_json::from_slice(&bytes).unwrap_or_default()),
            None => (!records.is_empty()).then(Claim::default),
        };
        let (storage, key_range) = (Box::new(storage), KeyRange::new(claim));
        let (quota, signatures) = Default::default();
        let context = Arc::new(Context { service, storage, losses, key_range, quota, signatures });
        let (mut channels, mut has_tree_key) = (ChannelTable::new(), None);
        for (id, bytes) in records {
            let record =
                serde_json::from_slice::<Record>(&bytes).map_err(|error| error.to_string());
            let funding = record.as_ref().ok().and_then(|record| record.fundings.values().next());
            if let Some(funding) = funding.filter(|_| has_tree_key != Some(true)) {
                let key = context.service.derive_funding_key(funding.key_index);
                has_tree_key = Some(key.is_ok_and(|key| key == funding.key));
            }
            let channel = record.map(|record| Channel::new(context.clone(), id, record));
            channels.insert(id, channel.map(|channel| Arc::new(channel.into())));
        }
        ensure_valid!(
            has_tree_key != Some(false),
            "tree: each stored channel has another tree's key than {:?}",
            context.service.options.tree
        );
        Ok(Self { context, channels: Arc::new(Mutex::new(channels)) })
    }

    /// Returns the stored channels. One that the node does not know was being opened or removed at
    /// a crash, and needs [`Self::remove_channel`].
    pub fn list_channels(&self) -> Vec<ChannelId> {
        self.lock_channels().keys().copied().collect()
    }

    /// Creates a channel with an unused funding key, for `open_channel` or `accept_channel`. With
    /// an empty storage, it fails if another storage has used `key_indexes`.
    pub async fn open(&self) -> Result<NewFunding> {
        let signer = self.clone();
        run_to_completion(async move {
            let Context { service, storage, key_range, .. } = &*signer.context;
            key_range.claim_range(service, &**storage).await?;
            let id = signer.context.allocate_key_index().await?;
            let mut record = Record::default();
            record.client_name = Some(service.client.get_name());
            let channel = Channel::new(signer.context.clone(), id, record);
            let channel = Arc::new(tokio::sync::Mutex::new(channel));
            let mut guard = channel.lock().await;
            {
                let mut channels = signer.lock_channels();
                ensure_valid!(
                    !channels.contains_key(&id),
                    "storage: its counter returned the index {id}, which is in use"
                );
                channels.insert(id, Ok(channel.clone()));
            }
            let result = guard.add_funding(id).await;
            if result.is_err() && guard.record.is_removed() {
                signer.lock_channels().remove(&id);
            }
            result
        })
        .await
    }

    /// Sets the peer's `funding_pubkey`, once, and returns the x-only key of the funding output.
    pub async fn set_counterparty_key(
        &self,
        funding: FundingId,
        counterparty_key: [u8; 33],
    ) -> Result<[u8; 32]> {
        self.run_call(funding.channel, move |mut channel| async move {
            channel.set_counterparty_key(funding, Key(counterparty_key)).await
        })
        .await
    }

    /// Signs the peer's commitment with a fresh nonce, for `partial_signature_with_nonce`. Call it
    /// again for a retransmission.
    pub async fn sign_remote_commitment(
        &self,
        mut request: SigningRequest,
    ) -> Result<SigningResult> {
        self.run_call(request.funding.channel, move |mut channel| async move {
            channel.encode_description(&mut request, TransactionKind::RemoteCommitment).await?;
            channel.sign_remote_commitment(request).await
        })
        .await
    }

    /// Completes and stores the signature of our commitment `number`, in one round trip. It takes
    /// one request with a `counterparty_signature` per funding transaction. The first commitment
    /// is 0, and that of a splice has the current number and comes alone.
    ///
    /// Store the node's new state only after this, and then call [`Self::revoke`].
    pub async fn accept_local_commitment(
        &self,
        number: u64,
        mut requests: Vec<SigningRequest>,
    ) -> Result<AcceptedCommitment> {
        let channel =
            get_common_channel("requests", requests.iter().map(|request| request.funding))?;
        self.run_call(channel, move |mut channel| async move {
            for request in &mut requests {
                channel
                    .encode_description(request, TransactionKind::LocalCommitment { number })
                    .await?;
            }
            channel.accept_local_commitment(number, &requests).await
        })
        .await?;
        Ok(AcceptedCommitment { channel, number })
    }

    /// Returns what [`Self::accept_local_commitment`] has returned for `number`, for a caller in
    /// another language or process. Fails unless that commitment is complete and unrevoked.
    pub async fn get_accepted_commitment(
        &self,
        channel: ChannelId,
        number: u64,
    ) -> Result<AcceptedCommitment> {
        let guard = self.lock_channel(channel).await?;
        guard.record.check_complete(channel, number, |_, funding| funding.is_required())?;
        Ok(AcceptedCommitment { channel, number })
    }

    /// Deletes the signatures of the commitments before `accepted`, here and in nestsig. Returns
    /// the nonces for `revoke_and_ack`, or after commitment 0 for `channel_ready`.
    ///
    /// Release the revocation secret only after this. It normally needs no round trip.
    pub async fn revoke(&self, accepted: &AcceptedCommitment) -> Result<Vec<LocalNonces>> {
        let AcceptedCommitment { channel, number } = *accepted;
        self.run_call(channel, move |mut channel| async move { channel.revoke(number).await }).await
    }

    /// Returns the nonces for `channel_reestablish`, and for a retransmitted `revoke_and_ack` or
    /// `channel_ready`. It replaces those that are lost or at risk, and finishes what a crash interrupted.
    ///
    /// `number` is our latest commitment and `fundings` are the channel's funding transactions, both
    /// as the node has stored them. Earlier commitments are revoked, and other fundings are dropped
    /// as by [`Self::retain_fundings`].
    pub async fn reestablish(
        &self,
        number: u64,
        fundings: Vec<FundingId>,
    ) -> Result<Vec<LocalNonces>> {
        let channel = get_common_channel("fundings", fundings.iter().copied())?;
        self.run_call(channel, move |mut channel| async move {
            let nonces = channel.reestablish(number, &fundings).await?;
            let Context { service, storage, key_range, .. } = &*channel.context;
            key_range.try_claim_range(service, &**storage).await;
            Ok(nonces)
        })
        .await
    }

    /// Adds a funding transaction with a new key, for `splice_init` or `splice_ack`. Until that has its
    /// counterparty's key, a repeat returns it again.
    pub async fn splice(&self, channel: ChannelId) -> Result<NewFunding> {
        self.run_call(channel, |mut channel| async move { channel.add_splice(None).await }).await
    }

    /// Adds a funding transaction with the key of `splice`, for `tx_init_rbf` or `tx_ack_rbf`.
    pub async fn bump_splice(&self, splice: FundingId) -> Result<NewFunding> {
        self.run_call(splice.channel, move |mut channel| async move {
            channel.add_splice(Some(splice)).await
        })
        .await
    }

    /// Returns an unused nonce for a closing transaction or a splice's input that spends `funding`.
    /// A repeat returns the same one while that can sign.
    pub async fn reserve_spend_nonce(&self, funding: FundingId) -> Result<PublicNonce> {
        self.run_call(funding.channel, move |mut channel| async move {
            channel.reserve_spend_nonce(funding).await
        })
        .await
    }

    /// Signs the input of `splice` that spends `request.funding`, with that output's
    /// [spend nonce](Self::reserve_spend_nonce). Fails until our commitment on `splice` is accepted.
    /// Repeat it with the `counterparty_signature` to get the complete signature. After its first
    /// result, that needs no nestsig process.
    pub async fn sign_splice_input(
        &self,
        splice: FundingId,
        mut request: SigningRequest,
    ) -> Result<SigningResult> {
        let channel = get_common_channel("splice", [splice, request.funding].into_iter())?;
        self.run_call(channel, move |mut channel| async move {
            channel.encode_description(&mut request, TransactionKind::Splice).await?;
            channel.sign_splice_input(splice, request).await
        })
        .await
    }

    /// Drops the channel's other funding transactions with their signatures, after `splice_locked`
    /// or `tx_abort`. Store the node's state first.
    ///
    /// A call cannot show whether it was sent before a later funding than all of `fundings` was added.
    /// Such a funding therefore keeps its signature until a commitment omits it.
    pub async fn retain_fundings(&self, fundings: Vec<FundingId>) -> Result<()> {
        let channel = get_common_channel("fundings", fundings.iter().copied())?;
        self.run_call(channel, move |mut channel| async move {
            channel.retain_fundings(&fundings).await
        })
        .await
    }

    /// Signs a closing transaction. The closer uses a fresh nonce, and repeats the call with the
    /// `counterparty_signature` of `closing_sig`. The closee uses its announced one.
    pub async fn close(
        &self,
        mut request: SigningRequest,
        nonce: NonceSource,
    ) -> Result<SigningResult> {
        self.run_call(request.funding.channel, move |mut channel| async move {
            channel.encode_description(&mut request, TransactionKind::Close).await?;
            channel.sign_close(request, nonce).await
        })
        .await
    }

    /// Returns the signature of our unrevoked commitment with `sighash`, for a force close. It needs
    /// no running nestsig process, and waits for no other call.
    pub async fn get_commitment_signature(
        &self,
        funding: FundingId,
        sighash: [u8; 32],
    ) -> Result<[u8; 64]> {
        self.get_channel(funding.channel)?;
        self.context.signatures.get_signature(funding, sighash)
    }

    /// Erases the sessions that a restored record store has brought back, such as those of revoked
    /// commitments. It reads the tree's whole session history, so the client needs `get-session`.
    pub async fn repeat_erasures(&self) -> Result<()> {
        let service = &self.context.service;
        let mut inventory = Inventory { end_id: service.generate_id(), ..Inventory::default() };
        let channels = Vec::from_iter(self.lock_channels().values().flatten().cloned());
        for channel in channels {
            let record = &channel.lock().await.record;
            inventory.used_ids.extend(record.iter_session_ids().cloned());
            inventory.erased_ids.extend(record.erased_sessions.iter_ids().cloned());
            inventory.key_indexes.extend(record.fundings.values().map(|funding| funding.key_index));
        }
        repeat_erasures(service, inventory).await
    }

    /// Deletes `channel` with its signatures, and frees its nonces. Call it once the closing
    /// transaction is final, or the channel was never funded. An unknown channel is no error.
    pub async fn remove_channel(&self, channel: ChannelId) -> Result<()> {
        let is_damaged = self.lock_channels().get(&channel).map(Result::is_err);
        match is_damaged {
            None => return Ok(()),
            Some(true) => {
                self.context.storage.write_record(channel, None).await.map_err(Error::Storage)?;
                self.lock_channels().remove(&channel);
                return Ok(());
            }
            Some(false) => {}
        }
        let signer = self.clone();
        self.run_call(channel, move |mut guard| async move {
            guard.remove_record().await?;
            signer.lock_channels().remove(&channel);
            Ok(())
        })
        .await
    }

    /// Waits until announced nonces are lost, and returns their channels. Reconnect those, so that
    /// no payment finds the loss. Cancel safe.
    pub async fn wait_for_lost_nonces(&self) -> Result<Vec<ChannelId>> {
        self.context.losses.wait_for_channels().await
    }

    /// Returns what [`Self::wait_for_lost_nonces`] would return without waiting, which may be nothing.
    pub fn take_lost_channels(&self) -> Result<Vec<ChannelId>> {
        self.context.losses.take_channels()
    }

    async fn run_call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        channel: ChannelId,
        call: impl FnOnce(OwnedMutexGuard<Channel>) -> F,
    ) -> Result<T> {
        let channel = self.lock_channel(channel).await?;
        channel.check_client()?;
        run_to_completion(call(channel)).await
    }

    async fn lock_channel(&self, id: ChannelId) -> Result<OwnedMutexGuard<Channel>> {
        Ok(self.get_channel(id)?.lock_owned().await)
    }

    fn get_channel(&self, id: ChannelId) -> Result<Arc<tokio::sync::Mutex<Channel>>> {
        let channel = self.lock_channels().get(&id).cloned();
        let channel =
            channel.ok_or_else(|| Error::InvalidCall(format!("channel {id} does not exist")))?;
        channel.map_err(|cause| {
            Error::Storage(format!("the record of channel {id} is invalid: {cause}").into())
        })
    }

    fn lock_channels(&self) -> MutexGuard<'_, ChannelTable> {
        self.channels.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A cancelled call could leave a write in progress, which might overwrite a later one.
async fn run_to_completion<T: Send + 'static>(
    call: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    tokio::spawn(call).await.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(payload) => std::panic::resume_unwind(payload),
        Err(_) => {
            Err(nestsig_client::Error::new(ErrorCode::OutcomeUnknown, "the runtime has stopped")
                .into())
        }
    })
}

fn get_common_channel(
    parameter: &str,
    mut fundings: impl Iterator<Item = FundingId>,
) -> Result<ChannelId> {
    let first = fundings.next();
    let first =
        first.ok_or_else(|| Error::InvalidCall(format!("{parameter}: expected at least 1")))?;
    match fundings.find(|other| other.channel != first.channel) {
        Some(other) => Err(Error::InvalidCall(format!(
            "{parameter}: expected one channel, got {first} and {other}"
        ))),
        None => Ok(first.channel),
    }
}
