"""With `failover_is_fenced = true`, a coordinator has reached only devices without bookmarks since
its start, because the signer `c`, which keeps them, is down. It signs, and a failover follows.

Expected: the answer is withheld, or a replacement coordinator refuses the promoted lagging standby.
With `--control`, `c` stays up.
"""

import contextlib
import shutil
import tempfile
from pathlib import Path
from unittest.mock import patch

from support import devices
from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.config import replace_text
from support.postgres import execute_sql, start_on_new_store, start_server, stop_postgres
from support.processes import get_process, is_ready, restart_with_log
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
        *interpreter, script = devices.DEVICE_COMMAND
        shutil.copytree(Path(script).parent, root / "device")
        replace_text(root / "device/capabilities.py", "(0b11)", "(0b01)")
        device_command = [*interpreter, root / "device/signer.py"]
        stack.enter_context(patch.object(devices, "DEVICE_COMMAND", device_command))
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        [coordinator] = start_on_new_store(
            cluster, [[primary_port, standby_port]], "failover_is_fenced = true"
        )
        cluster.wait_until_signing("t")
        cluster.kill_process(coordinator)
        for name in ("a", "b"):
            devices.replace_with_device(cluster, get_process(cluster, name))
        signer = get_process(cluster, "c")
        if not IS_CONTROL:
            cluster.kill_process(signer)
        restart_with_log(cluster, coordinator)
        can_sign(cluster, 6)
        position = execute_sql(primary_port, "SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
        require(wait_until(lambda: execute_sql(standby_port, query) == "t", 10), "the standby lags")
        replication.is_forwarding.clear()
        first = cluster.sign("payment", "t", b"pay alice")
        cluster.kill_process(coordinator)
        stop_postgres(primary)
        replication.close_connections()
        require(execute_sql(standby_port, "SELECT pg_promote()") == "t", "pg_promote failed")
        if not IS_CONTROL:
            restart_with_log(cluster, signer)
        require(wait_until(lambda: is_ready(signer), 10), "signer c is not ready")
        # A coordinator on another host does not have this file.
        (Path(coordinator["data_dir"]) / "store.bookmark").unlink()
        restart_with_log(cluster, coordinator)
        can_sign(cluster, 6)
        second = cluster.sign("payment", "t", b"pay bob")
    check_promise(
        not ("signature" in first and "signature" in second),
        "the lagging standby signed the confirmed ID for another message",
    )
