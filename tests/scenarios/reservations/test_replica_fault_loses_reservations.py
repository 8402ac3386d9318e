"""Each of a signer's three replicas, or its first witness, is killed or paused in turn. A group
replica restarts with it, so that the group must rebuild its part from the other replicas.

Expected: old reservations sign during each fault, new ones are issued, and none is lost. The other
replicas report two members, and the affected one is not ready. With `--control`, there is no fault.
"""

import os
import signal

import pytest

from support.assertions import IS_CONTROL, check_promise
from support.concurrency import wait_until
from support.processes import is_ready, restart_and_wait, restart_with_log, suspend_process
from support.tables import (
    Reservations,
    create_table_cluster,
    get_first_witness,
    wait_for_members,
    wait_until_ready,
)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("role", ["signer", "witness"])
def test_replica_fault_loses_reservations(role: str, fault: str) -> None:
    with create_table_cluster() as cluster:
        replicas, groups = cluster.find_processes("signer", "b"), cluster.find_processes("group")
        batches = [Reservations(cluster, 60)]
        for replica in [] if IS_CONTROL else replicas:
            target = replica if role == "signer" else get_first_witness(cluster, replica)
            situation = f"{fault} of {target['name']}.{target['replica']}"
            cluster.kill_process(target) if fault == "kill" else suspend_process(target)
            batches[0].check_signing(5, situation)
            restart_and_wait(cluster, groups[replica["replica"] % 2])
            batches[0].check_signing(5, f"{situation}, and a group's restart")
            batches.append(Reservations(cluster, 10))
            wait_for_members([other for other in replicas if other is not replica], 2)
            is_reported = wait_until(lambda replica=replica: not is_ready(replica), 15)
            check_promise(is_reported, f"{situation}: the replica is still ready")
            if fault == "kill":
                restart_with_log(cluster, target)
            else:
                os.kill(target["pid"], signal.SIGCONT)
            wait_until_ready(cluster.info["processes"])
        for reservations in batches:
            reservations.check_states("live", "after all faults")
            reservations.check_signing(10, "after all faults")
