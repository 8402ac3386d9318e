"""Expected: backups and exports work on a nearly full disk, where they read the coordinator's own
files.

The store has more table files than half of the command's `RLIMIT_NOFILE`, and a purge deletes some
while the export waits for its reader. With `--control`, the limit is high.
"""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from support.api import count_signatures, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.concurrency import wait_until
from support.config import get_store_directory
from support.processes import restart_and_wait

MIN_TABLE_COUNT = 36
SESSIONS_PER_TABLE = 40


def test_file_limit_fails_read_of_full_store():
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", root], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", root])
        options = ["--store-dir", Path(root) / "stores", "--erasure-purge-delay-s", 1]
        cluster = stack.enter_context(create_two_signer_cluster(*options))
        [coordinator], session_ids = cluster.find_processes("coordinator"), []
        store = get_store_directory(coordinator)
        while len(list(store.glob("*.sst"))) < MIN_TABLE_COUNT:
            new_ids = [f"{len(session_ids) + index:06}" for index in range(SESSIONS_PER_TABLE)]
            answers = sign_sessions(cluster, new_ids, b"m", 0)
            require(count_signatures(answers) == len(new_ids), f"the sessions answer {answers}")
            session_ids += new_ids
            restart_and_wait(cluster, coordinator)
        with open(Path(root) / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(root).free - (14 << 20))

        table_paths = list(store.glob("*.sst"))
        file_limit = 1024 if IS_CONTROL else 2 * len(table_paths)
        export = subprocess.Popen(
            ["prlimit", f"--nofile={file_limit}", BINARY, "store", "export", "--directory", store],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        stack.callback(export.kill)
        lines = [export.stdout.readline()]
        for session_id in session_ids[::SESSIONS_PER_TABLE]:
            answer = cluster.send_request("DELETE", f"/v1/sessions/{session_id}")
            require("error" not in answer, f"the erasure answers {answer}")
        require(
            wait_until(
                lambda: sum(path.exists() for path in table_paths) < MIN_TABLE_COUNT / 2, 15
            ),
            "no purge",
        )
        lines += export.stdout.readlines()
        exported_count = sum('"signature"' in line and '"id":"0' in line for line in lines)
        check_promise(
            export.wait() == 0 and exported_count >= len(session_ids),
            f"the export has {exported_count} of {len(session_ids)} sessions: {lines[-1]}",
        )
