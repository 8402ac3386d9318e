"""Expected: new IDs are signed once a wrong system time is corrected.

A store is created and first served with a clock that stays two days ahead for all of `retention_s`.
No client uses a UUIDv7 meanwhile. With `--control`, the clock is correct.
"""

import os
import shutil
import subprocess
from pathlib import Path
from unittest import mock

from records.test_retention_starts_with_clock_ahead import SOURCE
from support.api import create_uuid7, describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory, set_store_options
from support.processes import read_metric, restart_with, stop_process

RETENTION_S = 5


def test_retention_trusts_clock_of_first_start() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator], root = cluster.find_processes("coordinator"), Path(cluster.directory.name)
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", root / "clock.so", "-ldl"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        if not IS_CONTROL:
            (root / "jump").touch()
        stop_process(coordinator)
        shutil.rmtree(get_store_directory(coordinator))
        set_store_options(coordinator, name='"second"', retention_s=RETENTION_S)
        environment = {"LD_PRELOAD": f"{root}/clock.so", "CLOCK_JUMP_FILE": f"{root}/jump"}
        with mock.patch.dict(os.environ, environment):
            run_setup_command("store", "init", "--config", get_config_path(coordinator))
        restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        # A waiting period that began at the start would end meanwhile.
        wait_until(lambda: read_metric(coordinator, "nestsig_store_horizon_seconds") > 1e9, 20)
        restart_with(cluster, coordinator, subprocess.DEVNULL)
        cluster.wait_until_signing("t")
        answer = describe_answer(cluster.sign(create_uuid7(), "t", b"m"))
    check_promise(answer == "signed", f"with the clock corrected, a new ID answers {answer}")
