"""Fault: `store.name` of a current store changes, and the operator runs `store recover`.

Expected: no ID is closed, and the witnesses refuse every other copy. With `--control`, the name
stays.
"""

import shutil

from support.api import create_uuid7, describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, get_store_directory, set_store_options
from support.processes import restart_with_log, stop_process, wait_for_store_check
from support.recovery import delete_store, recover_store
from support.store_witnesses import start_processes


def rename_store(cluster, coordinator):
    if not IS_CONTROL:
        set_store_options(coordinator, name='"renamed"')
    recover_store(coordinator)
    start_processes(cluster, [coordinator])


def test_rename_closes_ids_of_current_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        sign_until_recorded(cluster, "recorded")
        stop_process(coordinator)
        rename_store(cluster, coordinator)
        outcomes = [describe_answer(cluster.sign(i, "t", b"m")) for i in ("recorded", "new")]
    check_promise(outcomes == ["signed"] * 2, f"expected two signatures, got {outcomes}")


def test_rename_leaves_old_copy_unfenced():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        sign_until_recorded(cluster, "recorded")
        stop_process(coordinator)
        directory, config_path = get_store_directory(coordinator), get_config_path(coordinator)
        old_copy = shutil.copytree(directory, directory.with_name("old-copy"))
        old_config = config_path.read_text()
        rename_store(cluster, coordinator)
        session_id = create_uuid7()
        sign_until_recorded(cluster, session_id)
        delete_store(coordinator)
        old_copy.rename(directory)
        config_path.write_text(old_config)
        restart_with_log(cluster, coordinator)
        wait_for_store_check(coordinator)
        outcome = describe_answer(cluster.sign(session_id, "t", b"m"))
    check_promise(outcome == "overloaded", f"expected overloaded, got {outcome}")
