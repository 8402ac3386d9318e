"""Fault: the store's witnesses are lost during a commit, so its answer is withheld. The coordinator
restarts on a full disk, and the witnesses return. Then its directory is rolled back.

Expected: the signature stays withheld until the witnesses hold its commit, or the older store is
refused. With `--control`, the disk is not full.
"""

import shutil
import signal
import time
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import copy_live_directory, get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import restart_with_log, stop_process
from support.store_witnesses import find_store_witnesses


def test_full_disk_returns_unwitnessed_record() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory, store = Path(coordinator["data_dir"]), get_store_directory(coordinator)
        snapshot, witnesses = directory.with_name("snapshot"), find_store_witnesses(cluster)
        disk = FaultyDisk(cluster, coordinator)
        disk.stop_process()
        disk.start_process()
        cluster.wait_until_signing("t")

        def is_signed(message):
            return "signature" in cluster.sign("payment", "t", message)

        def read_logs():
            return b"".join(path.read_bytes() for path in sorted(store.glob("*.log")))

        def is_idle():
            logs = read_logs()
            time.sleep(1)
            return read_logs() == logs

        def start_session():
            require(not is_signed(b"pay alice"), "the call did not wait for its sync")
            return b"payment" in read_logs()

        require(wait_until(is_idle, 15), "the store is not idle")
        copy_live_directory(directory, snapshot)
        disk.set_faults(sync_delay_ms=600_000, path_filter=".log")
        require(wait_until(start_session, 10), "the record is not written")
        for witness in witnesses:
            stop_process(witness, signal.SIGKILL)
        disk.set_faults()
        answer = cluster.send_request("GET", "/v1/sessions/payment")
        require(
            describe_answer(answer) in ("outcome_unknown", "overloaded"), f"not withheld: {answer=}"
        )

        disk.stop_process()
        disk.set_faults(is_full=not IS_CONTROL)
        for witness in witnesses:
            restart_with_log(cluster, witness)
        disk.start_process()
        was_confirmed = wait_until(lambda: is_signed(b"pay alice"), 10)

        disk.stop_process()
        shutil.rmtree(directory)
        snapshot.rename(directory)
        restart_with_log(cluster, coordinator)
        check_promise(
            not (was_confirmed and wait_until(lambda: is_signed(b"pay bob"), 10)),
            "the confirmed ID got a second signature, for another message",
        )
