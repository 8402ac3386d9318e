"""A site fails just after an answer. It has a coordinator, the primary, a witness, and the first
replica of each of eight signers. The other site is 5 ms away. It has another coordinator, a lagging
standby, the other witnesses and the second replicas, whose links were open throughout.

Expected: the promoted standby is refused. With `--control`, the site fails 300 ms after the answer.
"""

import contextlib
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.postgres import (
    execute_sql,
    start_on_new_store,
    start_server,
    stop_postgres,
    wait_for_replay,
)
from support.processes import get_process
from support.store_witnesses import find_store_witnesses
from support.tcp_proxy import TcpProxy, insert_proxies, parse_port

SIGNER_NAMES = list("abcdefgh")


def test_ninth_replica_lacks_bookmark() -> None:
    topology = write_topology(SIGNER_NAMES, {}, {"t": SIGNER_NAMES})
    with (
        Cluster(topology, "--signer-replicas", 2, "--coordinators", 3) as cluster,
        tempfile.TemporaryDirectory() as directory,
        contextlib.ExitStack() as stack,
    ):
        root = Path(directory)
        shutil.chown(root, "postgres")
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        local_witness, *remote_witnesses = find_store_witnesses(cluster)
        config = get_config_path(cluster.find_processes("coordinator")[0])
        for address in map(get_listen_address, remote_witnesses):
            proxy = TcpProxy(parse_port(address))
            proxy.one_way_delay_s = 0.005
            replace_text(config, f'"{address}"', f'"{proxy.address}"')
        first, _, third = start_on_new_store(cluster, [[primary_port, standby_port]] * 3)
        cluster.kill_process(third)
        for name in SIGNER_NAMES:
            insert_proxies(first, name)[1].one_way_delay_s = 0.005
        time.sleep(2)
        for _ in range(10):
            cluster.wait_until_signing("t")
            time.sleep(0.15)
        wait_for_replay(primary_port, standby_port)

        replication.is_forwarding.clear()
        answer = cluster.sign("payment", "t", b"pay alice")
        time.sleep(0.3 if IS_CONTROL else 0.05)
        os.kill(first["pid"], signal.SIGSTOP)
        # The proxies deliver everything that the coordinator has sent.
        time.sleep(0.5)
        for process in [
            first,
            local_witness,
            *(get_process(cluster, name) for name in SIGNER_NAMES),
        ]:
            os.kill(process["pid"], signal.SIGKILL)
        require("signature" in answer, f"no signature: {answer}")
        stop_postgres(primary)
        replication.close_connections()
        require(execute_sql(standby_port, "SELECT pg_promote()") == "t", "pg_promote failed")
        check_promise(
            not wait_until(lambda: "signature" in cluster.sign("payment", "t", b"pay bob", 1), 10),
            "the lagging standby signed the confirmed ID for another message",
        )
