"""Fault: none. The clients stop, and the operator backs up a running store that has `retention_s`,
restores it and runs `store recover`.

Expected: the migration loses nothing, so no ID is closed. With `--control`, there is no retention.
"""

import time

from support.api import describe_answer, sign_until_recorded, start_retention_clock
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.config import set_store_options
from support.processes import stop_process
from support.recovery import create_backup, recover_store, restore_backup
from support.store_witnesses import start_processes


def test_migration_with_retention_closes_ids():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        stop_process(coordinator)
        if not IS_CONTROL:
            set_store_options(coordinator, retention_s=3600)
        start_processes(cluster, [coordinator])
        start_retention_clock(cluster)
        sign_until_recorded(cluster, "recorded")
        backup_path = create_backup(coordinator)
        time.sleep(15)  # The retention clock commits meanwhile.
        restore_backup(coordinator, backup_path)
        recover_store(coordinator)
        start_processes(cluster, [coordinator])
        outcomes = [describe_answer(cluster.sign(i, "t", b"m")) for i in ("recorded", "new")]
    check_promise(outcomes == ["signed"] * 2, f"expected two signatures, got {outcomes}")
