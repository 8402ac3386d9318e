"""Fault: a migration backs up a stopped member of a replicated store, which lacks the records that
the others confirmed after it had stopped.

Expected: no backup of it succeeds unless the operator accepts the loss. Once the members run, its
backup has every confirmed record.
"""

from pathlib import Path

from support.assertions import check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.processes import restart_with_log, stop_process


def test_migration_from_stopped_member_loses_records():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        root, members = Path(cluster.directory.name), cluster.find_processes("coordinator")
        stop_process(members[0])
        require(
            wait_until(lambda: "signature" in cluster.sign("payment", "t", b"x", 2), 30),
            "no failover",
        )
        for member in members[1:]:
            stop_process(member)

        def run_backup(name, *arguments):
            return run_command("store", "backup", *arguments, "--output", root / name)

        by_config = ["--config", get_config_path(members[0])]
        by_directory = ["--directory", get_store_directory(members[0])]
        for arguments in (by_config, by_directory):
            status, output = run_backup("stale", *arguments)
            check_promise(status != 0, f"a backup lacks a confirmed record: {output}")
        status, output = run_backup("accepted", *by_directory, "--accept-data-loss")
        check_promise(status == 0, output)

        for member in members:
            restart_with_log(cluster, member)
        require(
            wait_until(lambda: "signature" in cluster.sign("payment", "t", b"x"), 30),
            "the store did not return",
        )
        _, output = run_backup("current", *by_config)
        check_promise("Wrote 1 records" in output, output)
