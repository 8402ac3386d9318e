"""Expected: beside a running coordinator that refuses its embedded store, `store export` and `store
backup` read that store, or fail at once with the cause. These are the commands with which an
operator inspects and saves the store before accepting a loss.

Trigger: the coordinator runs on an older copy of its store. With `--control` it runs on the current
one.
"""

import shutil
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.concurrency import wait_until
from support.config import copy_live_directory, get_config_path, get_store_directory
from support.processes import read_metric, restart_with_log, wait_for_store_check

TIMEOUT_S = 20


def test_export_hangs_on_refused_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, config = get_store_directory(coordinator), get_config_path(coordinator)
        require("signature" in cluster.sign("earlier", "t", b"m"), "no signature")
        time.sleep(1)
        copy_live_directory(store, store.with_name("copy"))
        require("signature" in cluster.sign("later", "t", b"m"), "no signature")
        time.sleep(1)
        cluster.kill_process(coordinator)
        if not IS_CONTROL:
            shutil.rmtree(store)
            store.with_name("copy").rename(store)
        restart_with_log(cluster, coordinator)
        time.sleep(2)
        wait_for_store_check(coordinator)
        require(
            read_metric(coordinator, "nestsig_store_refused") == (not IS_CONTROL),
            "unexpected nestsig_store_refused",
        )
        commands = {
            "export": cluster.spawn([BINARY, "store", "export", "--directory", store]),
            "backup": cluster.spawn(
                [
                    BINARY,
                    "store",
                    "backup",
                    "--config",
                    config,
                    "--output",
                    store.with_name("records.backup"),
                ]
            ),
        }
        has_finished = wait_until(
            lambda: all(command.poll() is not None for command in commands.values()), TIMEOUT_S
        )
        check_promise(
            has_finished,
            "; ".join(
                f"{name}: "
                + (
                    f"no result within {TIMEOUT_S} s"
                    if command.poll() is None
                    else f"exit status {command.returncode}"
                )
                for name, command in commands.items()
            ),
        )
