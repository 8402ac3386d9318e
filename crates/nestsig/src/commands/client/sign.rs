//! `nestsig sign`.

use anyhow::{Context, Result};
use nestsig_client::{Bytes, CounterpartySignRequest, Request, Response, Session, SignRequest};

use super::key::SelectorArguments;
use super::message::{MessageArguments, parse_hex};
use super::{CommonArguments, SessionContext};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    common: CommonArguments,
    #[command(flatten)]
    selector: SelectorArguments,
    #[command(flatten)]
    message: MessageArguments,
    /// Repeating an ID returns its recorded outcome [default: a new UUIDv7]
    #[arg(long, value_name = "ID")]
    session_id: Option<String>,
    /// Put this text before the generated ID, for a client with an `id_prefix`.
    #[arg(long, value_name = "TEXT", default_value = "", conflicts_with = "session_id")]
    id_prefix: String,
    /// Only read and verify the recorded outcome of this request. Never sign.
    #[arg(long, requires = "session_id")]
    recorded_only: bool,
    /// Reject the request unless it selects this x-only key.
    #[arg(long, value_name = "HEX", value_parser = parse_hex)]
    expected_public_key: Option<Bytes>,
    /// Data for the signers' policies.
    #[arg(long, value_name = "HEX", value_parser = parse_hex)]
    policy_data: Option<Bytes>,
    /// The session's timeout [default: 2000]
    #[arg(long, value_name = "MS")]
    timeout_ms: Option<u32>,
    #[command(flatten)]
    counterparty: CounterpartyArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Signing with a BIP-327 counterparty")]
struct CounterpartyArguments {
    /// The counterparty's 33-byte funding key.
    #[arg(long, value_name = "HEX", value_parser = parse_hex)]
    #[arg(requires_all = ["counterparty_nonce", "channel", "taproot"])]
    counterparty_key: Option<Bytes>,
    /// The counterparty's 66-byte public nonce.
    #[arg(long, value_name = "HEX", value_parser = parse_hex, requires = "counterparty_key")]
    counterparty_nonce: Option<Bytes>,
    /// The reservation to consume, instead of a fresh nonce.
    #[arg(long, value_name = "ID", requires = "counterparty_key")]
    nonce_id: Option<String>,
    /// The counterparty's partial signature, to get the complete signature.
    #[arg(long, value_name = "HEX", value_parser = parse_hex, requires = "counterparty_key")]
    counterparty_partial_signature: Option<Bytes>,
}

impl CounterpartyArguments {
    fn build_request(self, request: SignRequest) -> Request {
        let Some((counterparty_key, counterparty_nonce)) =
            self.counterparty_key.zip(self.counterparty_nonce)
        else {
            return Request::Sign(request);
        };
        Request::SignWithCounterparty(CounterpartySignRequest {
            session_id: request.session_id,
            tree: request.tree,
            message: request.message,
            channel: request.channel,
            taproot: request.taproot,
            expected_public_key: request.expected_public_key,
            timeout_ms: request.timeout_ms,
            policy_data: request.policy_data,
            counterparty_key,
            counterparty_nonce,
            nonce_id: self.nonce_id,
            counterparty_partial_signature: self.counterparty_partial_signature,
        })
    }
}

#[derive(serde::Serialize)]
struct Output {
    session_id: String,
    #[serde(flatten)]
    session: Session,
    /// Whether the result was checked under a key that does not come from the coordinator.
    verified: bool,
}

pub(super) fn run(arguments: Arguments) -> Result<()> {
    let has_expected_key = arguments.expected_public_key.is_some();
    let session_id = arguments
        .session_id
        .unwrap_or_else(|| arguments.id_prefix + &nestsig_client::generate_id());
    let request = arguments.counterparty.build_request(SignRequest {
        session_id: session_id.clone(),
        tree: arguments.selector.tree.clone(),
        message: arguments.message.read_message()?,
        channel: arguments.selector.channel,
        taproot: arguments.selector.taproot,
        expected_public_key: arguments.expected_public_key,
        timeout_ms: arguments.timeout_ms,
        policy_data: arguments.policy_data,
    });
    arguments.common.run_with_timeout(arguments.timeout_ms, async |client| {
        let result = if arguments.recorded_only {
            client.look_up_session(&request).await.map(Response::Session)
        } else {
            client.execute_call(request).await
        };
        let response = result.with_context(|| SessionContext(session_id.clone()))?;
        let Response::Session(session) = response else {
            anyhow::bail!("expected a session, got {response:?}")
        };
        let verified = (has_expected_key && session.signature.is_some())
            || client.is_pinned(&arguments.selector.tree);
        arguments.common.print_fields(Output { session_id, verified, session })
    })
}
