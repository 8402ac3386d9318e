"""The calls of the API."""

from collections.abc import Callable, Iterable, Mapping
from typing import Self, TypeVar
from urllib.parse import quote

from . import _models as models
from ._cluster import Cluster
from ._errors import NestsigError, parse_error
from ._failover import DEFAULT_TIMEOUT_MS, Router
from ._models import (
    CounterpartySession,
    JsonObject,
    Key,
    NonceStatus,
    Reservation,
    Session,
    Taproot,
    TreeStatus,
)

T = TypeVar("T")

BATCH_SIZE = 500


class AsyncClient:
    """A client for one asyncio event loop. Each concurrent call uses its own connection.

    Calls raise subclasses of `NestsigError`. A coordinator that leaves a probe unanswered for
    `silence_timeout_s` loses its calls to the others. That must exceed three round-trip times.
    """

    def __init__(self, cluster: Cluster, *, silence_timeout_s: float = 0.25) -> None:
        self._http_urls = cluster.http_urls
        self._ssl_context = cluster.create_ssl_context()
        self._silence_timeout_s = silence_timeout_s
        self._router: Router | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close all connections."""
        if self._router is not None:
            await self._router.close()

    async def get_key(
        self, tree: str, *, channel: int | None = None, taproot: Taproot | None = None
    ) -> Key:
        """Return the key that `tree`, `channel` and `taproot` select."""
        path = build_path("trees", tree, "key")
        return models.parse_key(
            await self._send_call("GET", path, channel=channel, taproot=taproot)
        )

    async def get_funding_key(self, tree: str, *, channel: int) -> bytes:
        """Return the 33-byte key of `tree` in the 2-of-2 of `channel`."""
        path = build_path("trees", tree, "funding-key")
        return bytes.fromhex((await self._send_call("GET", path, channel=channel))["funding_key"])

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
        body = await self._send_call(
            "PUT",
            build_path("sessions", session_id),
            tree=tree,
            message=memoryview(message),
            channel=channel,
            taproot=taproot,
            expected_public_key=expected_public_key,
            policy_data=policy_data,
            timeout_ms=timeout_ms,
        )
        return models.parse_session(body)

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
        body = await self._send_call(
            "PUT",
            build_path("counterparty-sessions", session_id),
            tree=tree,
            message=memoryview(message),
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
        return models.parse_counterparty_session(body)

    async def get_session(
        self, session_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> Session | CounterpartySession:
        """Return the recorded outcome of `session_id`."""
        path = build_path("sessions", session_id)
        body = await self._send_call("GET", path, timeout_ms=timeout_ms)
        if "partial_signature" in body:
            return models.parse_counterparty_session(body)
        return models.parse_session(body)

    async def erase_session(self, session_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS) -> None:
        """Replace the result of `session_id` with a tombstone."""
        await self._send_call("DELETE", build_path("sessions", session_id), timeout_ms=timeout_ms)

    async def reserve_nonce(
        self, nonce_id: str, *, tree: str, channel: int, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> Reservation:
        """Reserve a nonce for a counterparty session, or repeat the reservation `nonce_id`."""
        path = build_path("nonces", nonce_id)
        body = await self._send_call("PUT", path, tree=tree, channel=channel, timeout_ms=timeout_ms)
        return models.parse_reservation(body)

    async def get_nonce(
        self, nonce_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> NonceStatus:
        """Ask the signers whether they still hold the reservation `nonce_id`."""
        body = await self._send_call("GET", build_path("nonces", nonce_id), timeout_ms=timeout_ms)
        return models.parse_nonce_status(body)

    async def release_nonce(
        self, nonce_id: str, *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> NonceStatus:
        """Discard the reservation `nonce_id`, unless a session consumed it."""
        body = await self._send_call(
            "DELETE", build_path("nonces", nonce_id), timeout_ms=timeout_ms
        )
        return models.parse_nonce_status(body)

    async def reserve_nonces(
        self, channels: Mapping[str, int], *, tree: str, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> dict[str, Reservation | NestsigError]:
        """Reserve many nonces. `channels` maps each nonce ID to its channel."""
        nonces = [
            {"nonce_id": nonce_id, "tree": tree, "channel": channel}
            for nonce_id, channel in channels.items()
        ]
        return await self._send_batches("reserve", nonces, timeout_ms, models.parse_reservation)

    async def get_nonces(
        self, nonce_ids: Iterable[str], *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> dict[str, NonceStatus | NestsigError]:
        """Query many reservations, and return each one's result by its ID."""
        nonces = [{"nonce_id": nonce_id} for nonce_id in nonce_ids]
        return await self._send_batches("query", nonces, timeout_ms, models.parse_nonce_status)

    async def release_nonces(
        self, nonce_ids: Iterable[str], *, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> dict[str, NonceStatus | NestsigError]:
        """Release many reservations, and return each one's result by its ID."""
        nonces = [{"nonce_id": nonce_id} for nonce_id in nonce_ids]
        return await self._send_batches("release", nonces, timeout_ms, models.parse_nonce_status)

    async def get_nonce_epoch(
        self, tree: str, *, known_epoch: bytes | None = None, wait_ms: int = 30_000
    ) -> bytes:
        """Return the nonce epoch of `tree`, once it differs from `known_epoch` or after `wait_ms`.

        After a change, `get_nonces` tells which reservations are lost.
        """
        path = build_path("trees", tree, "nonce-epoch")
        wait_ms = 0 if known_epoch is None else wait_ms
        body = await self._send_call("GET", path, known_epoch=known_epoch, wait_ms=wait_ms)
        return bytes.fromhex(body["epoch"])

    async def get_status(self) -> list[TreeStatus]:
        """Return the health of this client's trees."""
        body = await self._send_call("GET", build_path("status"))
        return [models.parse_tree_status(tree) for tree in body["trees"]]

    async def _send_batches(
        self,
        action: str,
        nonces: list[JsonObject],
        timeout_ms: int,
        parse_result: Callable[[JsonObject], T],
    ) -> dict[str, T | NestsigError]:
        path = build_path("nonce-batches", action)
        results: dict[str, T | NestsigError] = {}
        for start in range(0, len(nonces), BATCH_SIZE):
            batch = nonces[start : start + BATCH_SIZE]
            body = await self._send_call("POST", path, nonces=batch, timeout_ms=timeout_ms)
            for nonce, item in zip(batch, body["results"], strict=True):
                result = parse_error(item["error"]) if "error" in item else parse_result(item)
                results[nonce["nonce_id"]] = result
        return results

    async def _send_call(self, method: str, path: str, **fields: object) -> JsonObject:
        if self._router is None:
            self._router = Router(self._http_urls, self._ssl_context, self._silence_timeout_s)
        parameters = {
            name: value.hex() if isinstance(value, bytes | bytearray | memoryview) else value
            for name, value in fields.items()
            if value is not None
        }
        return await self._router.execute_call(method, path, parameters)


def build_path(*segments: str) -> str:
    return "/v1/" + "/".join(quote(segment, safe="") for segment in segments)
