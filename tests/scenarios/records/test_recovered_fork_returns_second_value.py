"""Fault: one copy of a store records a nonce ID and a session ID that no witness confirms. Another
copy answers both. The operator then recovers the first copy, or its backup.

Expected: neither ID gets a second value, and an earlier record stays. With `--control`, the first
copy records neither.
"""

import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_store_directory, set_store_options
from support.processes import stop_process, suspend_process
from support.recovery import recover_store, restore_backup
from support.store_witnesses import find_store_witnesses, start_processes


@pytest.mark.parametrize("source", ["directory", "backup"])
def test_recovered_fork_returns_second_value(source: str) -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, witnesses = get_store_directory(coordinator), find_store_witnesses(cluster)
        original, fork = store.with_name("original"), store.with_name("fork")
        calls = [
            lambda: cluster.sign("payment", "t", b"m"),
            lambda: cluster.send_request("PUT", "/v1/nonces/next", {"tree": "t", "channel": 1}),
        ]
        require("signature" in cluster.sign("earlier", "t", b"m"), "no signature")
        stop_process(coordinator)
        shutil.copytree(store, original)
        start_processes(cluster, [coordinator])
        for witness in witnesses:
            suspend_process(witness)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda call: call(), [] if IS_CONTROL else calls))
        for process in (coordinator, *witnesses):
            stop_process(process, signal.SIGKILL)
        records = run_setup_command("store", "export", "--directory", store)
        require(IS_CONTROL or ('"payment"' in records and '"next"' in records), "there is no fork")
        store.rename(fork)
        original.rename(store)
        start_processes(cluster, [*witnesses, coordinator])
        require(all("error" not in call() for call in calls), "the original does not answer")
        stop_process(coordinator)
        if source == "backup":
            backup_path = store.with_name("fork.backup")
            run_setup_command("store", "backup", "--directory", fork, "--output", backup_path)
            restore_backup(coordinator, backup_path)
        else:
            shutil.rmtree(store)
            fork.rename(store)
        [closure_id] = re.findall(r'repeated_erasures = ("\w+")', recover_store(coordinator))
        set_store_options(coordinator, repeated_erasures=closure_id)
        start_processes(cluster, [coordinator])
        answers = [describe_answer(call()) for call in calls]
        check_promise(answers == ["expired"] * 2, f"the IDs of both copies answer {answers}")
        check_promise("signature" in cluster.sign("earlier", "t", b"m"), "a record is lost")
        records = run_setup_command("store", "export", "--directory", store)
        check_promise('"payment"' not in records, "the export has the unconfirmed signature")
