"""Expected: `cordon` fails, as it does when both directions are down, or else the other two
replicas sign with the reservations.

Trigger: replica 1 of three sharing replicas cannot connect to replica 0, as after a wrong firewall
rule or address, while replica 0 still connects to it. The owner cordons replica 2, and stops it if
that succeeds. With `--control` no link is down.
"""

from support.assertions import IS_CONTROL, known_issue
from support.cluster import create_two_signer_cluster
from support.processes import stop_process
from support.tables import (
    TABLE_OPTIONS,
    Reservations,
    insert_replica_proxies,
    run_cordon,
    wait_for_members,
)


@known_issue
def test_cordon_ignores_one_way_link() -> None:
    with create_two_signer_cluster(*TABLE_OPTIONS) as cluster:
        replicas = cluster.find_processes("signer", "a")
        proxies = insert_replica_proxies(replicas)
        reservations = Reservations(cluster, 20)
        if not IS_CONTROL:
            proxies[1, 0].set_mode("drop")
            wait_for_members(replicas[1:2], 2)
        reservations.check_signing(5, "with all three replicas")
        status, output = run_cordon(replicas[2], options=("--timeout-s", 2))
        if status == 0:
            stop_process(replicas[2])
            reservations.check_signing(10, f"after {output!r} and a stop of that replica")
