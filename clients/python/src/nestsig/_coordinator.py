"""HTTP requests to one coordinator, and its health."""

import asyncio
import time

import aiohttp
from yarl import URL

from ._errors import NestsigError, OutcomeUnknownError, OverloadedError, parse_error
from ._models import JsonObject

PROBE_INTERVAL_S = 0.05
PROBE_TIMEOUT_S = 5.0
BACKOFF_S = 0.1


class UnavailableError(OverloadedError):
    """The coordinator did not start the call, and may be asked again once it is responsive."""


class DisconnectedError(OutcomeUnknownError):
    """The request may have been sent, and no valid response arrived."""


async def suppress_retry(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """Stop aiohttp from repeating a request, which would hide that the first one was sent."""
    try:
        return await handler(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientConnectionError, OSError) as error:
        raise aiohttp.ClientError(error) from error


class Coordinator:
    def __init__(self, url: str, session: aiohttp.ClientSession, silence_timeout_s: float) -> None:
        self.is_responsive = True
        self.backoff_until = 0.0
        self.last_failure = f"{url}: no response"
        self._url = url.rstrip("/")
        self._session = session
        self._silence_timeout_s = silence_timeout_s
        self._next_probe_time = 0.0
        self._probe: asyncio.Task[None] | None = None

    async def send_request(
        self, method: str, path: str, parameters: JsonObject
    ) -> JsonObject | NestsigError:
        # `encoded` keeps the IDs "." and ".." from being resolved as path segments.
        url = URL(self._url + path, encoded=True)
        body, query = (parameters, None) if method in ("PUT", "POST") else (None, parameters)
        try:
            async with self._session.request(
                method, url, json=body, params=query, middlewares=(suppress_retry,)
            ) as response:
                document: JsonObject = await response.json()
            result = document if response.ok else parse_error(document["error"])
        except (aiohttp.ClientError, OSError, ValueError, KeyError) as error:
            self.is_responsive = False
            self.last_failure = f"{self._url}: {error}"
            was_sent = not isinstance(error, aiohttp.ClientConnectorError)
            return (DisconnectedError if was_sent else UnavailableError)(self.last_failure)
        self.is_responsive = "nestsig-unavailable" not in response.headers
        self._next_probe_time = time.monotonic() + PROBE_INTERVAL_S
        if not self.is_responsive:
            self.last_failure = f"{self._url}: shutting down, or cannot reach the record store"
            if isinstance(result, OverloadedError):
                return UnavailableError(self.last_failure)
        if isinstance(result, OverloadedError | OutcomeUnknownError):
            self.backoff_until = time.monotonic() + BACKOFF_S
        return result

    def start_probe(self) -> None:
        """Update `is_responsive` in the background, unless a response or a probe is recent."""
        now = time.monotonic()
        if now >= self._next_probe_time and (self._probe is None or self._probe.done()):
            self._next_probe_time = now + PROBE_INTERVAL_S
            self._probe = asyncio.create_task(self._run_probe())

    def cancel_probe(self) -> None:
        if self._probe is not None:
            self._probe.cancel()

    async def _run_probe(self) -> None:
        ping = asyncio.create_task(self.send_request("GET", "/v1/ping", {}))
        try:
            await asyncio.wait([ping], timeout=self._silence_timeout_s)
            if not ping.done():
                self.is_responsive = False
                await asyncio.wait([ping], timeout=PROBE_TIMEOUT_S)
        finally:
            ping.cancel()
