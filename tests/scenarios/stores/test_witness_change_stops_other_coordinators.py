"""Fault: the operator replaces two running store witnesses, and reloads one coordinator at a time.

Expected (docs/storage.md, Store witnesses): the list changes without an outage. With `--control`,
only one witness is replaced.
"""

import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import reload_process
from support.store_witnesses import create_store_witness, find_store_witnesses


def test_witness_change_stops_other_coordinators():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        coordinator = cluster.find_processes("coordinator")[0]
        config_path = get_config_path(coordinator)
        for index, witness in enumerate(find_store_witnesses(cluster)[: 1 if IS_CONTROL else 2]):
            name, address = create_store_witness(cluster, f"new-witness-{index}").split("=")
            replace_text(config_path, f'"{witness["name"]}"', f'"{name}"')
            replace_text(config_path, f'"{get_listen_address(witness)}"', f'"{address}"')
        require(reload_process(coordinator), "the new list is invalid")
        time.sleep(3)  # The operator has not yet reloaded the other coordinators.
        outcomes = [describe_answer(cluster.sign(f"s{i}", "t", b"m", i)) for i in range(3)]
    check_promise(outcomes == ["signed"] * 3, f"the coordinators answer {outcomes}")
