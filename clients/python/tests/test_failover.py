"""Failover between scripted coordinators."""

import asyncio
import contextlib
import ssl

import pytest
from aiohttp import test_utils, web
from conftest import TIMEOUT_MS

import nestsig
from nestsig._failover import Router


class MockCoordinator:
    def __init__(self, behavior: str) -> None:
        self.behavior = behavior
        self.timeouts_ms: list[int] = []
        self.server = test_utils.RawTestServer(self.handle_request)

    async def handle_request(self, request: web.BaseRequest) -> web.Response:
        if request.method == "PUT":
            self.timeouts_ms.append((await request.json())["timeout_ms"])
        match self.behavior:
            case "paused":
                await asyncio.Event().wait()
            case "killed" if request.transport:
                request.transport.abort()
            case "unavailable" if request.method == "PUT":
                await asyncio.Event().wait()
            case "unavailable":
                return web.json_response({}, headers={"nestsig-unavailable": "true"})
            case "slow" if request.method == "PUT":
                await asyncio.sleep(2.5)
            case "overloaded" | "outcome_unknown" | "failed" | "unauthorized":
                error = {"code": self.behavior, "message": ""}
                return web.json_response({"error": error}, status=400)
        return web.json_response({"result": "signed"})


async def execute_calls(coordinators: list[MockCoordinator], call_count: int) -> list[str]:
    """Return the result or error code of each call. The first call goes to `coordinators[0]`."""
    results = []
    async with contextlib.AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(mock.server) for mock in coordinators]
        urls = [str(server.make_url("")) for server in servers[-1:] + servers[:-1]]
        router = Router(urls, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), silence_timeout_s=2)
        stack.push_async_callback(router.close)
        for _ in range(call_count):
            try:
                body = await router.execute_call("PUT", "/", {"timeout_ms": TIMEOUT_MS})
                results.append(body["result"])
            except nestsig.NestsigError as error:
                results.append(error.code)
    return results


@pytest.mark.parametrize(
    ("first", "second", "expected_result", "expected_repeat_count"),
    [
        ("killed", "healthy", "signed", 1),
        ("paused", "healthy", "signed", 1),
        ("unavailable", "healthy", "signed", 1),
        ("overloaded", "healthy", "signed", 1),
        ("outcome_unknown", "healthy", "signed", 1),
        ("killed", "overloaded", "outcome_unknown", 1),
        ("slow", "healthy", "signed", 0),
        ("failed", "healthy", "failed", 0),
        ("unauthorized", "healthy", "unauthorized", 0),
    ],
)
def test_call_is_repeated_only_if_its_coordinator_fails(
    first: str, second: str, expected_result: str, expected_repeat_count: int
) -> None:
    coordinators = [MockCoordinator(first), MockCoordinator(second)]
    assert asyncio.run(execute_calls(coordinators, 1)) == [expected_result]
    assert coordinators[0].timeouts_ms == [TIMEOUT_MS]
    assert len(coordinators[1].timeouts_ms) == expected_repeat_count
    assert all(timeout_ms < TIMEOUT_MS for timeout_ms in coordinators[1].timeouts_ms)


def test_paused_coordinator_gets_no_further_calls() -> None:
    coordinators = [MockCoordinator("paused"), MockCoordinator("healthy")]
    assert asyncio.run(execute_calls(coordinators, 10)) == ["signed"] * 10
    assert len(coordinators[0].timeouts_ms) == 1


def test_general_overload_stops_repeats(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("nestsig._coordinator.BACKOFF_S", 60)
    coordinators = [MockCoordinator("overloaded") for _ in range(3)]
    assert asyncio.run(execute_calls(coordinators, 10)) == ["overloaded"] * 10
    assert sum(len(coordinator.timeouts_ms) for coordinator in coordinators) == 12
