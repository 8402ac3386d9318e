"""A restart of PostgreSQL must not lose reserved nonces that are signing, and must not blame a
healthy subtree.

A group reaches its signers over links with a round trip of 2 s, which stands for any slow approval.
While 20 sessions with reserved nonces and a timeout of 20 s wait for them, the server restarts. It
is back before the signers answer, so each session must be signed, if need be on a repeat. With
--control the server closes all connections, but does not restart.
"""

import collections
import contextlib
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from coincurve import PrivateKey

from support.api import can_sign, get_error_code, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.postgres import execute_sql, start_on_new_store, start_server, stop_postgres
from support.processes import read_log_tail
from support.tcp_proxy import TcpProxy, parse_port


# The first round trip checks the nonces, and the second signs.
@pytest.mark.parametrize("restart_delay_s", [0.4, 2.4])
def test_postgres_restart_blames_healthy_subtree(restart_delay_s):
    def sign_with_nonce(index):
        create_point = lambda: PrivateKey().public_key.format().hex()  # noqa: E731
        body = {
            "tree": "t",
            "channel": 1,
            "message": "00" * 32,
            "taproot": "bip86",
            "counterparty_key": create_point(),
            "counterparty_nonce": create_point() + create_point(),
            "nonce_id": f"nonce-{index}",
            "timeout_ms": 20000,
        }
        for _ in range(5):
            answer = send_call(
                open_connection(cluster),
                "PUT",
                f"/v1/counterparty-sessions/commitment-{index}",
                body,
            )
            if get_error_code(answer) not in ("outcome_unknown", "overloaded"):
                break
            time.sleep(0.5)
        culprits = answer.get("error", {}).get("culprits", [])
        return " ".join(
            [
                get_error_code(answer) or "signed",
                *(f"{'/'.join(culprit['path'])}:{culprit['reason']}" for culprit in culprits),
            ]
        )

    topology = write_topology(["a", "b", "c"], {"desk": ["b", "c"]}, {"t": ["a", "desk"]})
    with (
        Cluster(topology, "--allow-counterparty") as cluster,
        tempfile.TemporaryDirectory() as root,
        contextlib.ExitStack() as stack,
    ):
        shutil.chown(root, "postgres")
        port, server = start_server(cluster, stack, Path(root) / "primary")
        [group], links = cluster.find_processes("group"), []
        for child in tomllib.loads(get_config_path(group).read_text())["children"]:
            links.append(TcpProxy(parse_port(child["addresses"][0])))
            replace_text(
                get_config_path(group),
                f'"{child["addresses"][0]}"',
                f'"127.0.0.1:{links[-1].port}"',
            )
        replace_text(
            get_config_path(group), "[[children]]\n", "[[children]]\nheartbeat_timeout_ms = 5000\n"
        )
        [coordinator] = start_on_new_store(cluster, [[port]])
        require(can_sign(cluster, 10), "no signature")
        for index in range(20):
            require(
                "public_nonce"
                in cluster.send_request(
                    "PUT", f"/v1/nonces/nonce-{index}", {"tree": "t", "channel": 1}
                ),
                "no reservation",
            )
        for link in links:
            link.one_way_delay_s = 1
        with ThreadPoolExecutor(20) as executor:
            outcomes = executor.map(sign_with_nonce, range(20))
            time.sleep(restart_delay_s)
            if IS_CONTROL:
                execute_sql(
                    port,
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE "
                    "application_name = 'nestsig'",
                )
            else:
                server.send_signal(signal.SIGINT)
                server.wait()
                stack.callback(
                    stop_postgres,
                    subprocess.Popen(
                        server.args, user="postgres", cwd="/", stderr=subprocess.DEVNULL
                    ),
                )
            counts = collections.Counter(outcomes)
        print(read_log_tail(coordinator, 5))
        check_promise(
            set(counts) == {"signed"}, f"20 sessions with reserved nonces answer {dict(counts)}"
        )
