"""Expected (`store recover --help`: "If the store has every commit that a client has seen, nothing
else changes"; B5): a backup of a crashed coordinator's intact store loses no confirmed session, and
closes no ID.

Fault: the coordinator is killed while it syncs an erasure, as in a channel update. The operator
backs up the stopped store, and puts that into service with `store revert`. `--control` leaves out
the erasure.
"""

import re

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import start_thread, wait_until
from support.config import get_config_path, get_store_directory, set_store_options
from support.disk_faults import FaultyDisk
from support.processes import is_ready
from support.recovery import create_backup, delete_store
from support.store_witnesses import start_processes


def start_erasure(cluster, coordinator, disk):
    """Return once the erasure is in the write-ahead log, and its sync has not ended."""

    def count_mentions():
        paths = get_store_directory(coordinator).glob("*.log")
        return sum(path.read_bytes().count(b"revoked") for path in paths)

    initial_count = count_mentions()
    disk.set_faults(sync_delay_ms=10_000)
    start_thread(cluster.send_request, "DELETE", "/v1/sessions/revoked")
    require(wait_until(lambda: count_mentions() > initial_count, 5), "no erasure was written")


def test_complete_backup_after_crash_loses_records():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk = FaultyDisk(cluster, coordinator)
        disk.start_process()
        require(wait_until(lambda: is_ready(coordinator), 15), "the coordinator is not ready")
        sign_until_recorded(cluster, "revoked")
        signature = sign_until_recorded(cluster, "current")
        if not IS_CONTROL:
            start_erasure(cluster, coordinator, disk)
        disk.stop_process()

        backup_path = create_backup(coordinator)
        delete_store(coordinator)
        revert = ("store", "revert", "--config", get_config_path(coordinator), "--accept-data-loss")
        output = run_setup_command(*revert, "--input", backup_path)
        if match := re.search("repeated_erasures = (.*)", output):
            set_store_options(coordinator, repeated_erasures=match[1])
        start_processes(cluster, [coordinator])
        current, new = (cluster.sign(i, "t", b"m") for i in ("current", "new"))
    check_promise(
        current.get("signature") == signature and "signature" in new,
        f"the confirmed session answers {describe_answer(current)}, and a new one "
        f"{describe_answer(new)}, after: {output!r}",
    )
