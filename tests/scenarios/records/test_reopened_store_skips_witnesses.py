"""Fault: the disk of an embedded store fails while the coordinator keeps running. The operator
replaces the directory and runs `store restore`. The coordinator, which tries to reopen its store
four times a second, opens the older store without asking its witnesses. It signs a confirmed ID
again, and serves an erased result.

Expected: an older store is refused until `store recover --accept-data-loss`, whenever it is opened.
Argument `snapshot` puts an older copy of the directory in place instead of restoring a backup, and
`replicated` does that on all of three members. With `--control` the coordinators are stopped during
the replacement.
"""

import errno
import signal
import time
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import copy_live_directory, get_config_path, get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import is_ready


@pytest.mark.parametrize("variant", ["default", "replicated", "snapshot"])
def test_reopened_store_skips_witnesses(variant):
    with create_two_signer_cluster(
        "--coordinators", 3 if variant == "replicated" else 1
    ) as cluster:
        members = cluster.find_processes("coordinator")
        disks, stores = (
            [FaultyDisk(cluster, member) for member in members],
            list(map(get_store_directory, members)),
        )
        for disk in disks:
            disk.stop_process()
            disk.start_process()
        require(wait_until(lambda: all(map(is_ready, members)), 20), "not ready")
        require("signature" in cluster.sign("revoked", "t", b"old commitment"), "no signature")
        backup = Path(cluster.directory.name) / "records.backup"
        require(
            run_command(
                "store", "backup", "--config", get_config_path(members[0]), "--output", backup
            )[0]
            == 0,
            "no backup",
        )
        time.sleep(1)
        for store in stores:
            copy_live_directory(store, store.with_name("snapshot"))
        cluster.send_request("DELETE", "/v1/sessions/revoked")
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        time.sleep(2)

        for disk in disks:
            disk.set_faults(sync_errno=errno.EIO, write_errno=errno.EIO)
        cluster.sign("during-the-failure", "t", b"m")
        require(
            wait_until(lambda: not any(map(is_ready, members)), 5),
            "a coordinator is ready on a failed disk",
        )
        time.sleep(2)
        for disk, store in zip(disks, stores, strict=False):
            if IS_CONTROL:
                disk.stop_process()
            store.rename(store.with_name("failed-disk"))
            if variant in ("snapshot", "replicated"):
                store.with_name("snapshot").rename(store)
        time.sleep(0.5)
        for disk in disks:
            disk.set_faults()
        if not stores[0].exists():
            status, output = run_command(
                "store", "restore", "--input", backup, "--directory", stores[0]
            )
            require(status == 0, f"{output}")
        for disk in disks if IS_CONTROL else []:
            disk.start_process()

        is_signed_again = wait_until(
            lambda: "signature" in cluster.sign("payment", "t", b"pay bob"), 6
        )
        is_erased_served = "signature" in cluster.send_request("GET", "/v1/sessions/revoked")
        time.sleep(1)
        disks[0].stop_process(signal.SIGTERM)
        disks[0].start_process()
        is_accepted = wait_until(lambda: is_ready(members[0]), 4)
        check_promise(
            not is_signed_again and (not is_erased_served) and (not is_accepted),
            "without `store recover`: second signature for a confirmed ID: "
            f"{is_signed_again}; erased result served: {is_erased_served};"
            f" older store accepted after a restart: {is_accepted}",
        )
