"""Fault: `store backup --config` reads the directory that the file names now, not the one that the
running coordinator has open. While a changed `store.directory` waits for its restart, every backup
exits with 0 and lacks the sessions since the copy. For a replicated member it first waits until the
running process is current, and then reads the unused copy.

Expected: the backup has every record that was durable at its start, or the command fails. With
`--control` the file is unchanged.
"""

import json
import time
from pathlib import Path

from support.api import is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig, run_setup_command
from support.config import copy_live_directory, get_config_path, get_store_directory
from support.processes import reload_config


def test_backup_reads_stale_directory():
    problems = []
    for coordinator_count in (1, 3):
        with create_two_signer_cluster("--coordinators", coordinator_count) as cluster:
            coordinator, root = (
                cluster.find_processes("coordinator")[0],
                Path(cluster.directory.name),
            )
            cluster.wait_until_signing("t")
            time.sleep(1.5)
            copy_live_directory(get_store_directory(coordinator), root / "large-volume")
            if not IS_CONTROL:
                text = (
                    get_config_path(coordinator)
                    .read_text()
                    .replace('directory = "store"', f'directory = "{root / "large-volume"}"')
                )
                require(reload_config(coordinator, text), "the reload failed")
            session_ids = {f"payment-{index}" for index in range(10)}
            require(
                all(is_signed(cluster, session_id=session_id) for session_id in session_ids),
                "a session was not signed",
            )
            if (
                run_nestsig(
                    "store",
                    "backup",
                    "--config",
                    get_config_path(coordinator),
                    "--output",
                    root / "backup",
                ).returncode
                == 0
            ):
                run_setup_command(
                    "store", "restore", "--input", root / "backup", "--directory", root / "restored"
                )
                restored_ids = {
                    json.loads(line)["id"]
                    for line in run_setup_command(
                        "store", "export", "--directory", root / "restored"
                    ).splitlines()
                }
                if missing_ids := session_ids - restored_ids:
                    problems.append(
                        f"{len(missing_ids)} of 10 with {coordinator_count} coordinators"
                    )
    check_promise(
        not problems,
        f"the backup exited with 0, but lacks acknowledged sessions: {', '.join(problems)}",
    )
