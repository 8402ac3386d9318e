"""Fault: a frozen signer is cut off from its witnesses. Its owner resumes it, a snapshot is taken,
and the owner freezes it again. The partition ends, and later the snapshot is restored.

Expected (docs/policy.md, Stop a signer): once `freeze` names no witness, no snapshot lifts the
freeze. With `--control`, there is no first freeze.
"""

import os
import signal

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import get_process, is_ready, read_metric
from support.snapshots import UNSAVED_WARNING, Snapshot
from support.tcp_proxy import TcpProxy, parse_port


def test_repeated_freeze_is_reported_as_saved():
    with create_two_signer_cluster() as cluster:
        signer, proxies = get_process(cluster, "a"), []
        for address in map(get_listen_address, cluster.find_processes("witness")):
            proxies.append(TcpProxy(parse_port(address)))
            replace_text(get_config_path(signer), f'"{address}"', f'"{proxies[-1].address}"')
        snapshot = Snapshot(cluster, "machine_snapshot")
        marker_path = snapshot.config_path.with_name("frozen")
        if not IS_CONTROL:
            snapshot.freeze_signer()

        for proxy in proxies:
            proxy.set_mode("drop")
        require(
            wait_until(lambda: not read_metric(signer, "nestsig_signer_witness_connected"), 15),
            "the links to the witnesses stay open",
        )
        snapshot.run_unfreeze()
        snapshot.copy_memory()
        check_promise(
            UNSAVED_WARNING in snapshot.run_freeze(), "`freeze` names no unreachable witness"
        )
        for proxy in proxies:
            proxy.set_mode("forward")
        require(wait_until(lambda: is_ready(signer), 15), "the signer does not reconnect")
        snapshot.freeze_signer()

        cluster.kill_process(signer)
        marker_path.unlink()
        signer["pid"] = snapshot.copy_pids.pop()
        os.kill(signer["pid"], signal.SIGRTMIN + 2)
        require(
            wait_until(lambda: snapshot.is_frozen() or can_sign(cluster, 0.5), 30),
            "the copy neither signs nor freezes itself",
        )
        check_promise(snapshot.is_frozen(), "the frozen signer signs again")
