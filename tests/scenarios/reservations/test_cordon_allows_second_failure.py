"""An operator cordons a replica while another of the three is cordoned, dead, paused, without its
witness, or cut off from the third.

Expected: `cordon` fails and names the cause, and succeeds once that has ended. With `--control`,
there is no such cause.
"""

import os
import signal

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.processes import is_ready, restart_with_log, suspend_process
from support.tables import (
    create_table_cluster,
    get_first_witness,
    insert_replica_proxies,
    run_cordon,
    wait_for_members,
)

EXPECTED_TEXTS = {
    "cordon": "is cordoned",
    "kill": "does not answer",
    "pause": "does not answer",
    "witness": "does not reach its first witness",
    "partition": "do not reach each other",
}


def inject_fault(cluster, replicas, fault):
    """Apply `fault` to replica 1, and return a function that ends it."""
    other = replicas[1]
    if fault == "cordon":
        require(run_cordon(other)[0] == 0, "the first cordon failed")
        return lambda: run_cordon(other, command="uncordon")
    if fault == "pause":
        suspend_process(other)
        return lambda: os.kill(other["pid"], signal.SIGCONT)
    if fault == "partition":
        proxies = insert_replica_proxies(replicas)
        proxies = proxies[1, 2], proxies[2, 1]
        for proxy in proxies:
            proxy.set_mode("drop")
        wait_for_members(replicas[1:], 2)
        return lambda: [proxy.set_mode("forward") for proxy in proxies]
    target = other if fault == "kill" else get_first_witness(cluster, other)
    cluster.kill_process(target)
    check_promise(wait_until(lambda: not is_ready(other), 15), "the replica is still ready")
    return lambda: restart_with_log(cluster, target)


def test_cordon_allows_second_failure() -> None:
    with create_table_cluster() as cluster:
        replicas = cluster.find_processes("signer", "a")
        for fault, expected in {} if IS_CONTROL else EXPECTED_TEXTS.items():
            end_fault = inject_fault(cluster, replicas, fault)
            status, output = run_cordon(replicas[0], options=("--timeout-s", 0))
            check_promise(status == 1 and expected in output, f"{fault}: {status} {output}")
            require(run_cordon(replicas[0], command="uncordon")[0] == 0, "uncordon failed")
            end_fault()
            status, output = run_cordon(replicas[0])
            check_promise(status == 0, f"after {fault}: {output}")
            require(run_cordon(replicas[0], command="uncordon")[0] == 0, "uncordon failed")
        status, output = run_cordon(replicas[0])
        check_promise(status == 0 and "other two replicas hold the table" in output, output)
