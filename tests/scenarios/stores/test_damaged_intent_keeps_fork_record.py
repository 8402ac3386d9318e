"""Expected: after `store recover` of a fork, no ID that the original has answered gets a second
value, also if the block with the fork's last write intent is damaged. A refusal is correct too.

The fork records a nonce ID and a session ID that no witness confirms, and the original answers
both. The operator recovers the fork's partial backup. With `--control`, no bit is
flipped.
"""

import contextlib
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.concurrency import wait_until
from support.config import copy_live_directory, get_store_directory, set_store_options
from support.processes import stop_process, suspend_process
from support.recovery import try_recover_store
from support.store_witnesses import find_store_witnesses, start_processes

SESSION_COUNT = 400


def find_intent(store):
    """Return the table file and offset of the session's key in its intent."""
    for path in sorted(store.rglob("*.sst"), reverse=True):
        with contextlib.suppress(FileNotFoundError):
            content = path.read_bytes()
            if b"intent" in content and b"payment" in content:
                return path, content.find(b"payment")
    return None


def damage_intent(store):
    path, offset = find_intent(store)
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def test_damaged_intent_keeps_fork_record():
    with create_two_signer_cluster("--allow-counterparty", "--erasure-purge-delay-s", 3) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, witnesses = get_store_directory(coordinator), find_store_witnesses(cluster)
        original, fork = store.with_name("original"), store.with_name("fork")
        calls = [
            lambda: cluster.sign("payment", "t", b"m"),
            lambda: cluster.send_request("PUT", "/v1/nonces/next", {"tree": "t", "channel": 1}),
        ]
        cluster.wait_until_signing("t")
        for index in range(SESSION_COUNT):
            require("signature" in cluster.sign(f"earlier-{index}", "t", b"m"), "no signature")
        # Its purge writes the fork's records to a table file.
        require(
            "error" not in cluster.send_request("DELETE", "/v1/sessions/earlier-0"), "no erasure"
        )
        copy_live_directory(store, original)
        for witness in witnesses:
            suspend_process(witness)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda call: call(), calls))
        require(wait_until(lambda: find_intent(store), 30), "no table file has the intent")
        time.sleep(2)
        for process in (coordinator, *witnesses):
            stop_process(process, signal.SIGKILL)
        records = run_setup_command("store", "export", "--directory", store)
        require('"payment"' in records and '"next"' in records, "there is no fork")
        store.rename(fork)
        original.rename(store)
        start_processes(cluster, [*witnesses, coordinator])
        first_answers = [call() for call in calls]
        require(all("error" not in each for each in first_answers), "the original does not answer")
        stop_process(coordinator)
        shutil.rmtree(store)

        if not IS_CONTROL:
            damage_intent(fork)
        run_command(
            "store", "backup", "--directory", fork, "--output", store.with_name("fork.backup")
        )
        [backup_path] = store.parent.glob("fork.backup*")
        restore = ("store", "restore", "--input", backup_path, "--directory", store)
        if run_command(*restore, "--accept-data-loss")[0]:
            return
        status, output = try_recover_store(coordinator)
        if status:
            return
        [closure_id] = re.findall(r'repeated_erasures = ("\w+")', output)
        set_store_options(coordinator, repeated_erasures=closure_id)
        start_processes(cluster, [coordinator])
        answers = [call() for call in calls]
        check_promise(
            all(
                "error" in new or new == old
                for new, old in zip(answers, first_answers, strict=False)
            ),
            f"the IDs answered {first_answers}, and now {answers}",
        )
