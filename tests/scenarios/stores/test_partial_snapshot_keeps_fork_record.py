"""Expected: after `store recover` of a fork's member, no ID that the original has answered gets a
second signature, also if that member holds part of a snapshot. A refusal is correct too.

During the transfer, the fork records a session that no witness confirms, and all members are killed
once its page has arrived. The original is the two other members' earlier disks. With `--control`,
the transfer and the log's replay end first.
"""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import time

import pytest

import nestsig
from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import copy_live_directory, get_store_directory, set_store_options
from support.processes import (
    is_ready,
    restart_with_log,
    stop_process,
    suspend_process,
    wait_for_leader,
)
from support.recovery import try_recover_store
from support.store_witnesses import find_store_witnesses, start_processes

pytestmark = pytest.mark.under_load

# A snapshot is in key order: the intents, `0`, the IDs with `a`, `payment`, and those with `z`.
SESSION_COUNTS = {"a": 60_000, "z": 30_000}
BURST_SIZE = 1000


async def record_sessions(cluster):
    async with nestsig.AsyncClient(nestsig.Cluster.load(cluster.cluster_file)) as client:
        for letter, count in SESSION_COUNTS.items():
            for offset in range(0, count, BURST_SIZE):
                ids = [f"{letter * 120}{offset + index}" for index in range(BURST_SIZE)]
                calls = [client.sign(each, tree="t", message=b"m", timeout_ms=9000) for each in ids]
                await asyncio.gather(*calls, return_exceptions=True)


def wait_for_log_content(store, marker, timeout_s):
    """Return once a write-ahead log of the record database has gained `marker`."""
    offsets = {}

    def has_marker():
        for path in store.glob("*.log"):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as log:
                log.seek(max(0, offsets.get(path, 0) - len(marker)))
                content, offsets[path] = log.read(), log.tell()
                if marker in content:
                    return True
        return False

    require(wait_until(has_marker, timeout_s, 0.0005), f"the member did not receive {marker}")


def test_partial_snapshot_keeps_fork_record():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members, witnesses = cluster.find_processes("coordinator"), find_store_witnesses(cluster)
        *others, survivor = members
        for member in members:
            cluster.kill_process(member)
            set_store_options(member, log_retention_s=1)
        start_processes(cluster, members)
        sign_until_recorded(cluster, "earlier")
        cluster.kill_process(survivor)
        first_signature = bytes.fromhex(sign_until_recorded(cluster, "0"))
        asyncio.run(record_sessions(cluster))
        time.sleep(12)
        leader_index, stores = wait_for_leader(others), list(map(get_store_directory, others))
        for store in stores:
            copy_live_directory(store, store.with_name("original"))

        restart_with_log(cluster, survivor)
        wait_for_log_content(get_store_directory(survivor), first_signature, 30)
        for process in (survivor, *witnesses):
            suspend_process(process)
        answer = cluster.sign("payment", "t", b"m", leader_index, timeout_ms=500)
        require("error" in answer, "the fork has answered")
        os.kill(survivor["pid"], signal.SIGCONT)
        wait_for_log_content(get_store_directory(survivor), b"spayment", 30)
        time.sleep(5 if IS_CONTROL else 0)
        os.kill(survivor["pid"], signal.SIGSTOP)
        for process in (survivor, *others, *witnesses):
            stop_process(process, signal.SIGKILL)

        for store in stores:
            shutil.rmtree(store)
            store.with_name("original").rename(store)
        start_processes(cluster, [*witnesses, *others])
        signature = sign_until_recorded(cluster, "payment")
        for member, store in zip(others, stores, strict=True):
            stop_process(member)
            shutil.rmtree(store)

        status, output = try_recover_store(survivor)
        if status:
            return
        [closure_id] = re.findall(r'repeated_erasures = ("\w+")', output)
        for member in members:
            set_store_options(member, repeated_erasures=closure_id)
            restart_with_log(cluster, member)
        require(wait_until(lambda: all(map(is_ready, members)), 40), "a member is not ready")
        answer = cluster.sign("payment", "t", b"m", 2)
        check_promise(
            answer.get("signature") in (None, signature),
            f"the ID answered {signature}, and now {answer}",
        )
