"""Expected: a copy of the store that lacks a confirmed session is refused.

The coordinator crashes directly after an answer, and restarts on a copy from directly before that
session. After a refusal, the next attempt starts from the current store.
With `--control`, the crash comes 1 s after the answer.
"""

import shutil
import signal
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import (
    copy_live_directory,
    get_store_directory,
)
from support.processes import (
    restart_with_log,
    stop_process,
    wait_for_store_check,
)

ATTEMPT_COUNT = 2 if IS_CONTROL else 15


def test_copy_without_last_answer_is_accepted():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store = get_store_directory(coordinator)
        older_store, current_store = store.with_name("older"), store.with_name("current")

        for index in range(ATTEMPT_COUNT):
            session_id = f"payment-{index}"
            cluster.wait_until_signing("t")
            copy_live_directory(store, older_store)
            require("signature" in cluster.sign(session_id, "t", b"pay alice"), "no signature")
            if IS_CONTROL:
                time.sleep(1)
            stop_process(coordinator, signal.SIGKILL)
            store.rename(current_store)
            older_store.rename(store)
            restart_with_log(cluster, coordinator)
            wait_for_store_check(coordinator)
            check_promise(
                "signature" not in cluster.sign(session_id, "t", b"pay bob"),
                f"the confirmed ID {session_id} got a second signature, for another message",
            )
            stop_process(coordinator, signal.SIGKILL)
            shutil.rmtree(store)
            current_store.rename(store)
            restart_with_log(cluster, coordinator)
            cluster.wait_until_signing("t")
