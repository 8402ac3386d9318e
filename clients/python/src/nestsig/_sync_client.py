"""The blocking form of `AsyncClient`."""

import functools
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._async_client import AsyncClient
from ._cluster import Cluster
from ._runners import BlockingRunner, run_blocking

P = ParamSpec("P")
T = TypeVar("T")


def wrap_method(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method)
    def call_method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return run_blocking(method(client._async_client, *args, **kwargs))

    return call_method


class Client:
    """A thread-safe blocking client with the methods of `AsyncClient`."""

    def __init__(self, cluster: Cluster, *, silence_timeout_s: float = 0.2) -> None:
        self._async_client = AsyncClient(cluster, silence_timeout_s=silence_timeout_s)
        self._async_client._runner = BlockingRunner()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def reload_credentials(self, cluster: Cluster | None = None) -> None:
        """See `AsyncClient.reload_credentials`."""
        self._async_client.reload_credentials(cluster)

    close = wrap_method(AsyncClient.close)
    get_key = wrap_method(AsyncClient.get_key)
    get_funding_key = wrap_method(AsyncClient.get_funding_key)
    sign = wrap_method(AsyncClient.sign)
    sign_with_counterparty = wrap_method(AsyncClient.sign_with_counterparty)
    get_session = wrap_method(AsyncClient.get_session)
    list_sessions = wrap_method(AsyncClient.list_sessions)
    explain_session = wrap_method(AsyncClient.explain_session)
    erase_session = wrap_method(AsyncClient.erase_session)
    reserve_nonce = wrap_method(AsyncClient.reserve_nonce)
    get_nonce = wrap_method(AsyncClient.get_nonce)
    release_nonce = wrap_method(AsyncClient.release_nonce)
    reserve_nonces = wrap_method(AsyncClient.reserve_nonces)
    get_nonces = wrap_method(AsyncClient.get_nonces)
    release_nonces = wrap_method(AsyncClient.release_nonces)
    list_nonces = wrap_method(AsyncClient.list_nonces)
    get_nonce_epoch = wrap_method(AsyncClient.get_nonce_epoch)
    get_status = wrap_method(AsyncClient.get_status)
