"""Finds the reservations that a restart invalidated."""

import time
from functools import partial

from . import _native
from ._async_client import DEFAULT_TIMEOUT_MS, AsyncClient
from ._errors import parse_result
from ._models import Reservation, parse_reservation
from ._runners import prepare_wait, run_blocking
from ._sync_client import Client


class BaseWatcher:
    def __init__(self, client: AsyncClient, tree: str) -> None:
        self._runner = client._runner
        self._tree = tree
        self._watcher = _native.Watcher(client._connection, tree)

    def track_nonce(self, nonce_id: str) -> None:
        """Track an existing reservation, which may already be lost."""
        self._watcher.track_nonce(nonce_id)

    def untrack_nonce(self, nonce_id: str) -> None:
        """Stop tracking a reservation that was consumed or released."""
        self._watcher.untrack_nonce(nonce_id)

    def take_ended_ids(self) -> list[str]:
        """Return the tracked reservations that ended over a retention period ago, each only once.

        They cannot sign, and nothing shows any more whether they were consumed, released or lost.
        """
        return self._watcher.take_ended_ids()

    def list_at_risk_ids(self) -> list[str]:
        """Return the tracked reservations whose only holder is silent or cordoned.

        They may still sign. Replace them before that holder restarts.
        """
        return self._watcher.list_at_risk_ids()

    async def _reserve_nonce(self, **fields: object) -> Reservation:
        starter = partial(self._watcher.start_reservation, {"tree": self._tree, **fields})
        return parse_reservation(await self._runner.run_task(starter))


class AsyncNonceWatcher(BaseWatcher):
    """Queries each tracked reservation once, and whenever any coordinator's nonce epoch changes.

    One task loops on `wait_for_losses` while others reserve nonces.
    """

    async def reserve_nonce(
        self, nonce_id: str, *, channel: int, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> Reservation:
        """Reserve a nonce, or repeat its reservation, and track it."""
        return await self._reserve_nonce(nonce_id=nonce_id, channel=channel, timeout_ms=timeout_ms)

    async def wait_for_losses(self) -> list[str]:
        """Wait until tracked reservations are lost, and return their IDs, each only once.

        Many losses take several calls. An outage delays the result and raises nothing.
        Cancelling the call loses no result.
        """
        while (result := self._watcher.take_result()) is None:
            with prepare_wait(self._watcher.start_wait) as starter:
                await self._runner.run_task(starter)
        return list(parse_result(result))


class NonceWatcher(BaseWatcher):
    """The thread-safe blocking form of `AsyncNonceWatcher`."""

    def __init__(self, client: Client, tree: str) -> None:
        super().__init__(client._async_client, tree)

    def reserve_nonce(
        self, nonce_id: str, *, channel: int, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> Reservation:
        """Reserve a nonce, or repeat its reservation, and track it."""
        return run_blocking(
            self._reserve_nonce(nonce_id=nonce_id, channel=channel, timeout_ms=timeout_ms)
        )

    def wait_for_losses(self, *, timeout_s: float | None = None) -> list[str]:
        """Return the IDs of lost reservations, each only once, or none after `timeout_s`."""
        started_at = time.monotonic()
        while (result := self._watcher.take_result()) is None:
            remaining_s = None if timeout_s is None else timeout_s - (time.monotonic() - started_at)
            with prepare_wait(self._watcher.start_wait) as starter:
                if (completion := starter(None).take_result(remaining_s)) is None:
                    return []
                parse_result(completion)
        return list(parse_result(result))
