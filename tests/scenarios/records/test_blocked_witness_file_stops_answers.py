"""Expected: while a store witness cannot write its state file, the coordinators report that, and
return recorded answers even if the children are down. SIGTERM still ends a coordinator, and that
witness.

The syncs of that file block, as on a network volume that hangs. With `--control`, they fail.
"""

import errno
import os
import signal

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.disk_faults import FaultyDisk
from support.processes import is_running, read_metric
from support.store_witnesses import find_store_witnesses, wait_for_witnesses


def test_blocked_witness_file_stops_answers() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        coordinator = cluster.find_processes("coordinator")[0]
        witness = find_store_witnesses(cluster)[0]
        disk = FaultyDisk(cluster, witness)
        disk.start_process(FAULT_STORE_DIRECTORY=os.path.realpath(witness["data_dir"]))
        cluster.wait_until_signing("t")
        wait_for_witnesses(coordinator)
        if IS_CONTROL:
            disk.set_faults(sync_errno=errno.EIO)
        else:
            disk.set_faults(sync_delay_ms=100_000)
        require("signature" in cluster.sign("payment", "t", b"m"), "no signature")
        is_reported = wait_until(
            lambda: read_metric(coordinator, "nestsig_store_witness_up") == 3, 12
        )
        for signer in cluster.find_processes("signer"):
            cluster.kill_process(signer)
        is_returned = wait_until(lambda: "signature" in cluster.sign("payment", "t", b"m"), 10)
        check_promise(is_reported and is_returned, f"{is_reported=}, {is_returned=}")
        for process in (coordinator, witness):
            os.kill(process["pid"], signal.SIGTERM)
            check_promise(
                wait_until(lambda process=process: not is_running(process), 15),
                f"SIGTERM had no effect on {process['name']}",
            )
