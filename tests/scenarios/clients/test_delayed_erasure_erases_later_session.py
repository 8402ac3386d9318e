"""Expected: once the repeat of an erasure has answered `not_found`, no copy of it takes effect.

The network holds an erasure until its caller times out. The repeat answers `not_found`, the client
tries to sign, and the first copy arrives. With `--control`, the network drops that copy.
"""

import contextlib
import http.client
from urllib.parse import urlparse

from support.api import describe_answer, get_error_code, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.tcp_proxy import TcpProxy

PATH = "/v1/sessions/payment"


def test_delayed_erasure_erases_later_session() -> None:
    with create_two_signer_cluster() as cluster:
        cluster.wait_until_signing("t")
        url = urlparse(cluster.info["coordinators"][0]["http_url"])
        proxy = TcpProxy(url.port)
        connection = http.client.HTTPSConnection(url.hostname, proxy.port, context=cluster.tls)
        send_call(connection, "GET", "/v1/ping")
        proxy.set_mode("stall")
        connection.request("DELETE", PATH)
        connection.sock.settimeout(2.5)
        with contextlib.suppress(TimeoutError):
            require(not connection.sock.recv(1), "the delayed erasure was answered")
        repeat = cluster.send_request("DELETE", PATH)
        require(get_error_code(repeat) == "not_found", f"the repeat answers {repeat}")
        session = describe_answer(cluster.sign("payment", "t", b"m"))
        proxy.set_mode("drop" if IS_CONTROL else "forward")
        wait_until(lambda: get_error_code(cluster.send_request("GET", PATH)) == "erased", 5)
        answer = describe_answer(cluster.send_request("GET", PATH))
    check_promise(
        (session, answer) == ("conflict", "not_found"),
        f"the session answered {session}, and its lookup answers {answer}",
    )
