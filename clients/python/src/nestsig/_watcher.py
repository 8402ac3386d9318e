"""Finds the reservations that a restart invalidated."""

import asyncio
import itertools

from ._async_client import AsyncClient
from ._dispatcher import DEFAULT_TIMEOUT_MS
from ._errors import InvalidRequestError, NestsigError, NotFoundError, UnauthorizedError
from ._models import NonceState, NonceStatus, Reservation
from ._sync_client import Client

# The reservations queried between two polls of the epoch.
QUERY_BATCH_SIZE = 2048
# Also the longest delay before a newly tracked reservation is queried.
POLL_WAIT_MS = 1000
RETRY_DELAY_S = 0.2
PERMANENT_ERRORS = (InvalidRequestError, UnauthorizedError)


class AsyncNonceWatcher:
    """Tracks the reservations of one tree, and queries them whenever its nonce epoch changes.

    One task loops on `wait_for_losses` while others reserve nonces.
    """

    def __init__(self, client: AsyncClient, tree: str) -> None:
        self._client = client
        self._tree = tree
        self._tracked_ids: set[str] = set()
        # An ordered set of the reservations not seen live since the last epoch change.
        self._unchecked_ids: dict[str, None] = {}
        self._epoch: bytes | None = None
        self._epoch_change_count = 0
        self._wait_lock = asyncio.Lock()

    async def reserve_nonce(
        self, nonce_id: str, *, channel: int, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> Reservation:
        """Reserve a new nonce and track it. Unlike `track_nonce`, this needs no query."""
        initial_change_count = self._epoch_change_count
        reservation = await self._client.reserve_nonce(
            nonce_id, tree=self._tree, channel=channel, timeout_ms=timeout_ms
        )
        self._tracked_ids.add(nonce_id)
        if self._epoch_change_count != initial_change_count:
            self._unchecked_ids[nonce_id] = None
        return reservation

    def track_nonce(self, nonce_id: str) -> None:
        """Track an existing reservation, which may already be lost."""
        self._tracked_ids.add(nonce_id)
        self._unchecked_ids[nonce_id] = None

    def untrack_nonce(self, nonce_id: str) -> None:
        """Stop tracking a reservation that was consumed or released."""
        self._tracked_ids.discard(nonce_id)
        self._unchecked_ids.pop(nonce_id, None)

    async def wait_for_losses(self) -> list[str]:
        """Wait until tracked reservations are lost, and return their IDs, each only once.

        Many losses take several calls. An outage delays the result and raises nothing.
        Cancelling the call loses no result.
        """
        async with self._wait_lock:
            while True:
                try:
                    await self._poll_epoch()
                except PERMANENT_ERRORS:
                    raise
                except NestsigError:
                    await asyncio.sleep(RETRY_DELAY_S)
                    continue
                if lost_ids := await self._query_unchecked_nonces():
                    return lost_ids

    async def _poll_epoch(self) -> None:
        wait_ms = 0 if self._unchecked_ids else POLL_WAIT_MS
        epoch = await self._client.get_nonce_epoch(
            self._tree, known_epoch=self._epoch, wait_ms=wait_ms
        )
        if epoch != self._epoch:
            self._epoch = epoch
            self._epoch_change_count += 1
            self._unchecked_ids = dict.fromkeys(self._tracked_ids)

    async def _query_unchecked_nonces(self) -> list[str]:
        """Query one batch, and return the lost IDs in it."""
        nonce_ids = list(itertools.islice(self._unchecked_ids, QUERY_BATCH_SIZE))
        results = await self._client.get_nonces(nonce_ids)
        states = {nonce_id: get_nonce_state(result) for nonce_id, result in results.items()}
        if "unknown" in states.values() and "lost" not in states.values():
            await asyncio.sleep(RETRY_DELAY_S)

        lost_ids = []
        for nonce_id, state in states.items():
            if nonce_id not in self._tracked_ids:
                continue
            self._unchecked_ids.pop(nonce_id, None)
            if state == "unknown":
                self._unchecked_ids[nonce_id] = None
            elif state != "live":
                self._tracked_ids.remove(nonce_id)
            if state == "lost":
                lost_ids.append(nonce_id)
        return lost_ids


class NonceWatcher:
    """The thread-safe blocking form of `AsyncNonceWatcher`."""

    def __init__(self, client: Client, tree: str) -> None:
        self._client = client
        self._watcher = AsyncNonceWatcher(client._async_client, tree)

    def reserve_nonce(
        self, nonce_id: str, *, channel: int, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> Reservation:
        """Reserve a new nonce and track it."""
        return self._client._run_call(
            self._watcher.reserve_nonce, nonce_id, channel=channel, timeout_ms=timeout_ms
        )

    def track_nonce(self, nonce_id: str) -> None:
        """Track an existing reservation, which may already be lost."""
        self._client._loop.call_soon_threadsafe(self._watcher.track_nonce, nonce_id)

    def untrack_nonce(self, nonce_id: str) -> None:
        """Stop tracking a reservation that was consumed or released."""
        self._client._loop.call_soon_threadsafe(self._watcher.untrack_nonce, nonce_id)

    def wait_for_losses(self, *, timeout_s: float | None = None) -> list[str]:
        """Return the IDs of lost reservations, each only once, or none after `timeout_s`."""

        async def wait_with_timeout() -> list[str]:
            try:
                async with asyncio.timeout(timeout_s):
                    return await self._watcher.wait_for_losses()
            except TimeoutError:
                return []
            except asyncio.CancelledError:
                raise RuntimeError("the client is closed") from None

        return self._client._run_call(wait_with_timeout)


def get_nonce_state(result: NonceStatus | NestsigError) -> NonceState:
    if isinstance(result, NonceStatus):
        return result.state
    if isinstance(result, PERMANENT_ERRORS):
        raise result
    # A reservation can be missing after a restore of the store. No session can use it.
    return "lost" if isinstance(result, NotFoundError) else "unknown"
