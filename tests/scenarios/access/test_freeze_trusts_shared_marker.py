"""Fault: if two replicas' configurations share a directory, they share the file `frozen`. `freeze`
takes the other replica's write of that file as the confirmation of the named one, and exits with
status 0 while the named replica keeps signing.

Expected (docs/policy.md, Stop a signer): after status 0, the replica whose configuration was given
is frozen. With `--control`, each configuration has its own directory.
"""

import re
import shutil
import tomllib
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, read_metric, restart_with_log, stop_process


def test_freeze_trusts_shared_marker():
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        first, second = cluster.find_processes("signer", "a")
        first_address = tomllib.loads(get_config_path(first).read_text())["listen"]
        config_path = get_config_path(second)
        if not IS_CONTROL:
            stop_process(second)
            config_path = Path(shutil.copy(config_path, Path(first["data_dir"]) / "second.toml"))
            second["command"] = [BINARY, "signer", "--config", config_path]
            child = restart_with_log(cluster, second)
            if not wait_until(lambda: is_ready(second), 10) and child.poll() is not None:
                return
        descriptor_path = config_path.with_name("descriptor.toml")
        descriptor_path.write_text(
            re.sub(
                r"(?s)addresses = \[.*?\]",
                f'addresses = ["{first_address}"]',
                descriptor_path.read_text(),
            )
        )
        status, output = run_command("freeze", "--config", config_path)
        is_frozen = read_metric(second, "nestsig_signer_frozen") == 1
        stop_process(first)
        signature_count = sum(
            "signature" in cluster.sign(f"after-{index}", "t", b"x", timeout_ms=500)
            for index in range(10)
        )
    check_promise(
        status != 0 or is_frozen,
        f"freeze exited with 0 and printed {output!r}, but the named replica is not frozen, and "
        f"with the other one down {signature_count} of 10 later sessions were signed",
    )
