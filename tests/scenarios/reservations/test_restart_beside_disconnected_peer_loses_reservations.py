"""Three coordinators share PostgreSQL, and only the first lists a reservation's holder. It is
paused, or loses its connections to the database. The second restarts and gets a query.

Expected: the reservation signs on the first coordinator afterwards. With `--control`, nobody
restarts.
"""

import contextlib
import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.postgres import start_on_new_store, start_server
from support.processes import get_process, read_metric, reload_process, restart_and_wait
from support.tcp_proxy import TcpProxy


@pytest.mark.parametrize("fault", ["pause", "disconnection"])
def test_restart_beside_disconnected_peer_loses_reservations(fault: str) -> None:
    options = ("--allow-counterparty", "--coordinators", 3, "--signer-replicas", 2)
    with (
        tempfile.TemporaryDirectory() as directory,
        create_two_signer_cluster(*options) as cluster,
        contextlib.ExitStack() as stack,
    ):
        shutil.chown(directory, "postgres")
        port, _ = start_server(cluster, stack, Path(directory) / "primary")
        proxy = TcpProxy(port)
        first, second, third = start_on_new_store(cluster, [[proxy.port], [port], [port]])
        holder, sibling = get_process(cluster, "a"), get_process(cluster, "a", 1)
        for coordinator, replica in ((first, sibling), (second, holder), (third, holder)):
            address = f'"{get_listen_address(replica)}"'
            entry = f"{address}, " if replica is holder else f", {address}"
            replace_text(get_config_path(coordinator), entry, "")
            require(reload_process(coordinator), "the reload has failed")
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        require(read_metric(holder, r'nestsig_issued_nonces.*kind="reserved"'), "no reservation")

        if fault == "pause":
            os.kill(first["pid"], signal.SIGSTOP)
        else:
            proxy.set_mode("drop")
        if not IS_CONTROL:
            restart_and_wait(cluster, second)

        def is_lost() -> bool:
            return describe_answer(cluster.send_request("GET", "/v1/nonces/n0", None, 1)) == "lost"

        wait_until(is_lost, 3 if fault == "pause" or IS_CONTROL else 20)
        os.kill(first["pid"], signal.SIGCONT)
        proxy.set_mode("forward")
        cluster.wait_until_signing("t", 20)
        answer = describe_answer(complete_session(cluster, "s", body))
    check_promise(answer == "signed", f"{answer=}")
