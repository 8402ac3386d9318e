//! Checks the keys and signatures in replies, so that a client need not trust a coordinator.
//!
//! Each reply has already passed [`crate::reply_format`].

use std::iter::zip;
use std::sync::Arc;

use nestsig_musig::{
    Counterparty, FundingCheck, GroupKey, KeySelector, PartialSignature, PublicKey, PublicNonce,
    SessionKey, derive_keys, verify_funding_signatures, verify_signatures,
};
use nestsig_proto::v1::Reply;

use crate::fork::delay_fork;
use crate::pins::parse_selector;
use crate::reply_format::TYPE_MISMATCH;
use crate::{Bytes, Error, ErrorCode, NonceStatus, Request, Response, Session, TreePins};

type CheckResult<T = ()> = Result<T, Box<dyn std::error::Error>>;

/// What the reply to a call must match.
pub(crate) struct Expectation {
    request: Request,
    /// `None` if the coordinator's keys are trusted.
    pins: Option<Arc<TreePins>>,
}

impl Expectation {
    /// Returns `None` if the reply has nothing to check. Fails if `request` needs a missing pin.
    pub(crate) fn new(request: &Request, pins: &Arc<TreePins>) -> Result<Option<Arc<Self>>, Error> {
        let pins = match request {
            Request::GetSession(_)
            | Request::EraseSession(_)
            | Request::ListSessions(_)
            | Request::ExplainSession(_)
            | Request::ListNonces(_)
            | Request::GetNonceEpoch(_) => {
                return Ok(None);
            }
            // The caller's key takes the role of a pin.
            Request::Sign(request) if pins.is_empty() && request.expected_public_key.is_some() => {
                None
            }
            _ => Some(pins),
        };
        if let Some((pins, tree)) = pins.zip(request.get_tree()) {
            let _guard = delay_fork();
            pins.get_top_node(tree)?;
        }
        Ok(Some(Arc::new(Self { request: request.clone(), pins: pins.cloned() })))
    }

    /// Checks a reply that has no signature, or returns what remains to be checked of a session.
    fn check_reply<'a>(&'a self, response: &'a mut Response) -> CheckResult<Option<Claim<'a>>> {
        match (&self.request, response, self.pins.as_deref()) {
            (_, Response::Session(session), _) => return self.create_claim(session).map(Some),
            (_, _, None) => {}
            (Request::GetKey(request), Response::Key(key), Some(pins)) => {
                let expected =
                    pins.derive_key(&request.tree, request.channel, request.taproot.clone())?;
                check_key("public_key", &expected.public_key, &key.public_key)?;
                check_key("plain_public_key", &expected.plain_public_key, &key.plain_public_key)?;
            }
            (Request::GetFundingKey(request), Response::FundingKey(reply), Some(pins)) => {
                check_funding_key(pins, &request.tree, request.channel(), &reply.funding_key)?;
            }
            (Request::ReserveNonce(request), Response::Reservation(reply), Some(pins)) => {
                check_funding_key(pins, &request.tree, request.channel(), &reply.funding_key)?;
            }
            (
                Request::GetNonce(_) | Request::ReleaseNonce(_),
                Response::NonceStatus(NonceStatus { funding_key, tree, channel, .. }),
                Some(pins),
            ) => {
                match tree.as_deref().filter(|tree| pins.get_top_node(tree).is_ok()).zip(*channel) {
                    Some((tree, channel)) => check_funding_key(pins, tree, channel, funding_key)?,
                    None => funding_key.clear(),
                }
            }
            (Request::GetStatus(_), Response::CoordinatorStatus(status), Some(pins)) => {
                for tree in &mut status.trees {
                    let actual = &mut tree.plain_public_key;
                    match pins.get_top_node(&tree.name) {
                        Ok(top_node) => check_key(&tree.name, &top_node.key().to_bytes(), actual)?,
                        Err(_) => actual.clear(),
                    }
                }
            }
            _ => return Err(TYPE_MISMATCH.into()),
        }
        Ok(None)
    }

    /// Returns the x-only key that a signing request selects, if it is valid and its tree is pinned.
    pub(crate) fn derive_key(&self) -> Option<Bytes> {
        let _guard = delay_fork();
        let top_node = self.pins.as_ref()?.get_top_node(self.request.get_tree()?).ok()?;
        let key = top_node.derive_key(&self.parse_key_selector().ok()?).ok()?;
        Some(Bytes::copy_from_slice(&key.to_x_only_bytes()))
    }

    fn parse_key_selector(&self) -> CheckResult<KeySelector> {
        match &self.request {
            Request::Sign(request) => Ok(parse_selector(request.channel, &request.taproot)?),
            Request::SignWithCounterparty(request) => {
                let mut selector = parse_selector(request.channel, &request.taproot)?;
                selector.counterparty = Some(Counterparty {
                    key: PublicKey::from_bytes(request.counterparty_key[..].try_into()?)?,
                    nonce: PublicNonce::from_bytes(request.counterparty_nonce[..].try_into()?)?,
                });
                Ok(selector)
            }
            _ => Err(TYPE_MISMATCH.into()),
        }
    }

    fn create_claim<'a>(&'a self, session: &'a Session) -> CheckResult<Claim<'a>> {
        let selector = self.parse_key_selector()?;
        let (tree, message, expected_key, is_complete) = match &self.request {
            Request::Sign(request) => {
                (&request.tree, &request.message, &request.expected_public_key, true)
            }
            Request::SignWithCounterparty(request) => {
                let is_complete = request.counterparty_partial_signature.is_some();
                (&request.tree, &request.message, &request.expected_public_key, is_complete)
            }
            _ => return Err(TYPE_MISMATCH.into()),
        };
        if is_complete && session.signature.is_none() {
            return Err("missing field `signature`".into());
        }
        if let Some(expected) = expected_key {
            check_key("public_key", expected, &session.public_key)?;
        }
        let top_node = self.pins.as_ref().map(|pins| pins.get_top_node(tree)).transpose()?;
        Ok(Claim { top_node, selector, message, session })
    }
}

/// A coordinator's claim that `session` signs `message` under the selected key.
struct Claim<'a> {
    top_node: Option<&'a GroupKey>,
    selector: KeySelector,
    message: &'a Bytes,
    session: &'a Session,
}

/// The signatures of one batch, each with the index of its reply.
#[derive(Default)]
struct SignatureChecks<'a> {
    complete: (Vec<usize>, Vec<SignatureCheck<'a>>),
    partial: (Vec<usize>, Vec<FundingCheck<'a>>),
}

type SignatureCheck<'a> = (PublicKey, &'a [u8], &'a [u8; 64]);

impl<'a> SignatureChecks<'a> {
    fn add_claim(
        &mut self,
        index: usize,
        claim: &Claim<'a>,
        key: Option<SessionKey>,
    ) -> CheckResult {
        let Claim { message, session, .. } = *claim;
        let public_key = match &key {
            Some(key) => key.public_key(),
            None => {
                PublicKey::from_bytes([&[2], &session.public_key[..]].concat()[..].try_into()?)?
            }
        };
        check_key("public_key", &public_key.to_x_only_bytes(), &session.public_key)?;
        if let Some(signature) = &session.signature {
            self.complete.extend([(index, (public_key, &message[..], signature[..].try_into()?))]);
        }
        if let Some((key, counterparty)) = key.zip(claim.selector.counterparty) {
            let check = FundingCheck {
                key,
                message,
                counterparty,
                nonce: PublicNonce::from_bytes(session.public_nonce().try_into()?)?,
                signature: PartialSignature::from_bytes(session.partial_signature().try_into()?)?,
            };
            self.partial.extend([(index, check)]);
        }
        Ok(())
    }

    fn find_invalid_indexes(self) -> impl Iterator<Item = usize> + use<> {
        zip(self.complete.0, verify_signatures(&self.complete.1))
            .chain(zip(self.partial.0, verify_funding_signatures(&self.partial.1)))
            .filter_map(|(index, is_valid)| (!is_valid).then_some(index))
    }
}

pub(crate) struct UnverifiedReply {
    pub(crate) tag: u64,
    pub(crate) response: Response,
    pub(crate) expectation: Arc<Expectation>,
}

/// Replaces each reply that does not verify with `outcome_unknown`, so that the call goes to
/// another coordinator. Keys are derived and signatures are verified as batches.
pub(crate) fn verify_replies(mut replies: Vec<UnverifiedReply>) -> Vec<Reply> {
    let _guard = delay_fork();
    let mut claims = Vec::with_capacity(replies.len());
    let mut results: Vec<CheckResult> = (replies.iter_mut().enumerate())
        .map(|(index, reply)| {
            let claim = reply.expectation.check_reply(&mut reply.response)?;
            claims.extend(claim.map(|claim| (index, claim)));
            Ok(())
        })
        .collect();

    let selections =
        claims.iter().filter_map(|(_, claim)| Some((claim.top_node?, &claim.selector)));
    let mut keys = derive_keys(&selections.collect::<Vec<_>>()).into_iter();
    let mut checks = SignatureChecks::default();
    for (index, claim) in &claims {
        let key = claim.top_node.and_then(|_| keys.next()).transpose();
        results[*index] =
            key.map_err(Into::into).and_then(|key| checks.add_claim(*index, claim, key));
    }
    for index in checks.find_invalid_indexes() {
        results[index] = Err("its signature does not verify".into());
    }

    let replies = zip(replies, results).map(|(UnverifiedReply { tag, response, .. }, result)| {
        let response = result
            .map_or_else(|cause| Response::Error(create_invalid_reply_error(cause)), |()| response);
        Reply { tag, response: Some(response) }
    });
    replies.collect()
}

pub(crate) fn create_invalid_reply_error(cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::OutcomeUnknown, format!("the coordinator's reply is invalid: {cause}"))
}

fn check_funding_key(pins: &TreePins, tree: &str, channel: u32, actual: &[u8]) -> CheckResult {
    check_key("funding_key", &pins.derive_funding_key(tree, channel)?.funding_key, actual)
}

fn check_key(field: &str, expected: &[u8], actual: &[u8]) -> CheckResult {
    if expected == actual {
        return Ok(());
    }
    Err(format!("{field}: expected {}, got {:.132}", hex::encode(expected), hex::encode(actual))
        .into())
}
