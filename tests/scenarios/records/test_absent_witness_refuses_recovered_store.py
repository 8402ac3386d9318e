"""Two store witnesses miss different commits, and the coordinator restarts 16 times. The store is
then backed up, restored and recovered without any loss while the second one is still down.

Expected: the coordinator keeps signing when that witness returns on the former branch, also once
it is needed for a quorum. With `--control`, it returns before `store recover`.
"""

import shutil

from support.api import is_signed
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.processes import read_log_tail, read_metric, stop_process
from support.store_witnesses import find_store_witnesses, start_processes, wait_for_witnesses

RESTART_COUNT = 16


def test_absent_witness_refuses_recovered_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        first, second, third, _ = find_store_witnesses(cluster)
        stop_process(first)
        cluster.wait_until_signing("t")
        start_processes(cluster, [first])
        stop_process(second)
        for _ in range(RESTART_COUNT):
            stop_process(coordinator)
            start_processes(cluster, [coordinator])
            cluster.wait_until_signing("t")
        start_processes(cluster, [second] if IS_CONTROL else [])

        config_path, store = get_config_path(coordinator), get_store_directory(coordinator)
        backup_path = config_path.with_name("records.backup")
        stop_process(coordinator)
        run_setup_command("store", "backup", "--config", config_path, "--output", backup_path)
        shutil.rmtree(store)
        run_setup_command("store", "restore", "--input", backup_path, "--directory", store)
        run_setup_command("store", "recover", "--config", config_path, "--accept-data-loss")
        start_processes(cluster, [coordinator])
        cluster.wait_until_signing("t")

        start_processes(cluster, [] if IS_CONTROL else [second])
        wait_for_witnesses(coordinator)
        stop_process(third)
        has_signed = wait_until(lambda: is_signed(cluster), 15)
        check_promise(
            has_signed and not read_metric(coordinator, "nestsig_store_refused"),
            f"the second witness has stopped the coordinator: {read_log_tail(coordinator, 1)}",
        )
