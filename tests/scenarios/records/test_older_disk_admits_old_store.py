"""Expected (promise 3): a session ID has one signature, and an erased one is never returned.

The coordinator's disk is restored from a snapshot, together with that of one store witness, while
a second witness is down. With `--control`, only the coordinator's is.
"""

import shutil
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import restart_with_log
from support.store_witnesses import find_store_witnesses, start_processes


def test_older_disk_admits_old_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        restored, lagging, lost, _ = find_store_witnesses(cluster)
        require("signature" in cluster.sign("revoked", "t", b"m"), "no signature")
        processes = [coordinator] if IS_CONTROL else [coordinator, restored]
        for process in [*processes, lagging]:
            cluster.kill_process(process)
            shutil.copytree(process["data_dir"], process["data_dir"] + ".snapshot")
        start_processes(cluster, processes)
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        require(cluster.send_request("DELETE", "/v1/sessions/revoked").get("erased"), "no erasure")

        cluster.kill_process(lost)
        for process in processes:
            cluster.kill_process(process)
            shutil.rmtree(process["data_dir"])
            Path(process["data_dir"] + ".snapshot").rename(process["data_dir"])
        for process in [*processes, lagging]:
            restart_with_log(cluster, process)

        def has_wrong_answer():
            answers = [
                cluster.sign("payment", "t", b"pay bob"),
                cluster.send_request("GET", "/v1/sessions/payment"),
                cluster.send_request("GET", "/v1/sessions/revoked"),
            ]
            return {"signed", "not_found"} & set(map(describe_answer, answers))

        check_promise(not wait_until(has_wrong_answer, 6), "the older store answers")
