"""Both signers are devices, and keep running while the coordinator's directory is restored.

Expected (promise 3): the coordinator refuses its older store, and a confirmed ID gets no second
signature. With `--control`, the directory is not restored.
"""

import shutil
from pathlib import Path

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.devices import replace_with_device
from support.processes import read_metric, restart_with_log, wait_for_store_check


def test_devices_admit_old_store() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        cluster.kill_process(coordinator)
        for signer in cluster.find_processes("signer"):
            replace_with_device(cluster, signer)
        directory = Path(coordinator["data_dir"])
        snapshot = shutil.copytree(directory, directory.with_name("snapshot"))
        restart_with_log(cluster, coordinator)
        sign_until_recorded(cluster, "payment")
        cluster.kill_process(coordinator)
        if not IS_CONTROL:
            shutil.rmtree(directory)
            snapshot.rename(directory)
        restart_with_log(cluster, coordinator)
        wait_for_store_check(coordinator)
        answer = cluster.sign("payment", "t", b"another message")
        check_promise("signature" not in answer, "the confirmed ID has a second signature")
        check_promise(
            IS_CONTROL or read_metric(coordinator, "nestsig_store_refused"),
            f"the older store is accepted, and answers {describe_answer(answer)}",
        )
