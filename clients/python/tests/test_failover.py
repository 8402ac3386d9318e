"""Failover between scripted coordinators."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import grpc
import pytest
from conftest import TIMEOUT_MS

import nestsig
from nestsig._connection import CHANNEL_OPTIONS, Connection
from nestsig._dispatcher import TICK_INTERVAL_S, Dispatcher
from nestsig._messages import CallBatch, Message, ReplyBatch


class MockCluster:
    """Each stream adopts the next of `behaviors` when it receives its first call."""

    def __init__(self, behaviors: list[str]) -> None:
        self.behaviors = iter(behaviors)
        self.timeouts_ms: list[int] = []

    async def stream_calls(
        self, batches: AsyncIterator[Message], context: object
    ) -> AsyncIterator[Message]:
        behavior = None
        async for batch in batches:
            if not batch.calls:
                yield ReplyBatch(
                    store_unavailable=behavior == "no_store", draining=behavior == "draining"
                )
            for call in batch.calls:
                self.timeouts_ms.append(call.sign.timeout_ms)
                behavior = behavior or next(self.behaviors)
                response: dict[str, object] = {"session": {}}
                match behavior:
                    case "killed":
                        return
                    case "paused":
                        await asyncio.Event().wait()
                    case "no_store" | "cut_off":
                        continue
                    case "slow":
                        # Heartbeats are 40 ms apart, so these outlast the silence timeout.
                        for _ in range(60):
                            await anext(batches)
                            yield ReplyBatch()
                    case "electing":
                        response = {"error": {"code": "ERROR_CODE_OUTCOME_UNKNOWN"}}
                        behavior = None
                    case "draining":
                        response = {"error": {"code": "ERROR_CODE_OVERLOADED"}}
                    case "overloaded" | "outcome_unknown" | "failed" | "unauthorized":
                        response = {"error": {"code": f"ERROR_CODE_{behavior.upper()}"}}
                replies = [{"tag": call.tag, **response}]
                yield ReplyBatch(replies=replies, draining=behavior == "draining")

    async def execute_calls(
        self, coordinator_count: int, call_count: int, timeout_ms: int = TIMEOUT_MS
    ) -> list[str]:
        """Return "signed" or the error code of each call."""
        server = grpc.aio.server()
        handler: grpc.RpcMethodHandler[Message, Message] = grpc.stream_stream_rpc_method_handler(
            self.stream_calls, CallBatch.FromString, ReplyBatch.SerializeToString
        )
        service = grpc.method_handlers_generic_handler(
            "nestsig.v1.Coordinator", {"StreamCalls": handler}
        )
        server.add_generic_rpc_handlers([service])
        address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        results = []
        async with contextlib.AsyncExitStack() as stack:
            await server.start()
            stack.push_async_callback(server.stop, None)
            connections = [Connection(address, create_channel) for _ in range(coordinator_count)]
            dispatcher = Dispatcher(connections, silence_timeout_s=2)
            stack.push_async_callback(dispatcher.close)
            while not all(coordinator.is_connected for coordinator in dispatcher._coordinators):
                await asyncio.sleep(0.01)
            for _ in range(call_count):
                await asyncio.sleep(TICK_INTERVAL_S)
                try:
                    await dispatcher.submit_call("sign", {"timeout_ms": timeout_ms})
                    results.append("signed")
                except nestsig.NestsigError as error:
                    results.append(error.code)
        return results


def create_channel(address: str) -> grpc.Channel:
    return grpc.insecure_channel(address, CHANNEL_OPTIONS)


@pytest.mark.parametrize(
    ("coordinator_count", "behaviors", "expected_result"),
    [
        (2, ["killed", "healthy"], "signed"),
        (1, ["killed", "healthy"], "signed"),
        (2, ["draining", "healthy"], "signed"),
        (2, ["no_store", "healthy"], "signed"),
        (2, ["overloaded", "healthy"], "signed"),
        (2, ["outcome_unknown", "healthy"], "signed"),
        (1, ["electing", "electing", "healthy"], "signed"),
        (1, ["killed", "overloaded"], "outcome_unknown"),
        (2, ["slow"], "signed"),
        (2, ["failed"], "failed"),
        (2, ["unauthorized"], "unauthorized"),
    ],
)
def test_call_is_repeated_only_if_its_coordinator_fails(
    coordinator_count: int, behaviors: list[str], expected_result: str
) -> None:
    cluster = MockCluster(behaviors)
    assert asyncio.run(cluster.execute_calls(coordinator_count, 1)) == [expected_result]
    assert len(cluster.timeouts_ms) == len(behaviors)
    assert all(timeout_ms < TIMEOUT_MS for timeout_ms in cluster.timeouts_ms[1:])


def test_paused_coordinator_gets_no_further_calls() -> None:
    cluster = MockCluster(["paused", "healthy"])
    assert asyncio.run(cluster.execute_calls(2, 10)) == ["signed"] * 10
    assert len(cluster.timeouts_ms) == 11


def test_overdue_session_is_repeated_once() -> None:
    cluster = MockCluster(["cut_off", "healthy"])
    assert asyncio.run(cluster.execute_calls(3, 1, timeout_ms=10_000)) == ["signed"]
    assert len(cluster.timeouts_ms) == 2
    assert cluster.timeouts_ms[1] <= 5_000


def test_general_overload_stops_repeats(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("nestsig._dispatcher.BACKOFF_S", 60)
    cluster = MockCluster(["overloaded"] * 3)
    assert asyncio.run(cluster.execute_calls(3, 10)) == ["overloaded"] * 10
    assert len(cluster.timeouts_ms) == 12
