"""Two standby replicas stop, one after the other, during the run of one coordinator process. The
coordinator restarts 16 times, and the first replica returns. The store is then backed up, restored
and recovered without any loss, and the second replica returns.

Expected (docs/storage.md, Bookmarks): `store recover` also voids the bookmarks that precede those
that it collects, so the coordinator keeps signing. With `--control`, the first replica also returns
only after `store recover`.
"""

import shutil

from support.api import is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, get_store_directory
from support.processes import (
    get_process,
    is_ready,
    read_log_tail,
    read_metric,
    restart_with_log,
    stop_process,
    wait_for_link,
)

# A child keeps the bookmarks of this many coordinator processes.
KEPT_BOOKMARK_COUNT = 16


def read_bookmarks(replica):
    path = get_config_path(replica).with_suffix(".bookmarks")
    return path.read_text() if path.exists() else ""


def sign_until_saved(cluster, replica):
    """Sign until `replica` has saved another bookmark."""
    previous = read_bookmarks(replica)
    is_saved = wait_until(lambda: is_signed(cluster) and read_bookmarks(replica) != previous, 15)
    require(is_saved, f"{replica['name']} saved no further bookmark")


def start_coordinator(cluster, coordinator):
    restart_with_log(cluster, coordinator)
    require(wait_until(lambda: is_ready(coordinator), 15), read_log_tail(coordinator))


def test_older_absent_replica_refuses_recovered_store():
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        first, second = (get_process(cluster, name, 1) for name in "ab")
        sign_until_saved(cluster, first)
        stop_process(first)
        for _ in range(2):
            sign_until_saved(cluster, second)
        stop_process(second)
        for _ in range(KEPT_BOOKMARK_COUNT):
            stop_process(coordinator)
            start_coordinator(cluster, coordinator)
            for name in "ab":
                sign_until_saved(cluster, get_process(cluster, name))
        if not IS_CONTROL:
            restart_with_log(cluster, first)
            wait_for_link(coordinator, get_listen_address(first))

        config_path, store = get_config_path(coordinator), get_store_directory(coordinator)
        backup_path = config_path.with_name("records.backup")
        stop_process(coordinator)
        run_setup_command("store", "backup", "--config", config_path, "--output", backup_path)
        shutil.rmtree(store)
        run_setup_command("store", "restore", "--input", backup_path, "--directory", store)
        run_setup_command("store", "recover", "--config", config_path, "--accept-data-loss")
        start_coordinator(cluster, coordinator)
        cluster.wait_until_signing("t")

        for replica in [first, second] if IS_CONTROL else [second]:
            restart_with_log(cluster, replica)
            wait_for_link(coordinator, get_listen_address(replica))
        # A link's bookmarks are checked before any later store operation.
        has_signed = wait_until(lambda: is_signed(cluster), 15)
        check_promise(
            has_signed and not read_metric(coordinator, "nestsig_store_refused"),
            f"the second replica has stopped the coordinator: {read_log_tail(coordinator, 1)}",
        )
