"""Fault: `audit_secret_key` is replaced on a coordinator that has refused an older store.

Expected (docs/storage.md, Detecting lost records): only `store recover --accept-data-loss` makes a
coordinator continue on a store that it refuses. With `--control`, the audit key stays.
"""

import secrets
import shutil
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process


def test_new_audit_key_accepts_old_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, copy = get_store_directory(coordinator), Path(cluster.directory.name) / "copy"
        stop_process(coordinator)
        shutil.copytree(store, copy)
        restart_with_log(cluster, coordinator)
        require(wait_until(lambda: is_ready(coordinator), 15), "not ready")
        require("signature" in cluster.sign("payment", "t", b"first"), "no signature")
        time.sleep(0.5)
        stop_process(coordinator)
        shutil.rmtree(store)
        copy.rename(store)
        restart_with_log(cluster, coordinator)
        require(
            wait_until(lambda: "it is refused" in read_log_tail(coordinator), 15),
            "the older copy is not refused",
        )
        stop_process(coordinator)
        if not IS_CONTROL:
            (Path(coordinator["data_dir"]) / "audit.key").write_text(secrets.token_hex(32))
        restart_with_log(cluster, coordinator)
        wait_until(lambda: is_ready(coordinator), 5)
        answer = cluster.sign("payment", "t", b"second")
    check_promise(
        "signature" not in answer,
        "with a new audit key, the refused store signed the recorded ID for another message",
    )
