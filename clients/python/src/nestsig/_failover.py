"""Routes calls to coordinators, and repeats a call only on evidence against its coordinator.

A call that is merely slow, for example because a leaf is down, is never repeated. That would
multiply the load on every signer.
"""

import asyncio
import ssl
import time
from collections.abc import Sequence

import aiohttp

from ._coordinator import PROBE_INTERVAL_S, Coordinator, DisconnectedError, UnavailableError
from ._errors import NestsigError, OutcomeUnknownError, OverloadedError, RejectedError
from ._models import JsonObject

DEFAULT_TIMEOUT_MS = 2000
MIN_TIMEOUT_MS = 100
# A coordinator answers by the deadline, so its answer may arrive slightly after it.
DEADLINE_GRACE_MS = 500

Attempt = asyncio.Task[JsonObject | NestsigError]


class Router:
    """Must be created on the event loop that uses it."""

    def __init__(
        self, urls: Sequence[str], context: ssl.SSLContext, silence_timeout_s: float
    ) -> None:
        # A connection limit would queue probes behind the slow calls that they examine.
        connector = aiohttp.TCPConnector(ssl=context, limit=0)
        self._session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())
        self._coordinators = [Coordinator(url, self._session, silence_timeout_s) for url in urls]
        self._call_count = 0

    async def close(self) -> None:
        for coordinator in self._coordinators:
            coordinator.cancel_probe()
        await self._session.close()

    async def execute_call(self, method: str, path: str, parameters: JsonObject) -> JsonObject:
        self._call_count += 1
        # An epoch is one coordinator's view, so successive long polls should reach the same one.
        first = 0 if "wait_ms" in parameters else self._call_count % len(self._coordinators)
        candidates = self._coordinators[first:] + self._coordinators[:first]
        return await Call(method, path, parameters, candidates).wait_for_result()


class Call:
    def __init__(
        self, method: str, path: str, parameters: JsonObject, candidates: list[Coordinator]
    ) -> None:
        self._method = method
        self._path = path
        self._parameters = parameters
        # The coordinators that have not declined this call, in order of preference.
        self._candidates = candidates
        self._attempts: dict[Attempt, Coordinator] = {}
        self._was_declined = False
        self._error: NestsigError | None = None

    async def wait_for_result(self) -> JsonObject:
        timeout_ms = self._parameters.get("timeout_ms", DEFAULT_TIMEOUT_MS)
        deadline = time.monotonic() + (timeout_ms + self._parameters.get("wait_ms", 0)) / 1000
        try:
            self._start_attempt(self._parameters)
            while True:
                if (result := await self._poll_attempts()) is not None:
                    return result
                remaining_ms = int((deadline - time.monotonic()) * 1000)
                if remaining_ms >= MIN_TIMEOUT_MS:
                    self._start_attempt(self._shorten_timeout(remaining_ms))
                if self._attempts and remaining_ms < -DEADLINE_GRACE_MS:
                    raise OutcomeUnknownError("no coordinator answered by the deadline")
                if not self._attempts and (self._was_declined or remaining_ms < MIN_TIMEOUT_MS):
                    raise self._error or OverloadedError(self._candidates[0].last_failure)
        finally:
            for attempt in self._attempts:
                attempt.cancel()

    def _shorten_timeout(self, remaining_ms: int) -> JsonObject:
        limits = {"timeout_ms": remaining_ms, "wait_ms": max(0, remaining_ms - DEFAULT_TIMEOUT_MS)}
        return {name: limits.get(name, value) for name, value in self._parameters.items()}

    def _start_attempt(self, parameters: JsonObject) -> None:
        """Send the call to the best coordinator, unless a responsive one is working on it."""
        if any(coordinator.is_responsive for coordinator in self._attempts.values()):
            return
        responsive = []
        for candidate in self._candidates:
            if candidate.is_responsive:
                responsive.append(candidate)
            else:
                candidate.start_probe()
        now = time.monotonic()
        healthy = [candidate for candidate in responsive if candidate.backoff_until <= now]
        # In a general overload no coordinator is healthy, so a declined call is not repeated.
        if choices := healthy if self._was_declined else healthy or responsive:
            request = choices[0].send_request(self._method, self._path, parameters)
            self._attempts[asyncio.create_task(request)] = choices[0]

    async def _poll_attempts(self) -> JsonObject | None:
        """Wait for at most one probe interval. Raise if an attempt gives a final error."""
        if not self._attempts:
            await asyncio.sleep(PROBE_INTERVAL_S)
            return None
        finished, unfinished = await asyncio.wait(
            self._attempts, timeout=PROBE_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
        )
        for attempt in unfinished:
            self._attempts[attempt].start_probe()
        for attempt in finished:
            coordinator = self._attempts.pop(attempt)
            result = attempt.result()
            if not isinstance(result, NestsigError):
                return result
            if not isinstance(result, RejectedError | OutcomeUnknownError):
                raise result
            if not isinstance(result, UnavailableError | DisconnectedError):
                self._candidates.remove(coordinator)
                self._was_declined = True
            if not isinstance(result, OverloadedError | OutcomeUnknownError):
                self._candidates = list(self._attempts.values())
            # Once a coordinator may have started the call, a rejection proves nothing.
            if not isinstance(self._error, OutcomeUnknownError):
                self._error = result
        return None
