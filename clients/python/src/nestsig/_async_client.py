"""The calls of the API."""

import warnings
from collections.abc import Awaitable, Callable, Iterable, Mapping
from datetime import datetime
from functools import partial
from typing import Literal, Self, TypeVar

from . import _models as models
from . import _native
from ._cluster import Cluster, encode_cluster, read_revocations, resolve_paths
from ._errors import NestsigError, parse_error
from ._history import SessionDetails, SessionPage, encode_time, parse_details, parse_page
from ._models import (
    CounterpartySession,
    Json,
    Key,
    NonceStatus,
    Reservation,
    Session,
    Taproot,
    TreeStatus,
)
from ._runners import AsyncRunner, BlockingRunner

T = TypeVar("T")

DEFAULT_TIMEOUT_MS = 2000


class AsyncClient:
    """A client for asyncio. Concurrent calls share one stream per coordinator.

    It connects in the background. Calls raise subclasses of `NestsigError`, and cancelling one does
    not stop it. A coordinator that leaves a heartbeat unanswered for `silence_timeout_s` loses its
    calls to the others, so that value must exceed the round-trip time.
    """

    def __init__(self, cluster: Cluster, *, silence_timeout_s: float = 0.2) -> None:
        self._cluster = resolve_paths(cluster)
        self._connection = _native.Connection(encode_cluster(self._cluster), silence_timeout_s)
        self._runner: AsyncRunner | BlockingRunner = AsyncRunner(self._connection)
        for warning in self._connection.list_expiry_warnings():
            warnings.warn(warning, stacklevel=2)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close all connections. Calls in progress raise `OutcomeUnknownError`."""
        self._connection.close()

    def reload_credentials(self, cluster: Cluster | None = None) -> None:
        """Read the PEM files and the cluster file's revoked keys now, and raise their errors.

        A given `cluster` replaces the client's PEM paths and revoked keys. Each reconnection also
        reads the PEM files, but not the cluster file.
        """
        self._cluster = read_revocations(resolve_paths(cluster or self._cluster))
        self._connection.reload_credentials(encode_cluster(self._cluster))

    async def get_key(
        self, tree: str, *, channel: int | None = None, taproot: Taproot | None = None
    ) -> Key:
        """Return the key that `tree`, `channel` and `taproot` select."""
        reply = await self._submit_call("get_key", tree=tree, channel=channel, taproot=taproot)
        return models.parse_key(reply)

    async def get_funding_key(self, tree: str, *, channel: int) -> bytes:
        """Return the 33-byte key of `tree` in the 2-of-2 of `channel`."""
        reply = await self._submit_call("get_funding_key", tree=tree, channel=channel)
        return bytes.fromhex(reply["funding_key"])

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
        recorded_only: bool = False,
    ) -> Session:
        """Sign `message` exactly as given, or repeat the recorded outcome of `session_id`.

        The signature is verified. With `recorded_only`, the call never starts a session.
        """
        reply = await self._submit_call(
            "sign",
            recorded_only,
            session_id=session_id,
            tree=tree,
            message=message,
            channel=channel,
            taproot=taproot,
            expected_public_key=expected_public_key,
            policy_data=policy_data,
            timeout_ms=timeout_ms,
        )
        return models.parse_session(reply)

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
        recorded_only: bool = False,
    ) -> CounterpartySession:
        """Sign as one of two BIP-327 signers, with the reservation `nonce_id` or a fresh nonce."""
        reply = await self._submit_call(
            "sign_with_counterparty",
            recorded_only,
            session_id=session_id,
            tree=tree,
            message=message,
            channel=channel,
            taproot=taproot,
            counterparty_key=counterparty_key,
            counterparty_nonce=counterparty_nonce,
            nonce_id=nonce_id,
            counterparty_partial_signature=counterparty_partial_signature,
            expected_public_key=expected_public_key,
            policy_data=policy_data,
            timeout_ms=timeout_ms,
        )
        return models.parse_counterparty_session(reply)

    async def get_session(
        self, session_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> Session | CounterpartySession:
        """Return the recorded outcome of `session_id`, unverified. See `sign(recorded_only=)`."""
        reply = await self._submit_call("get_session", session_id=session_id, timeout_ms=timeout_ms)
        if "partial_signature" in reply:
            return models.parse_counterparty_session(reply)
        return models.parse_session(reply)

    async def list_sessions(
        self,
        *,
        tree: str,
        channel: int | None = None,
        since: datetime | None = None,
        page_size: int | None = None,
        page_token: str | None = None,
        timeout_ms: int = DEFAULT_TIMEOUT_MS,
    ) -> SessionPage:
        """Return one page of the recorded sessions, oldest first and unverified."""
        reply = await self._submit_call(
            "list_sessions",
            tree=tree,
            channel=channel,
            since_ms=None if since is None else encode_time(since),
            page_size=page_size,
            page_token=page_token,
            timeout_ms=timeout_ms,
        )
        return parse_page(reply)

    async def explain_session(
        self, session_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> SessionDetails:
        """Return how long `session_id` took, and the node that it waited for longest."""
        return parse_details(
            await self._submit_call("explain_session", session_id=session_id, timeout_ms=timeout_ms)
        )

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
        return models.parse_reservation(reply)

    async def get_nonce(
        self, nonce_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> NonceStatus:
        """Ask the signers whether they still hold the reservation `nonce_id`."""
        reply = await self._submit_call("get_nonce", nonce_id=nonce_id, timeout_ms=timeout_ms)
        return models.parse_nonce_status(reply)

    async def release_nonce(
        self, nonce_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> NonceStatus:
        """Discard the reservation `nonce_id`, unless a session consumed it."""
        reply = await self._submit_call("release_nonce", nonce_id=nonce_id, timeout_ms=timeout_ms)
        return models.parse_nonce_status(reply)

    async def reserve_nonces(
        self, channels: Mapping[str, int], *, tree: str, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> dict[str, Reservation | NestsigError]:
        """Reserve many nonces. `channels` maps each nonce ID to its channel."""
        return await self._execute_batch(
            "reserve_nonce", channels, models.parse_reservation, tree=tree, timeout_ms=timeout_ms
        )

    async def get_nonces(
        self, nonce_ids: Iterable[str], *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> dict[str, NonceStatus | NestsigError]:
        """Query many reservations, and return each one's result by its ID."""
        return await self._execute_status_batch("get_nonce", nonce_ids, timeout_ms)

    async def release_nonces(
        self, nonce_ids: Iterable[str], *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> dict[str, NonceStatus | NestsigError]:
        """Release many reservations, and return each one's result by its ID."""
        return await self._execute_status_batch("release_nonce", nonce_ids, timeout_ms)

    async def list_nonces(
        self,
        tree: str,
        *,
        state: Literal["live", "at_risk", "unknown", "lost"] | None = None,
        page_token: bytes | None = None,
    ) -> models.NoncePage:
        """Query a page of the reservations that `tree` holds, and return those with `state`.

        A query records the loss that it finds, so no later listing has that reservation.
        """
        starter = partial(self._connection.start_listing, tree, state, page_token)
        return models.parse_nonce_page(await self._runner.run_task(starter))

    async def get_nonce_epoch(
        self, tree: str, *, known_epoch: bytes | None = None, wait_ms: int = 30_000
    ) -> bytes:
        """Return the nonce epoch of `tree`, once it differs from `known_epoch` or after `wait_ms`.

        It is the view of the first healthy coordinator. `NonceWatcher` polls every coordinator.
        """
        wait_ms = 0 if known_epoch is None else wait_ms
        reply = await self._submit_call(
            "get_nonce_epoch", tree=tree, known_epoch=known_epoch, wait_ms=wait_ms
        )
        return bytes.fromhex(reply["epoch"])

    async def get_status(self) -> list[TreeStatus]:
        """Return the health of this client's trees."""
        reply = await self._submit_call("get_status")
        return [models.parse_tree_status(tree) for tree in reply["trees"]]

    def _submit_call(
        self, method: str, recorded_only: bool = False, **fields: object
    ) -> Awaitable[Json]:
        start = self._connection.start_lookup if recorded_only else self._connection.start_call
        return self._runner.run_task(partial(start, method, fields))

    async def _execute_batch(
        self,
        method: str,
        channels: Mapping[str, int | None],
        parse_reply: Callable[[Json], T],
        **fields: object,
    ) -> dict[str, T | NestsigError]:
        nonce_ids = list(channels)
        items = [{"nonce_id": key, "channel": channels[key], **fields} for key in nonce_ids]
        results = await self._runner.run_task(partial(self._connection.start_batch, method, items))
        return {
            nonce_id: parse_reply(result["Ok"]) if "Ok" in result else parse_error(result["Err"])
            for nonce_id, result in zip(nonce_ids, results, strict=True)
        }

    async def _execute_status_batch(
        self, method: str, nonce_ids: Iterable[str], timeout_ms: int
    ) -> dict[str, NonceStatus | NestsigError]:
        # A string is an iterable of its characters, which may be the IDs of other reservations.
        if isinstance(nonce_ids, str):
            message = f"nonce_ids: expected a collection of IDs, got the string {nonce_ids!r}"
            raise TypeError(message)
        return await self._execute_batch(
            method, dict.fromkeys(nonce_ids), models.parse_nonce_status, timeout_ms=timeout_ms
        )
