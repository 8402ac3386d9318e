"""An owner adds `[replication]` to three running replicas, and restarts one at a time, as in
docs/deployment.md, Share reservations. Before that, they run this build or release 21bc6881.

Expected: ordinary and reserved sessions are signed at every step, the table forms with the third
restart, and later restarts lose nothing. With `--control`, they have the table from the start.
"""

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import find_release, run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address
from support.processes import is_ready, restart_with_log, stop_process
from support.tables import (
    Reservations,
    create_table_cluster,
    get_first_witness,
    read_readiness,
    wait_until_ready,
)

RELEASE = find_release("21bc6881")
NEEDS_RELEASE = pytest.mark.skipif(not RELEASE, reason="NESTSIG_RELEASED_DIR lacks 21bc6881")


def restart_replica(cluster, replica):
    stop_process(replica)
    restart_with_log(cluster, replica)


def start_release(cluster, replica):
    """Run 21bc6881, which does not know `test_cluster`, in place of `replica`."""
    path = get_config_path(replica)
    text = path.read_text()
    stop_process(replica)
    path.write_text(text.replace("test_cluster = true\n", ""))
    command = [str(RELEASE), *replica["command"][1:]]
    replica["pid"] = restart_with_log(cluster, {**replica, "command": command}).pid
    require(wait_until(lambda: is_ready(replica), 15), "the release is not ready")
    path.write_text(text)


@pytest.mark.parametrize("is_released", [False, pytest.param(True, marks=NEEDS_RELEASE)])
def test_added_replication_stops_signing(is_released: bool) -> None:
    with create_table_cluster(*([] if IS_CONTROL else ["--local-reservations"])) as cluster:
        replicas = cluster.find_processes("signer", "a")
        entries = [
            f"{get_first_witness(cluster, replica)['name']}={get_listen_address(replica)}"
            for replica in replicas
        ]
        for replica in replicas if is_released and not IS_CONTROL else []:
            start_release(cluster, replica)
        for replica in [] if IS_CONTROL else replicas:
            arguments = ("--dir", replica["data_dir"], "--replica", *entries)
            status, output = run_command("config", "set-replication", *arguments)
            check_promise(
                (status, output) == (0, f"replication.index: {replica['replica']}"), output
            )
            restart_replica(cluster, replica)
            expected = "ready\n" if replica is replicas[-1] else "has not joined"
            is_started = wait_until(lambda r=replica, e=expected: e in read_readiness(r), 15)
            check_promise(is_started, f"/ready answers {read_readiness(replica)!r}")
            check_promise(can_sign(cluster, 1), "no ordinary session is signed")
            Reservations(cluster, 5).check_signing(5, f"after replica {replica['replica']}")
        status, output = run_command("config", "check", *map(get_config_path, replicas))
        check_promise(status == 0 and "no [replication]" not in output, output)

        wait_until_ready(replicas)
        reservations = Reservations(cluster, 20)
        for replica in replicas:
            restart_replica(cluster, replica)
            wait_until_ready(replicas)
        reservations.check_signing(20, "after a rolling restart")
