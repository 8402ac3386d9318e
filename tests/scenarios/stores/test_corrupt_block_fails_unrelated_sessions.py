"""Fault: one byte of a cold table file of an embedded store changes, and another session in that
file is erased. Each purge then fails on the block and stops RocksDB's writes, and each reopen
starts the purge again, so new sessions fail indefinitely.

Expected: as storage.md states for a corrupt table block, only the calls that need it fail: at least
95% of new sessions are signed. With `--control` no byte changes.
"""

import collections
import time
from pathlib import Path

import pytest

from support.api import create_uuid7, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import sign_at_least
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path, get_store_directory
from support.processes import read_log_tail, restart_with_log

pytestmark = pytest.mark.under_load


def test_corrupt_block_fails_unrelated_sessions():
    with create_two_signer_cluster("--erasure-purge-delay-s", 1) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        # Start-up verifies the first 4 MiB of values, so the store must be larger.
        signed = sign_at_least(cluster, 36_001, rate=3000, duration_s=15)
        cluster.kill_process(coordinator)
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        tables = {
            path: path.read_bytes() for path in get_store_directory(coordinator).glob("*.sst")
        }
        path, signature = next(
            (path, signature)
            for entry in signed[-1000:]
            for path, content in tables.items()
            if (signature := bytes.fromhex(entry["signature"])) in content
        )
        if not IS_CONTROL:
            with open(path, "r+b") as table:
                table.seek(tables[path].index(signature))
                table.write(bytes([signature[0] ^ 1]))
        require(
            "error"
            not in cluster.send_request("DELETE", f"/v1/sessions/{signed[0]['session_id']}"),
            "the erasure failed",
        )
        time.sleep(3)
        cluster.kill_process(coordinator)
        restart_with_log(cluster, coordinator)
        time.sleep(2)
        counts, deadline = collections.Counter(), time.monotonic() + 20
        while time.monotonic() < deadline:
            counts[get_error_code(cluster.sign(create_uuid7(), "t", b"m")) or "signed"] += 1
            time.sleep(0.02)
        status, _ = run_command(
            "store",
            "backup",
            "--config",
            get_config_path(coordinator),
            "--output",
            Path(cluster.directory.name) / "backup",
            timeout=70,
        )
        print(read_log_tail(coordinator, 3))
        check_promise(
            counts["signed"] >= 0.95 * counts.total(),
            f"new sessions during 20 s after a restart: {dict(counts)}; `store backup` exits "
            f"with {status}",
        )
