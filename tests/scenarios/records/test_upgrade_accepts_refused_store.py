"""Fault: `store upgrade` runs on an older copy of a store, which release 21bc6881 refuses.

Expected: no ID gets a second signature. With `--control`, the store is current.
"""

import shutil

import pytest

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, find_release, run_command
from support.config import get_config_path, get_store_directory
from support.processes import restart_with_log, stop_process, wait_for_store_check
from support.recovery import delete_store
from support.store_witnesses import create_store_witness, start_processes


@pytest.mark.skipif(not find_release("21bc6881"), reason="needs an earlier release")
def test_upgrade_accepts_refused_store():
    cluster = create_two_signer_cluster()
    cluster.command[0] = find_release("21bc6881")
    with cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory = get_store_directory(coordinator)
        sign_until_recorded(cluster, "first")
        stop_process(coordinator)
        old_copy = shutil.copytree(directory, directory.with_name("old-copy"))
        start_processes(cluster, [coordinator])
        signature = sign_until_recorded(cluster, "payment")
        if not IS_CONTROL:
            delete_store(coordinator)
            old_copy.rename(directory)
            restart_with_log(cluster, coordinator)
            wait_for_store_check(coordinator)
        witnesses = [create_store_witness(cluster, f"store-witness-{i}") for i in range(1, 5)]
        stop_process(coordinator)
        upgrade = ("store", "upgrade", "--config", get_config_path(coordinator), "--test-cluster")
        status, _ = run_command(*upgrade, "--witness", *witnesses)
        if status == 0:
            coordinator["command"][0] = BINARY
        restart_with_log(cluster, coordinator)
        wait_for_store_check(coordinator)
        answer = cluster.sign("payment", "t", b"m")
    check_promise(answer.get("signature", signature) == signature, f"a second answer: {answer}")
