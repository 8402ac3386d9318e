"""Expected: an older store is not used while a witness with a later checkpoint is down.

Signer `b` and one store witness are down during an erasure. The coordinator then returns from an
older disk snapshot while those run, and signer `a` and another witness are down. With `--control`,
all run.
"""

import shutil
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import restart_with_log
from support.store_witnesses import find_store_witnesses


def test_lost_holder_admits_old_store() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        [holder], [other] = (cluster.find_processes("signer", name) for name in "ab")
        holding_witness, other_witness, *_ = find_store_witnesses(cluster)
        directory = Path(coordinator["data_dir"])

        def has_answer(method, expected):
            return describe_answer(cluster.send_request(method, "/v1/sessions/payment")) == expected

        require(
            wait_until(lambda: "signature" in cluster.sign("payment", "t", b"m"), 15),
            "no signature",
        )
        for process in (coordinator, other, other_witness):
            cluster.kill_process(process)
        snapshot = shutil.copytree(directory, directory.with_name("snapshot"))
        restart_with_log(cluster, coordinator)
        require(wait_until(lambda: has_answer("DELETE", "ok"), 15), "no erasure")

        for process in [coordinator] if IS_CONTROL else [coordinator, holder, holding_witness]:
            cluster.kill_process(process)
        shutil.rmtree(directory)
        snapshot.rename(directory)
        for process in (other, other_witness, coordinator):
            restart_with_log(cluster, process)
        check_promise(
            not wait_until(lambda: has_answer("GET", "signed"), 15),
            "the erased signature is returned",
        )
