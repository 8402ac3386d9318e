"""A coordinator's volume is lost, with its store and audit key. It restarts with a
new key on a restored backup, or in the variant `init` on a new store.

Expected: the witnesses refuse that store. With `--control`, the audit key stays.
"""

import secrets
import shutil
import time
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.processes import is_ready, restart_with_log, stop_process


@pytest.mark.parametrize("variant", ["default", "init"])
def test_new_audit_key_accepts_restored_backup(variant):
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config, store, backup = (
            get_config_path(coordinator),
            get_store_directory(coordinator),
            Path(cluster.directory.name) / "records.backup",
        )
        require(
            run_command("store", "backup", "--config", config, "--output", backup)[0] == 0,
            "no backup",
        )
        require("signature" in cluster.sign("payment", "t", b"first"), "no signature")
        time.sleep(0.5)
        stop_process(coordinator)
        shutil.rmtree(store)
        if not IS_CONTROL:
            config.with_name("audit.key").write_text(secrets.token_hex(32))
        arguments = (
            ["init", "--config", config]
            if variant == "init"
            else ["restore", "--input", backup, "--directory", store]
        )
        require(run_command("store", *arguments)[0] == 0, f"store {arguments[0]} failed")
        restart_with_log(cluster, coordinator)
        wait_until(lambda: is_ready(coordinator), 4)
        answer = cluster.sign("payment", "t", b"second")
    check_promise(
        "signature" not in answer,
        "without store recover, the replacement store signed the recorded ID for another message",
    )
