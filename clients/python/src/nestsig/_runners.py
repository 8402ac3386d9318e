"""The two ways to wait for a task of the Rust client: on an asyncio loop, or by blocking."""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, TypeVar

from . import _native
from ._errors import InvalidRequestError, OutcomeUnknownError, parse_result
from ._models import Json

T = TypeVar("T")

TaskStarter = Callable[[int | None], _native.Task]
"""Starts a task. With a tag, the connection reports its completion."""


class BlockingRunner:
    """Its coroutines block instead of suspending, so `run_blocking` needs no event loop."""

    async def run_task(self, starter: TaskStarter) -> Json:
        return parse_result(start_task(starter, None).take_result())


class AsyncRunner:
    """Each loop with a pending call reads the connection's completions, on behalf of all loops."""

    def __init__(self, connection: _native.Connection) -> None:
        self._connection = connection
        self._tags = itertools.count()
        self._futures: dict[int, asyncio.Future[None]] = {}
        self._call_counts: Counter[asyncio.AbstractEventLoop] = Counter()

    async def run_task(self, starter: TaskStarter) -> Json:
        loop, tag = asyncio.get_running_loop(), next(self._tags)
        if not self._call_counts[loop]:
            loop.add_reader(self._connection.fileno(), self._complete_futures, loop)
        self._call_counts[loop] += 1
        future = self._futures[tag] = loop.create_future()
        try:
            task = start_task(starter, tag)
            await future
        finally:
            del self._futures[tag]
            self._call_counts[loop] -= 1
            if not self._call_counts[loop]:
                del self._call_counts[loop]
                loop.remove_reader(self._connection.fileno())
        return parse_result(task.take_result())

    def _complete_futures(self, running_loop: asyncio.AbstractEventLoop) -> None:
        for future in filter(None, map(self._futures.get, self._connection.take_tags())):
            if future.get_loop() is running_loop:
                complete_future(future)
            else:
                with contextlib.suppress(RuntimeError):  # The future's loop is closed.
                    future.get_loop().call_soon_threadsafe(complete_future, future)


def complete_future(future: asyncio.Future[None]) -> None:
    if not future.done():
        future.set_result(None)


def start_task(starter: TaskStarter, tag: int | None) -> _native.Task:
    try:
        return starter(tag)
    except _native.RangeError as error:
        raise InvalidRequestError(str(error)) from None


@contextlib.contextmanager
def prepare_wait(starter: TaskStarter) -> Iterator[TaskStarter]:
    """Yield the starter of a wait for lost nonces, and cancel that wait on exit."""

    def start_wait(tag: int | None) -> _native.Task:
        task = starter(tag)
        cleanup.callback(task.cancel)
        return task

    with contextlib.ExitStack() as cleanup:
        try:
            yield start_wait
        except OutcomeUnknownError:
            # The watcher retries every other unknown outcome.
            raise RuntimeError("the client is closed") from None


def run_blocking(coroutine: Coroutine[Any, Any, T]) -> T:
    """Run a coroutine that waits only through a `BlockingRunner`."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        result: T = stop.value
        return result
    raise AssertionError("a blocking call must not suspend")
