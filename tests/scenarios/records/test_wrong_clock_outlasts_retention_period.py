"""Expected: no ID expires early, however long the coordinator's system time is wrong.

Retention is enabled at a start whose clock stays two days ahead for more than `retention_s`. The
store is then restored from a backup, and started with that clock again. With `--control`, the clock
is correct.
"""

import shutil
import subprocess
import time
from pathlib import Path

from records.test_retention_starts_with_clock_ahead import SOURCE
from support.api import create_uuid7, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory, set_store_options
from support.processes import restart_with, stop_process

RETENTION_S = 6


def test_wrong_clock_outlasts_retention_period():
    with create_two_signer_cluster() as cluster:
        [coordinator], root = cluster.find_processes("coordinator"), Path(cluster.directory.name)
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", root / "clock.so", "-ldl"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        if not IS_CONTROL:
            (root / "jump").touch()

        def check_expiry_after_start():
            environment = {"LD_PRELOAD": f"{root}/clock.so", "CLOCK_JUMP_FILE": f"{root}/jump"}
            restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
            cluster.wait_until_signing("t")
            start_time, session_id = time.monotonic(), create_uuid7(time.time())

            def repeat_session():
                return describe_answer(cluster.sign(session_id, "t", b"m"))

            require(wait_until(lambda: repeat_session() == "expired", 25), "the ID never expires")
            age_s = time.monotonic() - start_time
            answer = describe_answer(cluster.sign(create_uuid7(), "t", b"m"))
            check_promise(
                age_s >= RETENTION_S - 0.01 and answer == "signed",
                f"an ID expired after {age_s:.1f} s, and a new one is {answer}",
            )

        set_store_options(coordinator, retention_s=RETENTION_S)
        check_expiry_after_start()

        stop_process(coordinator)
        store, backup = get_store_directory(coordinator), root / "records.backup"
        for arguments in (
            ["backup", "--directory", store, "--output", backup],
            ["restore", "--input", backup, "--directory", store],
            ["recover", "--config", get_config_path(coordinator), "--accept-data-loss"],
        ):
            if arguments[0] == "restore":
                shutil.rmtree(store)
            status, output = run_command("store", *arguments)
            require(status == 0, f"store {arguments[0]} failed: {output}")
        check_expiry_after_start()
