"""Routes calls to coordinators, and repeats a call on evidence against its coordinator.

A coordinator that is cut off from a subtree gives no such evidence, so a session is also repeated
once after half of its timeout.
"""

import asyncio
import enum
import itertools
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from ._connection import MAX_BATCH_BYTES, Connection
from ._errors import (
    InvalidRequestError,
    NestsigError,
    OutcomeUnknownError,
    OverloadedError,
    RejectedError,
    parse_error,
)
from ._messages import CallBatch, Message

DEFAULT_TIMEOUT_MS = 2000
MIN_TIMEOUT_MS = 100
MAX_PENDING_CALL_COUNT = 65_536
TICK_INTERVAL_S = 0.02
TICKS_PER_EXPIRY_SCAN = 5
# How long a coordinator is avoided after `overloaded` or `outcome_unknown`.
BACKOFF_S = 0.1
# With less time than this, an `outcome_unknown` that no other coordinator can take is returned.
MIN_HOLD_TIMEOUT_S = 0.5
# A coordinator answers by the deadline, so its answer may arrive slightly after it.
DEADLINE_GRACE_S = 0.5


class Health(enum.IntEnum):
    """A coordinator's fitness for new calls, best first."""

    HEALTHY = 0
    # Keeps its calls. Avoiding it for new ones leaves fewer to repeat.
    SLOW = 1
    OVERLOADED = 2
    SILENT = 3
    UNAVAILABLE = 4


@dataclass(eq=False)
class Coordinator:
    connection: Connection
    is_connected: bool = False
    # Whether it accepts new calls, and whether those in progress can be expected to finish.
    is_available: bool = False
    can_make_progress: bool = True
    # Whether a heartbeat is unanswered for a quarter of `silence_timeout_s`.
    is_slow: bool = False
    # Counting ticks, not time, keeps a blocked event loop from implicating a coordinator.
    silent_tick_count: int = 0
    backoff_until: float = 0.0

    def get_health(self, *, is_sticky: bool) -> Health:
        if not self.is_available:
            return Health.UNAVAILABLE
        if not self.can_make_progress:
            return Health.SILENT
        if time.monotonic() < self.backoff_until:
            return Health.OVERLOADED
        return Health.SLOW if self.is_slow and not is_sticky else Health.HEALTHY


@dataclass(slots=True)
class Call:
    tag: int
    method: str
    fields: dict[str, Any]
    deadline: float
    result: asyncio.Future[Message]
    # The coordinators whose reply is pending, and those that answered `overloaded`. The latter are
    # asked again only while the call waits for a coordinator that makes no progress.
    sent_to: set[Coordinator] = field(default_factory=set)
    declined_by: set[Coordinator] = field(default_factory=set)
    # Set once a coordinator may have started the call. A later rejection then proves nothing.
    unknown_outcome: NestsigError | None = None
    # When an unanswered session also goes to a second coordinator.
    repeat_at: float = math.inf

    def encode_batch(self) -> bytes:
        calls = [{"tag": self.tag, self.method: self.fields}]
        encoded_batch: bytes = CallBatch(calls=calls).SerializeToString()
        return encoded_batch


class Dispatcher:
    """Must be created on the event loop that uses it."""

    def __init__(self, connections: Sequence[Connection], silence_timeout_s: float) -> None:
        self._loop = asyncio.get_running_loop()
        self._silence_timeout_s = silence_timeout_s
        self._coordinators = [Coordinator(connection) for connection in connections]
        # Selects the coordinator of new calls, so that whole batches are spread.
        self._tick_count = 0
        self._calls: dict[int, Call] = {}
        self._tags = itertools.count()
        self._has_calls = asyncio.Event()
        self._last_unavailability = "no connection was established"
        self._tasks = [asyncio.create_task(self._run_ticks())]
        for coordinator in self._coordinators:
            stream = coordinator.connection.maintain_stream(
                partial(self._handle_replies, coordinator),
                partial(self._handle_disconnection, coordinator),
            )
            self._tasks.append(asyncio.create_task(stream))

    async def close(self) -> None:
        for call in list(self._calls.values()):
            self._finish_call(call, OutcomeUnknownError("the client was closed"))
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)

    def submit_call(self, method: str, fields: dict[str, Any]) -> asyncio.Future[Message]:
        """Start a call, and return the future of its `Reply`."""
        if len(self._calls) >= MAX_PENDING_CALL_COUNT:
            raise OverloadedError(f"the client is at its limit of {MAX_PENDING_CALL_COUNT} calls")
        timeout_ms = fields.get("timeout_ms", DEFAULT_TIMEOUT_MS) + fields.get("wait_ms", 0)
        deadline = time.monotonic() + timeout_ms / 1000
        call = Call(next(self._tags), method, fields, deadline, self._loop.create_future())
        # Two coordinators would race for a reserved nonce.
        if method in ("sign", "sign_with_counterparty") and fields.get("nonce_id") is None:
            call.repeat_at = deadline - timeout_ms / 1000 / 2
        encoded_batch = call.encode_batch()
        # The coordinator would close the stream, which the other calls share.
        if (size := len(encoded_batch)) > MAX_BATCH_BYTES:
            raise InvalidRequestError(
                f"request: expected at most {MAX_BATCH_BYTES} bytes, got {size}"
            )
        self._calls[call.tag] = call
        self._has_calls.set()
        if coordinator := self._assign_coordinator(call, Health.SILENT, self._tick_count):
            coordinator.connection.send_call(encoded_batch)
        return call.result

    def _assign_coordinator(
        self, call: Call, worst_health: Health, rotation_index: int
    ) -> Coordinator | None:
        # An epoch is one coordinator's view, so successive long polls should reach the same one.
        is_sticky = call.method == "get_nonce_epoch"
        candidates = {
            coordinator: coordinator.get_health(is_sticky=is_sticky)
            for coordinator in self._coordinators
            if coordinator not in call.sent_to and coordinator not in call.declined_by
        }
        best_health = min(candidates.values(), default=None)
        if best_health is None or best_health > worst_health:
            return None
        # Only the best candidates rotate, so they share a failed coordinator's load.
        rotation = [candidate for candidate, health in candidates.items() if health == best_health]
        best = rotation[0 if is_sticky else rotation_index % len(rotation)]
        call.sent_to.add(best)
        return best

    def _resend_call(self, call: Call, worst_health: Health) -> None:
        remaining_ms = int((call.deadline - time.monotonic()) * 1000)
        if remaining_ms < MIN_TIMEOUT_MS:
            return
        if coordinator := self._assign_coordinator(call, worst_health, call.tag):
            # The new coordinator gets half of the remaining time before the session is overdue.
            if call.repeat_at != math.inf:
                call.repeat_at = call.deadline - remaining_ms / 1000 / 2
            if "timeout_ms" in call.fields:
                call.fields["timeout_ms"] = remaining_ms
            if "wait_ms" in call.fields:
                call.fields["wait_ms"] = max(0, remaining_ms - DEFAULT_TIMEOUT_MS)
            coordinator.connection.send_call(call.encode_batch())

    def _resend_unassigned_calls(self) -> None:
        for call in self._calls.values():
            if not any(coordinator.can_make_progress for coordinator in call.sent_to):
                self._resend_call(call, Health.OVERLOADED if call.sent_to else Health.SILENT)

    def _repeat_held_and_overdue_calls(self) -> None:
        now = time.monotonic()
        for call in self._calls.values():
            if not call.sent_to:
                self._resend_call(call, Health.OVERLOADED)
            elif not any(coordinator.can_make_progress for coordinator in call.sent_to):
                # The others rejected the burst of repeats, and may have capacity by now.
                call.declined_by.clear()
                self._resend_call(call, Health.SLOW)
            elif now >= call.repeat_at:
                call.repeat_at = math.inf
                self._resend_call(call, Health.SLOW)

    def _finish_call(self, call: Call, result: Message | NestsigError) -> None:
        del self._calls[call.tag]
        if call.result.cancelled():
            return
        if isinstance(result, NestsigError):
            call.result.set_exception(result)
        else:
            call.result.set_result(result)

    def _handle_replies(self, coordinator: Coordinator, batch: Message) -> None:
        previous_state = (coordinator.is_available, coordinator.can_make_progress)
        coordinator.is_connected = True
        coordinator.is_available = not (batch.draining or batch.store_unavailable)
        coordinator.can_make_progress = not batch.store_unavailable
        coordinator.is_slow = False
        coordinator.silent_tick_count = 0
        if not coordinator.is_available:
            self._last_unavailability = "shutting down, or cannot reach the record store"
        for reply in batch.replies:
            if (call := self._calls.get(reply.tag)) is None:
                continue
            if reply.WhichOneof("response") in ("error", None):
                self._handle_error(coordinator, call, parse_error(reply.error))
            else:
                self._finish_call(call, reply)
        if (coordinator.is_available, coordinator.can_make_progress) != previous_state:
            self._resend_unassigned_calls()

    def _handle_error(self, coordinator: Coordinator, call: Call, error: NestsigError) -> None:
        if not isinstance(error, RejectedError | OutcomeUnknownError):
            self._finish_call(call, error)
            return
        call.sent_to.discard(coordinator)
        if isinstance(error, OverloadedError) and not coordinator.is_available:
            # Without another coordinator, the call waits for this one to recover.
            self._resend_call(call, Health.SILENT)
            return
        if isinstance(error, OutcomeUnknownError):
            call.unknown_outcome = error
        if isinstance(error, OverloadedError):
            call.declined_by.add(coordinator)
        if isinstance(error, OverloadedError | OutcomeUnknownError):
            coordinator.backoff_until = time.monotonic() + BACKOFF_S
            # In a general overload no coordinator is healthy, so nothing is repeated.
            self._resend_call(call, Health.SLOW)
        # A slow election fails the pending calls of all coordinators, long before their deadlines.
        has_time = time.monotonic() + MIN_HOLD_TIMEOUT_S <= call.deadline
        if not call.sent_to and not (has_time and isinstance(error, OutcomeUnknownError)):
            self._finish_call(call, call.unknown_outcome or error)

    def _handle_disconnection(self, coordinator: Coordinator, reason: str) -> None:
        self._last_unavailability = reason
        if coordinator.is_connected:
            coordinator.is_connected = coordinator.is_available = False
            for call in self._calls.values():
                if coordinator in call.sent_to:
                    call.sent_to.remove(coordinator)
                    call.unknown_outcome = call.unknown_outcome or OutcomeUnknownError(reason)
            self._resend_unassigned_calls()

    async def _run_ticks(self) -> None:
        while await self._has_calls.wait():
            for _ in range(TICKS_PER_EXPIRY_SCAN):
                await asyncio.sleep(TICK_INTERVAL_S)
                self._tick_count += 1
                for coordinator in self._coordinators:
                    if coordinator.is_connected:
                        self._check_silence(coordinator)
            self._expire_calls()
            self._repeat_held_and_overdue_calls()
            if not self._calls:
                self._has_calls.clear()

    def _check_silence(self, coordinator: Coordinator) -> None:
        ticks_since_heartbeat = coordinator.silent_tick_count - 1
        coordinator.silent_tick_count += 1
        silence_s = ticks_since_heartbeat * TICK_INTERVAL_S
        coordinator.is_slow = silence_s >= self._silence_timeout_s / 4
        is_silent = silence_s >= self._silence_timeout_s
        if ticks_since_heartbeat == 0:
            coordinator.connection.send_heartbeat()
        elif is_silent and coordinator.can_make_progress:
            coordinator.can_make_progress = False
            self._resend_unassigned_calls()

    def _expire_calls(self) -> None:
        now = time.monotonic()
        for call in [call for call in self._calls.values() if now >= call.deadline]:
            if not call.sent_to:
                message = f"no coordinator is available: {self._last_unavailability}"
                self._finish_call(call, call.unknown_outcome or OverloadedError(message))
            elif now >= call.deadline + DEADLINE_GRACE_S:
                message = "no coordinator answered by the deadline"
                self._finish_call(call, call.unknown_outcome or OutcomeUnknownError(message))
