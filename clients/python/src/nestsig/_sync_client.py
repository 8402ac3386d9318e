"""The blocking form of `AsyncClient`."""

import asyncio
import functools
import threading
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._async_client import AsyncClient
from ._cluster import Cluster

P = ParamSpec("P")
T = TypeVar("T")


def wrap_method(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method)
    def call_method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return client._run_call(method, client._async_client, *args, **kwargs)

    return call_method


class Client:
    """A thread-safe blocking client with the methods of `AsyncClient`.

    Its calls run on an event loop in a background thread.
    """

    def __init__(self, cluster: Cluster, *, silence_timeout_s: float = 0.2) -> None:
        self._async_client = AsyncClient(cluster, silence_timeout_s=silence_timeout_s)
        self._loop = asyncio.new_event_loop()
        self._close_requested = asyncio.Event()
        # Orders each call before the close request or rejects it. A stopped loop would drop it.
        self._submission_lock = threading.RLock()
        self._is_closed = False
        self._thread = threading.Thread(target=self._run_loop, name="nestsig", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections. Calls in progress raise `OutcomeUnknownError`."""
        if self._thread.is_alive():
            with self._submission_lock:
                if not self._is_closed:
                    self._is_closed = True
                    self._loop.call_soon_threadsafe(self._close_requested.set)
            self._thread.join()

    def _run_call(
        self, function: Callable[P, Coroutine[Any, Any, T]], /, *args: P.args, **kwargs: P.kwargs
    ) -> T:
        # Without this check, a call after `fork` would wait forever.
        if not self._thread.is_alive():
            raise RuntimeError("the client is closed, or was created in another process")
        with self._submission_lock:
            if self._is_closed:
                raise RuntimeError("the client is closed")
            future = asyncio.run_coroutine_threadsafe(function(*args, **kwargs), self._loop)
        return future.result()

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._close_requested.wait())
            runner.run(self._async_client.close())

    get_key = wrap_method(AsyncClient.get_key)
    get_funding_key = wrap_method(AsyncClient.get_funding_key)
    sign = wrap_method(AsyncClient.sign)
    sign_with_counterparty = wrap_method(AsyncClient.sign_with_counterparty)
    get_session = wrap_method(AsyncClient.get_session)
    erase_session = wrap_method(AsyncClient.erase_session)
    reserve_nonce = wrap_method(AsyncClient.reserve_nonce)
    get_nonce = wrap_method(AsyncClient.get_nonce)
    release_nonce = wrap_method(AsyncClient.release_nonce)
    reserve_nonces = wrap_method(AsyncClient.reserve_nonces)
    get_nonces = wrap_method(AsyncClient.get_nonces)
    release_nonces = wrap_method(AsyncClient.release_nonces)
    get_nonce_epoch = wrap_method(AsyncClient.get_nonce_epoch)
    get_status = wrap_method(AsyncClient.get_status)
