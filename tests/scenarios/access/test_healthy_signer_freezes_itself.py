"""Expected: a signer that was never restored does not freeze itself."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import (
    get_process,
    is_ready,
    read_metric,
    reload_process,
    restart_and_wait,
    restart_with,
    stop_process,
    suspend_process,
)

WRITE_COUNT = "nestsig_signer_witness_settings_writes_total.*"
POLICY_EDIT = ('kind = "allow-all"', 'kind = "rules"\ntrees = ["t"]')


def wait_for_writes(signer, expected):
    require(
        wait_until(lambda: is_ready(signer) and read_metric(signer, WRITE_COUNT) >= expected, 15),
        f"the witnesses have not recorded {expected} settings",
    )


def test_predecessor_with_later_clock_freezes_signer():
    """A process's clock is an hour ahead. Later, the witnesses return to their files of then."""
    with create_two_signer_cluster() as cluster:
        signer, witnesses = get_process(cluster, "a"), cluster.find_processes("witness")
        environment = {
            "LD_PRELOAD": str(compile_preload("clock_jump")),
            "CLOCK_JUMP_FILE": str(get_config_path(signer)),
            "CLOCK_JUMP_S": "0" if IS_CONTROL else "3600",
        }
        restart_with(cluster, signer, subprocess.DEVNULL, environment=environment)
        wait_for_writes(signer, 2)
        require(
            wait_until(lambda: read_metric(signer, ".*_witness_settings_saved{") == 2, 15),
            "the witnesses have not saved the settings",
        )
        paths = [get_config_path(witness).with_suffix(".signers") for witness in witnesses]
        old_files = [path.read_text() for path in paths]
        cluster.kill_process(signer)
        for witness, path in zip(witnesses, paths, strict=True):
            cluster.kill_process(witness)
            path.write_text("{}")
            cluster.restart_process(witness)
        replace_text(get_config_path(signer), *POLICY_EDIT)
        cluster.restart_process(signer)
        wait_for_writes(signer, 2)

        for witness, path, text in zip(witnesses, paths, old_files, strict=True):
            cluster.kill_process(witness)
            path.write_text(text)
            cluster.restart_process(witness)
        wait_for_writes(signer, 4)
        check_promise(not read_metric(signer, "nestsig_signer_frozen"), "the signer froze itself")
        restart_and_wait(cluster, signer)
        check_promise(can_sign(cluster, 20), "the next process does not sign")


def test_replicas_with_equal_names_freeze_each_other():
    """Like containers on two hosts, two replicas have one host name, MAC address, `listen` address
    and path. The second one changes its file and stops, and the first one reconnects.
    """
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        replicas = cluster.find_processes("signer", "a")
        first, second = replicas
        paths = [get_config_path(replica) for replica in replicas]
        if subprocess.check_output(["stat", "-c", "%W", paths[0]]).strip() == b"0":
            pytest.skip("needs a file system with creation times")
        first_text = paths[0].read_text()
        for replica, path in zip(replicas, paths, strict=True):
            cluster.kill_process(replica)
            metrics_line = re.search(r"^metrics_listen = .*", path.read_text(), re.MULTILINE)[0]
            text = re.sub(r"(?m)^metrics_listen = .*", metrics_line, first_text)
            directory = Path(shutil.copytree(paths[0].parent, f"{path.parent}-copy"))
            text = re.sub(r"(?m)^listen = .*", 'listen = "127.0.0.1:0"', text)
            (directory / "config.toml").write_text(text)
            replica["config_path"] = directory / "config.toml"
            name = f"{directory}/config.toml" if IS_CONTROL else "/proc/self/cwd/config.toml"
            command = [name if part == str(path) else part for part in replica["command"]]
            require(name in command, "the command has another configuration path")
            replica["pid"] = cluster.spawn(command, cwd=directory).pid
            wait_for_writes(replica, 2)
        replace_text(second["config_path"], *POLICY_EDIT)
        require(reload_process(second), "the reload failed")
        wait_for_writes(second, 4)
        stop_process(second)

        witnesses = cluster.find_processes("witness")
        for witness in witnesses:
            suspend_process(witness)
        require(
            wait_until(lambda: not read_metric(first, "nestsig_signer_witness_connected"), 20),
            "the links to the witnesses stay open",
        )
        for witness in witnesses:
            os.kill(witness["pid"], signal.SIGCONT)
        # A witness reports its record before the incarnation, which readiness needs.
        require(wait_until(lambda: is_ready(first), 20), "the replica does not reconnect")
        check_promise(not read_metric(first, "nestsig_signer_frozen"), "the replica froze itself")
