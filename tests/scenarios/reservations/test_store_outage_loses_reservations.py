"""An outage of PostgreSQL must lose no reservation whose holder a running coordinator lists.

While a replica is being added, only coordinator 0 lists the holder `a.0`. Both coordinators lose
the database for 13 s, and coordinator 1 regains it 1 s earlier. A client keeps querying its
reservation there. With `--control`, the outage lasts 3 s.
"""

import contextlib
import shutil
import tempfile
import time
from pathlib import Path

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.postgres import start_on_new_store, start_server
from support.processes import get_process, is_ready, reload_process
from support.tcp_proxy import TcpProxy


def test_store_outage_loses_reservations():
    options = ("--allow-counterparty", "--coordinators", 3, "--signer-replicas", 2)
    with (
        tempfile.TemporaryDirectory() as directory,
        create_two_signer_cluster(*options) as cluster,
        contextlib.ExitStack() as stack,
    ):
        shutil.chown(directory, "postgres")
        port, _ = start_server(cluster, stack, Path(directory) / "primary")
        proxies = [TcpProxy(port) for _ in range(3)]
        first, second, unused = start_on_new_store(cluster, [[proxy.port] for proxy in proxies])
        cluster.kill_process(unused)
        holder_address = get_listen_address(get_process(cluster, "a"))
        replace_text(get_config_path(second), f'"{holder_address}", ', "")
        require(reload_process(second), "the reload has failed")
        cluster.wait_until_signing("t")
        time.sleep(1)
        [body] = create_completions(cluster, 1)

        def get_state(coordinator):
            path = "/v1/nonces/n0?timeout_ms=300"
            return describe_answer(cluster.send_request("GET", path, None, coordinator))

        require([get_state(0), get_state(1)] == ["live", "unknown"], "a.0 is not the holder")
        for proxy in proxies:
            proxy.set_mode("drop")
        time.sleep(3 if IS_CONTROL else 13)
        proxies[1].set_mode("forward")
        wait_until(lambda: get_state(1) == "lost", 1)
        proxies[0].set_mode("forward")
        wait_until(lambda: get_state(1) == "lost", 4)
        require(wait_until(lambda: is_ready(first), 15), "coordinator 0 is not ready")
        state = get_state(0)
        answer = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s", body)
    check_promise(describe_answer(answer) == "signed", f"{state=}, {describe_answer(answer)}")
