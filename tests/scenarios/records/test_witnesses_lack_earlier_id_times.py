"""Fault: a store gets witnesses that have seen none of its IDs, by an upgrade, a new name or
`--replace-witnesses`. It is lost before the next call with a UUIDv7.

Expected: the recovery closes the IDs from before those witnesses. With `--control`, the store
records another UUIDv7 before the loss.
"""

import shutil

import pytest

from support.api import create_uuid7, describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, find_release, run_setup_command
from support.config import get_config_path, get_store_directory, set_store_options
from support.processes import stop_process
from support.recovery import create_backup, delete_store, recover_store, restore_backup
from support.store_witnesses import (
    create_store_witness,
    find_store_witnesses,
    get_state_path,
    start_processes,
)


def start_with_new_witnesses(cluster, coordinator):
    start_processes(cluster, [coordinator])
    if IS_CONTROL:
        sign_until_recorded(cluster, create_uuid7())


def check_recovery_closes_id(cluster, coordinator, session_id, *options):
    output = recover_store(coordinator, *options)
    start_processes(cluster, [coordinator])
    outcome = describe_answer(cluster.sign(session_id, "t", b"m"))
    check_promise(outcome == "expired", f"expected expired, got {outcome} after: {output}")


@pytest.mark.skipif(not find_release("21bc6881"), reason="needs an earlier release")
def test_recovery_after_upgrade_reopens_id():
    cluster = create_two_signer_cluster()
    cluster.command[0] = find_release("21bc6881")
    with cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory = get_store_directory(coordinator)
        stop_process(coordinator)
        old_copy = shutil.copytree(directory, directory.with_name("old-copy"))
        start_processes(cluster, [coordinator])
        session_id = create_uuid7()
        sign_until_recorded(cluster, session_id)
        witnesses = [create_store_witness(cluster, f"store-witness-{i}") for i in range(1, 5)]
        stop_process(coordinator)
        upgrade = ("store", "upgrade", "--config", get_config_path(coordinator), "--test-cluster")
        run_setup_command(*upgrade, "--witness", *witnesses)
        coordinator["command"][0] = BINARY
        start_with_new_witnesses(cluster, coordinator)
        delete_store(coordinator)
        old_copy.rename(directory)
        check_recovery_closes_id(cluster, coordinator, session_id)


def test_recovery_after_rename_reopens_id():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        backup_path, session_id = create_backup(coordinator), create_uuid7()
        sign_until_recorded(cluster, session_id)
        stop_process(coordinator)
        set_store_options(coordinator, name='"renamed"')
        recover_store(coordinator, "--replace-witnesses")
        start_with_new_witnesses(cluster, coordinator)
        restore_backup(coordinator, backup_path)
        check_recovery_closes_id(cluster, coordinator, session_id, "--replace-witnesses")


def test_recovery_after_replacement_reopens_id():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        session_id, witnesses = create_uuid7(), find_store_witnesses(cluster)
        sign_until_recorded(cluster, session_id)
        stop_process(coordinator)
        for witness in witnesses:
            stop_process(witness)
            get_state_path(witness).unlink()
        start_processes(cluster, witnesses)
        recover_store(coordinator, "--replace-witnesses")
        start_with_new_witnesses(cluster, coordinator)
        delete_store(coordinator)
        run_setup_command("store", "init", "--config", get_config_path(coordinator))
        check_recovery_closes_id(cluster, coordinator, session_id)
