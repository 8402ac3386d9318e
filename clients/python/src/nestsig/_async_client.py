"""The calls of the API."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping
from functools import partial
from typing import Self, TypeVar
from urllib.parse import urlsplit

import grpc

from . import _models as models
from ._cluster import Cluster
from ._connection import CHANNEL_OPTIONS, Connection
from ._dispatcher import DEFAULT_TIMEOUT_MS, MIN_TIMEOUT_MS, Dispatcher
from ._errors import InvalidRequestError, NestsigError, OutcomeUnknownError
from ._messages import Message
from ._models import (
    CounterpartySession,
    Key,
    NonceStatus,
    Reservation,
    Session,
    Taproot,
    TreeStatus,
)

T = TypeVar("T")

# How many calls of one batch method are in progress at once.
BATCH_CONCURRENCY = 256
# Checked here, because such a value may be impossible to encode or to send in time.
INTEGER_RANGES = {
    "channel": (0, 2**31 - 1),
    "timeout_ms": (MIN_TIMEOUT_MS, 60_000),
    "wait_ms": (0, 60_000),
}


class AsyncClient:
    """A client for one asyncio event loop. Concurrent calls share one stream per coordinator.

    It connects on the first call. Calls raise subclasses of `NestsigError`, and cancelling one does
    not stop it. A coordinator that leaves a heartbeat unanswered for `silence_timeout_s` loses its
    calls to the others, so that value must exceed the round-trip time.
    """

    def __init__(self, cluster: Cluster, *, silence_timeout_s: float = 0.2) -> None:
        credentials = cluster.load_credentials()
        connect = partial(grpc.secure_channel, credentials=credentials, options=CHANNEL_OPTIONS)
        self._connections = [Connection(urlsplit(url).netloc, connect) for url in cluster.grpc_urls]
        self._silence_timeout_s = silence_timeout_s
        self._dispatcher: Dispatcher | None = None
        self._is_closed = False

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close all connections. Calls in progress raise `OutcomeUnknownError`."""
        self._is_closed = True
        if self._dispatcher is not None:
            await self._dispatcher.close()

    async def get_key(
        self, tree: str, *, channel: int | None = None, taproot: Taproot | None = None
    ) -> Key:
        """Return the key that `tree`, `channel` and `taproot` select."""
        reply = await self._submit_call(
            "get_key", tree=tree, channel=channel, taproot=encode_taproot(taproot)
        )
        return Key(reply.key.public_key, reply.key.plain_public_key)

    async def get_funding_key(self, tree: str, *, channel: int) -> bytes:
        """Return the 33-byte key of `tree` in the 2-of-2 of `channel`."""
        reply = await self._submit_call("get_funding_key", tree=tree, channel=channel)
        return bytes(reply.funding_key.funding_key)

    async def sign(
        self,
        session_id: str,
        *,
        tree: str,
        message: bytes,
        channel: int | None = None,
        taproot: Taproot | None = None,
        expected_public_key: bytes | None = None,
        policy_data: bytes | None = None,
        timeout_ms: int = DEFAULT_TIMEOUT_MS,
    ) -> Session:
        """Sign `message` exactly as given, or repeat the recorded outcome of `session_id`."""
        reply = await self._submit_call(
            "sign",
            session_id=session_id,
            tree=tree,
            message=encode_message(message),
            channel=channel,
            taproot=encode_taproot(taproot),
            expected_public_key=expected_public_key,
            policy_data=policy_data,
            timeout_ms=timeout_ms,
        )
        check_public_key(expected_public_key, reply.session.public_key)
        return models.parse_session(reply.session)

    async def sign_with_counterparty(
        self,
        session_id: str,
        *,
        tree: str,
        message: bytes,
        channel: int,
        taproot: Taproot,
        counterparty_key: bytes,
        counterparty_nonce: bytes,
        nonce_id: str | None = None,
        counterparty_partial_signature: bytes | None = None,
        expected_public_key: bytes | None = None,
        policy_data: bytes | None = None,
        timeout_ms: int = DEFAULT_TIMEOUT_MS,
    ) -> CounterpartySession:
        """Sign as one of two BIP-327 signers, with the reservation `nonce_id` or a fresh nonce."""
        reply = await self._submit_call(
            "sign_with_counterparty",
            session_id=session_id,
            tree=tree,
            message=encode_message(message),
            channel=channel,
            taproot=encode_taproot(taproot),
            counterparty_key=counterparty_key,
            counterparty_nonce=counterparty_nonce,
            nonce_id=nonce_id,
            counterparty_partial_signature=counterparty_partial_signature,
            expected_public_key=expected_public_key,
            policy_data=policy_data,
            timeout_ms=timeout_ms,
        )
        check_public_key(expected_public_key, reply.session.public_key)
        return models.parse_counterparty_session(reply.session)

    async def get_session(
        self, session_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> Session | CounterpartySession:
        """Return the recorded outcome of `session_id`."""
        reply = await self._submit_call("get_session", session_id=session_id, timeout_ms=timeout_ms)
        if reply.session.HasField("partial_signature"):
            return models.parse_counterparty_session(reply.session)
        return models.parse_session(reply.session)

    async def erase_session(self, session_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS) -> None:
        """Replace the result of `session_id` with a tombstone."""
        await self._submit_call("erase_session", session_id=session_id, timeout_ms=timeout_ms)

    async def reserve_nonce(
        self, nonce_id: str, *, tree: str, channel: int, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> Reservation:
        """Reserve a nonce for a counterparty session, or repeat the reservation `nonce_id`."""
        reply = await self._submit_call(
            "reserve_nonce", nonce_id=nonce_id, tree=tree, channel=channel, timeout_ms=timeout_ms
        )
        return Reservation(reply.reservation.funding_key, reply.reservation.public_nonce)

    async def get_nonce(
        self, nonce_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> NonceStatus:
        """Ask the signers whether they still hold the reservation `nonce_id`."""
        reply = await self._submit_call("get_nonce", nonce_id=nonce_id, timeout_ms=timeout_ms)
        return models.parse_nonce_status(reply.nonce_status)

    async def release_nonce(
        self, nonce_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> NonceStatus:
        """Discard the reservation `nonce_id`, unless a session consumed it."""
        reply = await self._submit_call("release_nonce", nonce_id=nonce_id, timeout_ms=timeout_ms)
        return models.parse_nonce_status(reply.nonce_status)

    async def reserve_nonces(
        self, channels: Mapping[str, int], *, tree: str, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> dict[str, Reservation | NestsigError]:
        """Reserve many nonces. `channels` maps each nonce ID to its channel."""
        reserve = partial(self.reserve_nonce, tree=tree, timeout_ms=timeout_ms)
        return await execute_batch(channels, lambda key: reserve(key, channel=channels[key]))

    async def get_nonces(
        self, nonce_ids: Iterable[str], *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> dict[str, NonceStatus | NestsigError]:
        """Query many reservations, and return each one's result by its ID."""
        return await execute_batch(nonce_ids, partial(self.get_nonce, timeout_ms=timeout_ms))

    async def release_nonces(
        self, nonce_ids: Iterable[str], *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> dict[str, NonceStatus | NestsigError]:
        """Release many reservations, and return each one's result by its ID."""
        return await execute_batch(nonce_ids, partial(self.release_nonce, timeout_ms=timeout_ms))

    async def get_nonce_epoch(
        self, tree: str, *, known_epoch: bytes | None = None, wait_ms: int = 30_000
    ) -> bytes:
        """Return the nonce epoch of `tree`, once it differs from `known_epoch` or after `wait_ms`.

        After a change, `get_nonces` tells which reservations are lost.
        """
        wait_ms = 0 if known_epoch is None else wait_ms
        reply = await self._submit_call(
            "get_nonce_epoch", tree=tree, known_epoch=known_epoch, wait_ms=wait_ms
        )
        return bytes(reply.nonce_epoch.epoch)

    async def get_status(self) -> list[TreeStatus]:
        """Return the health of this client's trees."""
        reply = await self._submit_call("get_status")
        return [models.parse_tree_status(tree) for tree in reply.coordinator_status.trees]

    def _submit_call(self, method: str, **fields: object) -> Awaitable[Message]:
        if self._is_closed:
            raise RuntimeError("the client is closed")
        fields = {name: value for name, value in fields.items() if value is not None}
        for name, (minimum, maximum) in INTEGER_RANGES.items():
            value = fields.get(name, minimum)
            if not (isinstance(value, int) and minimum <= value <= maximum):
                raise InvalidRequestError(f"{name}: expected {minimum} to {maximum}, got {value!r}")
        if self._dispatcher is None:
            self._dispatcher = Dispatcher(self._connections, self._silence_timeout_s)
        return self._dispatcher.submit_call(method, fields)


def check_public_key(expected: bytes | None, actual: bytes) -> None:
    # The coordinator checks this too, but callers verify the signature under the returned key.
    if expected is not None and actual != expected:
        raise OutcomeUnknownError(
            f"public_key of the reply: expected {expected.hex()}, got {actual.hex()}"
        )


def encode_message(message: bytes) -> bytes:
    # protobuf would encode None as the empty message, which would then be signed.
    if not isinstance(message, bytes | bytearray | memoryview):
        raise TypeError(f"message: expected bytes, got {type(message).__name__}")
    return bytes(message)


def encode_taproot(taproot: Taproot | None) -> dict[str, bytes] | None:
    match taproot:
        case None:
            return None
        case "bip86":
            return {}
        case bytes():
            return {"merkle_root": taproot}
    raise TypeError(f'taproot: expected "bip86" or bytes, got {taproot!r}')


async def execute_batch(
    nonce_ids: Iterable[str], execute_call: Callable[[str], Awaitable[T]]
) -> dict[str, T | NestsigError]:
    # A string is an iterable of its characters, which may be the IDs of other reservations.
    if isinstance(nonce_ids, str):
        raise TypeError(f"nonce_ids: expected a collection of IDs, got the string {nonce_ids!r}")
    results: dict[str, T | NestsigError] = {}
    ordered_ids = list(nonce_ids)
    remaining_ids = iter(ordered_ids)

    async def run_worker() -> None:
        for nonce_id in remaining_ids:
            try:
                results[nonce_id] = await execute_call(nonce_id)
            except NestsigError as error:
                results[nonce_id] = error

    await asyncio.gather(*(run_worker() for _ in ordered_ids[:BATCH_CONCURRENCY]))
    return {nonce_id: results[nonce_id] for nonce_id in ordered_ids}
