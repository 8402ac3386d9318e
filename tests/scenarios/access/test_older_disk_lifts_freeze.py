"""Expected (docs/policy.md, Stop a signer): a restriction that every witness has saved lasts until
its owner lifts it.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, find_release, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import (
    get_process,
    is_ready,
    read_metric,
    reload_config,
    reload_process,
    restart_and_wait,
    set_policy,
    stop_process,
)
from support.snapshots import Snapshot

NARROW_POLICY = 'kind = "rules"\nchannels = [{ first = 7, last = 7 }]'


def wait_until_saved(signer):
    def is_saved():
        return is_ready(signer) and read_metric(signer, ".*_witness_settings_saved{") == 2

    require(wait_until(is_saved, 15, interval_s=0.01), "the witnesses have not saved the settings")


def replace_files(signer, source):
    directory = Path(signer["data_dir"])
    for path in directory.iterdir():
        path.unlink()
    shutil.copytree(source, directory, dirs_exist_ok=True)


@pytest.mark.parametrize("restriction", ["freeze", "marker", "policy"])
def test_older_disk_lifts_freeze(restriction):
    """The signer and its witnesses restart, the signer on an earlier copy of its files. With
    `--control`, it keeps its current files.
    """
    with create_two_signer_cluster() as cluster:
        signer = get_process(cluster, "a")
        cluster.wait_until_signing("t")
        copy = shutil.copytree(signer["data_dir"], Path(cluster.directory.name) / "copy")
        if restriction == "freeze":
            run_setup_command("freeze", "--config", get_config_path(signer))
        elif restriction == "marker":
            get_config_path(signer).with_name("frozen").touch()
            require(reload_process(signer), "the reload failed")
        else:
            set_policy(signer, NARROW_POLICY)
        wait_until_saved(signer)
        stop_process(signer)
        for witness in cluster.find_processes("witness"):
            restart_and_wait(cluster, witness)
        if not IS_CONTROL:
            replace_files(signer, copy)
        cluster.restart_process(signer)
        check_promise(not can_sign(cluster, 4), "the restricted signer signs again")
        require(reload_config(signer, (copy / "config.toml").read_text()), "the reload failed")
        run_setup_command("unfreeze", "--config", get_config_path(signer))
        check_promise(can_sign(cluster, 10), "the owner cannot resume the signer")
        restart_and_wait(cluster, signer)
        check_promise(can_sign(cluster, 10), "the resumption ends with the process")


def test_restarts_evict_frozen_register():
    """A sibling starts 256 times, each time with another identity, before the snapshot of the
    frozen signer is restored. With `--control`, the signer restarts on its current files.
    """
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "machine_snapshot")
        signer, directory = snapshot.signer, snapshot.config_path.parent
        snapshot.freeze_signer()
        cluster.kill_process(signer)
        for index in range(256):
            copy = shutil.copytree(directory, directory.with_name(f"replica-{index}"))
            replica = cluster.spawn([BINARY, "signer", "--config", copy / "config.toml"])
            wait_until_saved(signer)
            replica.kill()
            replica.wait()
            shutil.rmtree(copy)
        snapshot.check_copy_freezes()


def test_edit_during_start_hides_policy_change():
    """The owner narrows the policy while the signer decrypts its key. A snapshot precedes the
    SIGHUP that applies it, and is restored. With `--control`, the signer restarts instead.
    """
    with create_two_signer_cluster() as cluster:
        signer = get_process(cluster, "a")
        config_path = get_config_path(signer)
        identity_path = config_path.with_name("identity.key")
        identity = identity_path.read_text()
        identity_path.unlink()
        os.mkfifo(identity_path, 0o600)

        def edit_during_decryption():
            with identity_path.open("w") as pipe:
                replace_text(config_path, 'kind = "allow-all"', NARROW_POLICY)
                pipe.write(identity)
            identity_path.unlink()
            identity_path.touch(0o600)
            identity_path.write_text(identity)

        snapshot = Snapshot(cluster, "machine_snapshot", edit_during_decryption)
        require(reload_process(signer), "the policy is invalid")
        wait_until_saved(signer)
        cluster.kill_process(signer)
        snapshot.restore_signer()
        check_promise(not can_sign(cluster, 8), "the restored signer has its earlier policy")


@pytest.mark.skipif(not find_release("21bc6881"), reason="needs an earlier release")
@pytest.mark.parametrize("restore", ["memory", "disk"])
def test_upgraded_witnesses_forget_freeze(restore):
    """Witnesses of 21bc6881 save a freeze of `a`, and are upgraded. Then its earlier memory
    returns, or it is upgraded on its earlier disk. `b` is never upgraded.
    """
    cluster = create_two_signer_cluster()
    cluster.command[0] = find_release("21bc6881")
    with cluster:
        snapshot = Snapshot(cluster, "machine_snapshot")
        signer = snapshot.signer
        command = [cluster.command[0], "freeze", "--config", snapshot.config_path]
        output = subprocess.run(command, capture_output=True, text=True, check=True)
        require(not output.stderr, output.stderr)
        cluster.kill_process(signer)
        for witness in cluster.find_processes("witness"):
            witness["command"][0] = BINARY
            for _ in range(2):
                restart_and_wait(cluster, witness)
                time.sleep(0.5)
        if restore == "memory":
            snapshot.check_copy_freezes()
            snapshot.config_path.with_name("frozen").unlink()
            require(reload_process(signer), "the reload failed")
        else:
            os.kill(snapshot.copy_pids.pop(), signal.SIGKILL)
            snapshot.config_path.with_name("frozen").unlink()
            replace_text(snapshot.config_path, "[node]\n", "[node]\ntest_cluster = true\n")
            signer["command"][0] = BINARY
            cluster.restart_process(signer)
            check_promise(not can_sign(cluster, 4), "the frozen signer signs again")
            check_promise(snapshot.is_frozen(), "the signer is not frozen")
            run_setup_command("unfreeze", "--config", snapshot.config_path)
        check_promise(can_sign(cluster, 20), "the upgraded witnesses do not serve both releases")
