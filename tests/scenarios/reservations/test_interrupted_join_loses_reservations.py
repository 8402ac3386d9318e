"""A restarted replica has received the table of only one peer when it is killed again, or the link
from the other closes.

Expected: until it has both tables, it serves ordinary sessions and is not ready. It then joins,
and each other replica can restart in turn without a loss. With `--control`, no join is held up.
"""

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import get_process, reload_process, restart_with_log
from support.tables import (
    Reservations,
    create_table_cluster,
    insert_replica_proxies,
    read_readiness,
    wait_until_ready,
)


def check_ordinary_sessions(cluster, replicas, joining):
    """Leave the coordinator only the address of `joining` for one session."""
    coordinator = get_process(cluster, "coordinator")
    path = get_config_path(coordinator)
    original = path.read_text()
    addresses = ", ".join(f'"{get_listen_address(replica)}"' for replica in replicas)
    replace_text(path, addresses, f'"{get_listen_address(joining)}"')
    require(reload_process(coordinator), "the reload failed")
    check_promise(can_sign(cluster, 10), "the joining replica signs no ordinary session")
    path.write_text(original)
    require(reload_process(coordinator), "the reload failed")


@pytest.mark.parametrize("fault", ["kill", "link"])
def test_interrupted_join_loses_reservations(fault: str) -> None:
    with create_table_cluster() as cluster:
        replicas = cluster.find_processes("signer", "a")
        proxies, reservations = insert_replica_proxies(replicas), Reservations(cluster, 100)
        for index, replica in enumerate(replicas):
            proxy = proxies[(index + 1) % 3, index]
            cluster.kill_process(replica)
            proxy.set_mode("forward" if IS_CONTROL else "stall")
            restart_with_log(cluster, replica)
            if not IS_CONTROL:
                is_waiting = wait_until(lambda r=replica: "has not joined" in read_readiness(r), 15)
                check_promise(is_waiting, f"/ready answers {read_readiness(replica)!r}")
                check_ordinary_sessions(cluster, replicas, replica)
                reservations.check_signing(5, f"during the join of replica {index}")
                check_promise("has not joined" in read_readiness(replica), "one peer sufficed")
                proxy.set_mode("drop")
                if fault == "kill":
                    cluster.kill_process(replica)
                    restart_with_log(cluster, replica)
                proxy.set_mode("forward")
            wait_until_ready(replicas)
        reservations.check_states("live", "after all joins")
        reservations.check_signing(50, "after all joins")
