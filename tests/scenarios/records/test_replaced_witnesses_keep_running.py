"""Fault: the operator runs `store recover --replace-witnesses` while the replaced witnesses run.

Expected: the command fails, since they would accept another copy, and succeeds once they are
stopped. With `--control`, they are stopped first.
"""

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import stop_process
from support.recovery import create_backup, restore_backup, try_recover_store
from support.store_witnesses import create_store_witness, find_store_witnesses


def test_replaced_witnesses_keep_running() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, witnesses = get_config_path(coordinator), find_store_witnesses(cluster)
        restore_backup(coordinator, create_backup(coordinator))
        for index, witness in enumerate(witnesses):
            name, address = create_store_witness(cluster, f"new-witness-{index}").split("=")
            replace_text(config_path, f'"{witness["name"]}"', f'"{name}"')
            replace_text(config_path, f'"{get_listen_address(witness)}"', f'"{address}"')
        if not IS_CONTROL:
            status, output = try_recover_store(coordinator, "--replace-witnesses")
            check_promise(status and witnesses[0]["name"] in output, f"{status=} {output=}")
        for witness in witnesses:
            stop_process(witness)
        status, output = try_recover_store(coordinator, "--replace-witnesses")
        check_promise(status == 0, f"{status=} {output=}")
