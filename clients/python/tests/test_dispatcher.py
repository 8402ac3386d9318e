"""The dispatcher's routing, in virtual time."""

import asyncio
from collections.abc import Callable, Iterator
from types import SimpleNamespace

import pytest

from nestsig._connection import Connection
from nestsig._dispatcher import TICK_INTERVAL_S, Dispatcher
from nestsig._messages import Message, ReplyBatch


class MockConnection(Connection):
    """Counts calls, and answers heartbeats unless `is_paused` is set."""

    def __init__(self) -> None:
        self.call_count = 0
        self.is_paused = False

    def send_call(self, encoded_batch: bytes) -> None:
        self.call_count += 1

    def send_heartbeat(self) -> None:
        if not self.is_paused:
            self.handle_replies(ReplyBatch())

    async def maintain_stream(
        self, handle_replies: Callable[[Message], None], handle_disconnection: Callable[[str], None]
    ) -> None:
        self.handle_replies = handle_replies
        self.handle_disconnection = handle_disconnection
        handle_replies(ReplyBatch())


class Scenario:
    def __init__(self, runner: asyncio.Runner) -> None:
        self.runner = runner
        self.now = 0.0
        self.connections = [MockConnection() for _ in range(3)]

    async def start_dispatcher(self) -> None:
        self.dispatcher = Dispatcher(self.connections, silence_timeout_s=0.2)

    def submit_call(self) -> asyncio.Future[Message]:
        return self.dispatcher.submit_call("sign", {"timeout_ms": 2000})

    def advance_time(self, duration_s: float) -> None:
        for _ in range(round(duration_s / TICK_INTERVAL_S)):
            self.runner.run(asyncio.sleep(0))
            self.now += TICK_INTERVAL_S
            self.runner.run(asyncio.sleep(0))

    def get_call_counts(self) -> list[int]:
        return [connection.call_count for connection in self.connections]


@pytest.fixture
def scenario(monkeypatch: pytest.MonkeyPatch) -> Iterator[Scenario]:
    with asyncio.Runner() as runner:
        scenario = Scenario(runner)
        clock = SimpleNamespace(monotonic=lambda: scenario.now)
        monkeypatch.setattr("nestsig._dispatcher.time", clock)
        monkeypatch.setattr(runner.get_loop(), "time", clock.monotonic)
        runner.run(scenario.start_dispatcher())
        yield scenario
        for call in scenario.dispatcher._calls.values():
            call.result.cancel()


def test_remaining_coordinators_share_repeats_equally(scenario: Scenario) -> None:
    for _ in range(12):
        scenario.submit_call()
    scenario.connections[0].handle_disconnection("connection reset")
    assert scenario.get_call_counts() == [12, 6, 6]


def test_remaining_coordinators_share_new_calls_equally(scenario: Scenario) -> None:
    scenario.connections[0].handle_disconnection("connection reset")
    for _ in range(12):
        scenario.submit_call()
        scenario.advance_time(TICK_INTERVAL_S)
    assert scenario.get_call_counts() == [0, 6, 6]


def test_slow_coordinator_keeps_its_calls_and_gets_only_long_polls(scenario: Scenario) -> None:
    scenario.connections[0].is_paused = True
    scenario.submit_call()
    # Six ticks are two full rotations.
    scenario.advance_time(6 * TICK_INTERVAL_S)
    scenario.submit_call()
    assert scenario.get_call_counts() == [1, 1, 0]
    scenario.dispatcher.submit_call("get_nonce_epoch", {})
    assert scenario.get_call_counts() == [2, 1, 0]


def test_call_on_a_paused_coordinator_is_repeated_after_rejections(scenario: Scenario) -> None:
    scenario.connections[0].is_paused = True
    result = scenario.submit_call()
    scenario.advance_time(0.28)
    rejection = {"tag": 0, "error": {"code": "ERROR_CODE_OVERLOADED"}}
    for connection in scenario.connections[1:]:
        connection.handle_replies(ReplyBatch(replies=[rejection]))
    assert scenario.get_call_counts() == [1, 1, 1]
    scenario.advance_time(0.2)
    assert scenario.get_call_counts() == [1, 2, 1]
    scenario.connections[1].handle_replies(ReplyBatch(replies=[{"tag": 0, "session": {}}]))
    assert result.result().HasField("session")


def test_failover_postpones_the_repeat_of_an_overdue_session(scenario: Scenario) -> None:
    scenario.submit_call()
    scenario.advance_time(0.9)
    scenario.connections[0].handle_disconnection("connection reset")
    scenario.advance_time(0.5)
    assert scenario.get_call_counts() == [1, 1, 0]
    scenario.advance_time(0.2)
    assert scenario.get_call_counts() == [1, 1, 1]
