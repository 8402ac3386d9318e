"""The two ways to wait for a task of the Rust client: on an asyncio loop, or by blocking."""

import asyncio
import itertools
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from . import _native
from ._errors import InvalidRequestError, parse_result
from ._models import Json

T = TypeVar("T")

TaskStarter = Callable[[int | None], _native.Task]
"""Starts a task. With a tag, the connection reports its completion."""


class BlockingRunner:
    """Its coroutines block instead of suspending, so `run_blocking` needs no event loop."""

    async def run_task(self, starter: TaskStarter) -> Json:
        return parse_result(start_task(starter, None).take_result())


class AsyncRunner:
    def __init__(self, connection: _native.Connection) -> None:
        self._connection = connection
        self._tags = itertools.count()
        self._futures: dict[int, asyncio.Future[None]] = {}

    async def run_task(self, starter: TaskStarter) -> Json:
        loop, tag = asyncio.get_running_loop(), next(self._tags)
        task = start_task(starter, tag)
        if not self._futures:
            loop.add_reader(self._connection.fileno(), self._complete_futures)
        future = self._futures[tag] = loop.create_future()
        try:
            await future
        finally:
            del self._futures[tag]
            if not self._futures:
                loop.remove_reader(self._connection.fileno())
        return parse_result(task.take_result())

    def _complete_futures(self) -> None:
        for tag in self._connection.take_tags():
            if (future := self._futures.get(tag)) and not future.done():
                future.set_result(None)


def start_task(starter: TaskStarter, tag: int | None) -> _native.Task:
    try:
        return starter(tag)
    except _native.RangeError as error:
        raise InvalidRequestError(str(error)) from None


def run_blocking(coroutine: Coroutine[Any, Any, T]) -> T:
    """Run a coroutine that waits only through a `BlockingRunner`."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        result: T = stop.value
        return result
    raise AssertionError("a blocking call must not suspend")
