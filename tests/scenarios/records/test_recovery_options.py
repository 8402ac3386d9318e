"""Fault: an operator omits or mistypes an option of `store recover`.

Expected: an option takes effect or fails the command, and no ID gets a second signature. With
`--control`, the first command has the correct options.
"""

import time

import pytest

from support.api import create_uuid7, describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.recovery import create_backup, recover_store, restore_backup, try_recover_store
from support.store_witnesses import start_processes


@pytest.mark.parametrize("option", ["--id-prefix", "--cutoff-ms"])
def test_repeated_recovery_ignores_option(option):
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        backup_path = create_backup(coordinator)
        clock_offset_s = 0 if option == "--id-prefix" else 365 * 86400
        sign_until_recorded(cluster, create_uuid7(time.time() + clock_offset_s))
        restore_backup(coordinator, backup_path)
        value = "second-" if option == "--id-prefix" else int(time.time() * 1000)
        if not IS_CONTROL:
            try_recover_store(coordinator)
        status, output = try_recover_store(coordinator, option, value)
        start_processes(cluster, [coordinator])
        session_id = "second-1" if option == "--id-prefix" else create_uuid7()
        outcome = describe_answer(cluster.sign(session_id, "t", b"m"))
    check_promise(
        outcome == "signed",
        f"{session_id} answers {outcome} after exit status {status}: {output}",
    )


def test_cutoff_in_seconds_reopens_ids():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        sign_until_recorded(cluster, create_uuid7())
        backup_path, session_id = create_backup(coordinator), create_uuid7()
        sign_until_recorded(cluster, session_id)
        restore_backup(coordinator, backup_path)
        cutoff = int(time.time() * (1000 if IS_CONTROL else 1))
        status, _ = try_recover_store(coordinator, "--cutoff-ms", cutoff)
        if status != 0:
            recover_store(coordinator)
        start_processes(cluster, [coordinator])
        outcome = describe_answer(cluster.sign(session_id, "t", b"m"))
    check_promise(outcome == "expired", f"expected expired, got {outcome}")


def test_second_recovery_forgets_corrected_cutoff():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        backup_path = create_backup(coordinator)
        clock_offset_s = 0 if IS_CONTROL else 365 * 86400
        sign_until_recorded(cluster, create_uuid7(time.time() + clock_offset_s))
        restore_backup(coordinator, backup_path)
        recover_store(coordinator, "--cutoff-ms", int(time.time() * 1000))
        start_processes(cluster, [coordinator])
        backup_path.unlink()
        create_backup(coordinator)
        sign_until_recorded(cluster, create_uuid7())
        restore_backup(coordinator, backup_path)
        status, output = try_recover_store(coordinator)
        if status != 0 and "--cutoff-ms" in output:
            recover_store(coordinator, "--cutoff-ms", int(time.time() * 1000))
        start_processes(cluster, [coordinator])
        outcome = describe_answer(cluster.sign(create_uuid7(), "t", b"m"))
    check_promise(outcome == "signed", f"a new ID answers {outcome} after: {output}")
