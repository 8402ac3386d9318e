"""Signs a Lightning node's taproot channels. All logic is in the Rust crate `nestsig-channel`."""

import functools
import json
import os
import time
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Concatenate, Literal, ParamSpec, Self, TypeVar

from . import _channel_models as models
from . import _native
from ._async_client import DEFAULT_TIMEOUT_MS, AsyncClient
from ._channel_models import (
    AcceptedCommitment,
    FundingId,
    LocalNonces,
    NewFunding,
    SigningRequest,
    SigningResult,
    encode_bytes,
    encode_funding,
    encode_request,
)
from ._errors import InvalidRequestError, parse_result
from ._models import Json
from ._runners import prepare_wait, run_blocking
from ._sync_client import Client

P = ParamSpec("P")
T = TypeVar("T")

ALL_KEY_INDEXES = range(2**31)
DEFAULT_RETRY_TIMEOUT_S = 10.0


class AsyncChannelSigner:
    """Signs for all channels of a node, and stores them in SQLite. Create it with `recover`.

    Calls of one channel run in turn. After a crash or an error, any call may be repeated.
    """

    def __init__(self, client: AsyncClient) -> None:
        self._runner = client._runner
        self._channels = _native.Channels(client._connection)

    @classmethod
    async def recover(
        cls,
        client: AsyncClient,
        path: str | os.PathLike[str],
        *,
        tree: str,
        key_indexes: range = ALL_KEY_INDEXES,
        id_prefix: str = "",
        timeout_ms: int = DEFAULT_TIMEOUT_MS,
        retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S,
    ) -> Self:
        """Open or create the SQLite file `path`. It needs no running nestsig process.

        Signers that share a tree need disjoint `key_indexes`. A call is repeated for
        `retry_timeout_s` after temporary errors, each time with `timeout_ms`.
        """
        bounds = (key_indexes.start, key_indexes.stop)
        if key_indexes.step != 1 or not 0 <= bounds[0] < bounds[1] <= ALL_KEY_INDEXES.stop:
            raise InvalidRequestError(
                f"key_indexes: expected a non-empty part of {ALL_KEY_INDEXES}, got {key_indexes}"
            )
        signer = cls(client)
        arguments = (path, tree, bounds, id_prefix, timeout_ms, retry_timeout_s)
        await signer._runner.run_task(lambda tag: signer._channels.start_recovery(*arguments, tag))
        return signer

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.shut_down()

    async def shut_down(self) -> None:
        """Refuse further calls, and unlock the file once those in progress have ended."""
        self._channels.shut_down()

    async def list_channels(self) -> list[int]:
        """Return the stored channels. Remove those that the node does not know."""
        return list(await self._submit_call("list_channels"))

    async def open(self) -> NewFunding:
        """Create a channel with an unused funding key, for `open_channel` or `accept_channel`."""
        return models.parse_new_funding(await self._submit_call("open"))

    async def set_counterparty_key(self, funding: FundingId, counterparty_key: bytes) -> bytes:
        """Set the peer's `funding_pubkey`, once, and return the funding output's x-only key."""
        reply = await self._submit_call(
            "set_counterparty_key",
            funding=encode_funding(funding),
            counterparty_key=encode_bytes("counterparty_key", counterparty_key, 33),
        )
        return bytes.fromhex(reply)

    async def sign_remote_commitment(self, request: SigningRequest) -> SigningResult:
        """Sign the peer's commitment with a fresh nonce, for `partial_signature_with_nonce`."""
        reply = await self._submit_call("sign_remote_commitment", request=encode_request(request))
        return models.parse_signing_result(reply)

    async def accept_local_commitment(
        self, number: int, requests: Iterable[SigningRequest]
    ) -> AcceptedCommitment:
        """Complete and store our commitment `number`, with one request per funding transaction.

        Store the node's new state only after this, and then call `revoke`.
        """
        reply = await self._submit_call(
            "accept_local_commitment", number=number, requests=list(map(encode_request, requests))
        )
        return AcceptedCommitment(**reply)

    async def revoke(self, accepted: AcceptedCommitment) -> list[LocalNonces]:
        """Delete the earlier commitments' signatures, and return the nonces for `revoke_and_ack`.

        Release the revocation secret only after this.
        """
        reply = await self._submit_call("revoke", channel=accepted.channel, number=accepted.number)
        return models.parse_local_nonces(reply)

    async def reestablish(self, number: int, fundings: Iterable[FundingId]) -> list[LocalNonces]:
        """Return the nonces for `channel_reestablish`, and finish what a crash interrupted.

        `number` is our latest commitment and `fundings` are the channel's funding transactions,
        as the node has stored them. Earlier commitments are revoked, and other fundings dropped.
        """
        ids = list(map(encode_funding, fundings))
        reply = await self._submit_call("reestablish", number=number, fundings=ids)
        return models.parse_local_nonces(reply)

    async def splice(self, channel: int) -> NewFunding:
        """Add a funding transaction with a new key, for `splice_init` or `splice_ack`."""
        return models.parse_new_funding(await self._submit_call("splice", channel=channel))

    async def bump_splice(self, splice: FundingId) -> NewFunding:
        """Add a funding transaction with the key of `splice`, for `tx_init_rbf` or `tx_ack_rbf`."""
        reply = await self._submit_call("bump_splice", splice=encode_funding(splice))
        return models.parse_new_funding(reply)

    async def reserve_spend_nonce(self, funding: FundingId) -> bytes:
        """Return an unused nonce for a close of `funding`, or for a splice's input."""
        reply = await self._submit_call("reserve_spend_nonce", funding=encode_funding(funding))
        return bytes.fromhex(reply)

    async def sign_splice_input(self, splice: FundingId, request: SigningRequest) -> SigningResult:
        """Sign the input of `splice` with the spend nonce, after our commitment on it."""
        reply = await self._submit_call(
            "sign_splice_input", splice=encode_funding(splice), request=encode_request(request)
        )
        return models.parse_signing_result(reply)

    async def retain_fundings(self, fundings: Iterable[FundingId]) -> None:
        """Drop the channel's other funding transactions, after `splice_locked` or `tx_abort`."""
        await self._submit_call("retain_fundings", fundings=list(map(encode_funding, fundings)))

    async def close(
        self, request: SigningRequest, nonce: Literal["fresh", "announced"]
    ) -> SigningResult:
        """Sign a closing transaction: as the closer with a fresh nonce, as the closee with ours.

        Repeat it with the `counterparty_signature` to get the complete signature.
        """
        reply = await self._submit_call("close", request=encode_request(request), nonce=nonce)
        return models.parse_signing_result(reply)

    async def get_commitment_signature(self, funding: FundingId, sighash: bytes) -> bytes:
        """Return the signature of our unrevoked commitment, for a force close without nestsig."""
        reply = await self._submit_call(
            "get_commitment_signature",
            funding=encode_funding(funding),
            sighash=encode_bytes("sighash", sighash, 32),
        )
        return bytes.fromhex(reply)

    async def remove_channel(self, channel: int) -> None:
        """Delete a closed or unfunded channel with its signatures, and free its nonces."""
        await self._submit_call("remove_channel", channel=channel)

    async def repeat_erasures(self) -> None:
        """Erase the sessions that a restored record store has brought back."""
        await self._submit_call("repeat_erasures")

    async def wait_for_lost_nonces(self) -> list[int]:
        """Wait until announced nonces are lost, and return the channels to reconnect.

        Cancelling the call loses no result.
        """
        while not (channels := self._take_lost_channels()):
            with prepare_wait(self._channels.start_wait) as starter:
                await self._runner.run_task(starter)
        return channels

    def _take_lost_channels(self) -> list[int]:
        return list(parse_result(self._channels.take_lost_channels()))

    async def _submit_call(self, method: str, **fields: object) -> Json:
        call = json.dumps({"method": method, **fields})
        return await self._runner.run_task(functools.partial(self._channels.start_call, call))


def wrap_method(
    method: Callable[Concatenate[AsyncChannelSigner, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["ChannelSigner", P], T]:
    @functools.wraps(method)
    def call_method(signer: "ChannelSigner", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return run_blocking(method(signer._signer, *args, **kwargs))

    return call_method


class ChannelSigner:
    """The thread-safe blocking form of `AsyncChannelSigner`. Create it with `recover`."""

    def __init__(self, signer: AsyncChannelSigner) -> None:
        self._signer = signer

    @classmethod
    def recover(
        cls,
        client: Client,
        path: str | os.PathLike[str],
        *,
        tree: str,
        key_indexes: range = ALL_KEY_INDEXES,
        id_prefix: str = "",
        timeout_ms: int = DEFAULT_TIMEOUT_MS,
        retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S,
    ) -> Self:
        """See `AsyncChannelSigner.recover`."""
        recovery = AsyncChannelSigner.recover(
            client._async_client,
            path,
            tree=tree,
            key_indexes=key_indexes,
            id_prefix=id_prefix,
            timeout_ms=timeout_ms,
            retry_timeout_s=retry_timeout_s,
        )
        return cls(run_blocking(recovery))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.shut_down()

    def wait_for_lost_nonces(self, *, timeout_s: float | None = None) -> list[int]:
        """Return the channels whose announced nonces are lost, or none after `timeout_s`."""
        native, started_at = self._signer._channels, time.monotonic()
        while not (channels := self._signer._take_lost_channels()):
            remaining_s = None if timeout_s is None else timeout_s - (time.monotonic() - started_at)
            with prepare_wait(native.start_wait) as starter:
                if (completion := starter(None).take_result(remaining_s)) is None:
                    return []
                parse_result(completion)
        return channels

    shut_down = wrap_method(AsyncChannelSigner.shut_down)
    list_channels = wrap_method(AsyncChannelSigner.list_channels)
    open = wrap_method(AsyncChannelSigner.open)
    set_counterparty_key = wrap_method(AsyncChannelSigner.set_counterparty_key)
    sign_remote_commitment = wrap_method(AsyncChannelSigner.sign_remote_commitment)
    accept_local_commitment = wrap_method(AsyncChannelSigner.accept_local_commitment)
    revoke = wrap_method(AsyncChannelSigner.revoke)
    reestablish = wrap_method(AsyncChannelSigner.reestablish)
    splice = wrap_method(AsyncChannelSigner.splice)
    bump_splice = wrap_method(AsyncChannelSigner.bump_splice)
    reserve_spend_nonce = wrap_method(AsyncChannelSigner.reserve_spend_nonce)
    sign_splice_input = wrap_method(AsyncChannelSigner.sign_splice_input)
    retain_fundings = wrap_method(AsyncChannelSigner.retain_fundings)
    close = wrap_method(AsyncChannelSigner.close)
    get_commitment_signature = wrap_method(AsyncChannelSigner.get_commitment_signature)
    remove_channel = wrap_method(AsyncChannelSigner.remove_channel)
    repeat_erasures = wrap_method(AsyncChannelSigner.repeat_erasures)
