"""A coordinator has reached only devices and three witnesses since its start, because the signer
`c` and a witness are down. It signs. A failover follows, in which those two return and another
witness fails.

Expected: the answer is withheld, or a replacement coordinator refuses the promoted lagging standby.
With `--control`, they stay up.
"""

import contextlib
import shutil
import tempfile
from pathlib import Path

from support import devices
from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.postgres import (
    execute_sql,
    start_on_new_store,
    start_server,
    stop_postgres,
    wait_for_replay,
)
from support.processes import get_process, restart_with_log
from support.store_witnesses import find_store_witnesses, start_processes
from support.tcp_proxy import TcpProxy


def test_devices_alone_confirm_failover_answer() -> None:
    topology = write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "u": ["a", "c"]})
    with (
        Cluster(topology) as cluster,
        tempfile.TemporaryDirectory() as directory,
        contextlib.ExitStack() as stack,
    ):
        root = Path(directory)
        shutil.chown(root, "postgres")
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        [coordinator] = start_on_new_store(cluster, [[primary_port, standby_port]])
        cluster.wait_until_signing("t")
        cluster.kill_process(coordinator)
        for name in ("a", "b"):
            devices.replace_with_device(cluster, get_process(cluster, name))
        signer = get_process(cluster, "c")
        absent_witness, lost_witness, *_ = find_store_witnesses(cluster)
        for process in [] if IS_CONTROL else [signer, absent_witness]:
            cluster.kill_process(process)
        restart_with_log(cluster, coordinator)
        can_sign(cluster, 6)
        wait_for_replay(primary_port, standby_port)
        replication.is_forwarding.clear()
        first = cluster.sign("payment", "t", b"pay alice")
        cluster.kill_process(coordinator)
        stop_postgres(primary)
        replication.close_connections()
        require(execute_sql(standby_port, "SELECT pg_promote()") == "t", "pg_promote failed")
        require("signature" in first, f"{first=}")
        if not IS_CONTROL:
            start_processes(cluster, [signer, absent_witness])
            cluster.kill_process(lost_witness)
        restart_with_log(cluster, coordinator)
        can_sign(cluster, 6)
        second = cluster.sign("payment", "t", b"pay bob")
    check_promise(
        not ("signature" in first and "signature" in second),
        "the lagging standby signed the confirmed ID for another message",
    )
