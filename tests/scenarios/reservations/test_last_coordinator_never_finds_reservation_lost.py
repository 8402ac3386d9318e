"""A reservation must become `lost` once its replica is removed from the `addresses` of all running
coordinators.

Two coordinators share PostgreSQL. One is killed, and so is the replica of `a` that holds a
reservation, as when their site fails. The operator removes that replica from the running
coordinator, and the stopped coordinators from the store. Within 20 s, the reservation must be
`lost` and its session `nonce_lost`. With --control the second coordinator keeps running, and is
reloaded too.
"""

import contextlib
import re
import shutil
import socket
import tempfile
import time
import tomllib
from pathlib import Path

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_topology
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address
from support.postgres import start_on_new_store, start_server
from support.processes import read_metric, reload_process
from support.tcp_proxy import parse_port

TOPOLOGY = write_topology(["a", "b"], {}, {"t": ["a", "b"]})


def get_member_name(coordinator):
    """Return the default of `store.member_name`."""
    address = tomllib.loads(get_config_path(coordinator).read_text())["grpc_listen"]
    return f"{socket.gethostname()}:{parse_port(address)}"


def test_last_coordinator_never_finds_reservation_lost():
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(
            TOPOLOGY, "--allow-counterparty", "--coordinators", 3, "--signer-replicas", 2
        ) as cluster,
        contextlib.ExitStack() as stack,
    ):
        shutil.chown(directory, "postgres")
        port, _ = start_server(cluster, stack, Path(directory) / "primary")
        first, second, unused = start_on_new_store(cluster, [[port]] * 3)
        cluster.kill_process(unused)
        cluster.wait_until_signing("t")
        time.sleep(1)
        [body] = create_completions(cluster, 1)
        holder = max(
            cluster.find_processes("signer", "a"),
            key=lambda p: read_metric(p, r'nestsig_issued_nonces.*kind="reserved"'),
        )
        if not IS_CONTROL:
            cluster.kill_process(second)
        cluster.kill_process(holder)
        for coordinator in (first, second):
            path = get_config_path(coordinator)
            text, count = re.subn(
                rf'"{re.escape(get_listen_address(holder))}",?', "", path.read_text()
            )
            require(count == 1, "the configuration does not list the holder once")
            path.write_text(text)
            if coordinator["pid"]:
                reload_process(coordinator)
        command = ("store", "coordinators", "--config", get_config_path(first))
        for coordinator in [unused] if IS_CONTROL else [unused, second]:
            run_setup_command(*command, "--remove", get_member_name(coordinator))
        cluster.wait_until_signing("t")

        def get_state():
            return describe_answer(send_long_request(cluster, "GET", "/v1/nonces/n0"))

        wait_until(lambda: get_state() == "lost", 20)
        state = get_state()
        answer = describe_answer(
            send_long_request(cluster, "PUT", "/v1/counterparty-sessions/c0", body)
        )
    check_promise(
        state == "lost" and answer.startswith("nonce_lost"),
        f"reservation: {state}; session: {answer}",
    )
