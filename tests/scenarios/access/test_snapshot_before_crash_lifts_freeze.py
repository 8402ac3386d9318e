"""Expected: a signer that is restored with its memory and disk does not lift a later restriction.

Between the snapshot and the restriction, the signer crashes or its witnesses restart. A restored
machine keeps its process ID and clocks. With `--control`, the signer restarts on its current files.
"""

from pathlib import Path

import pytest

from support.api import can_sign, is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import append_text, get_config_path
from support.processes import get_process, restart_and_wait, set_policy
from support.snapshots import Snapshot


@pytest.mark.parametrize("restriction", ["freeze", "policy"])
def test_snapshot_before_crash_lifts_freeze(restriction):
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "memory_snapshot")
        restart_and_wait(cluster, snapshot.signer)
        if restriction == "freeze":
            snapshot.freeze_signer()
        else:
            # A signal has no result, so its sender watches the metrics.
            snapshot.wait_for_writes(1)
            set_policy(snapshot.signer, 'kind = "rules"\ntrees = []')
            snapshot.wait_for_writes(2)
        require(not is_signed(cluster), "the restriction has no effect")
        snapshot.check_restriction_lasts()


def test_machine_snapshot_before_witness_restart_lifts_freeze():
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "machine_snapshot")
        snapshot.restart_witnesses()
        snapshot.wait_for_writes(2)
        snapshot.freeze_signer()
        snapshot.wait_for_writes(3)
        snapshot.check_restriction_lasts()


def test_snapshot_restores_removed_authority():
    """The signer loads a CA file without one of its CAs, and gets no SIGHUP."""
    with create_two_signer_cluster() as cluster:
        ca_path = get_config_path(get_process(cluster, "a")).with_name("ca.crt")
        own_text, other_directory = ca_path.read_text(), Path(cluster.directory.name) / "other-ca"
        run_setup_command("ca", "create", "--dir", other_directory)
        append_text(ca_path, (other_directory / "ca.crt").read_text())
        snapshot = Snapshot(cluster, "memory_snapshot")
        ca_path.write_text(own_text)
        snapshot.wait_for_writes(2)
        cluster.kill_process(snapshot.signer)
        snapshot.restore_signer()
        check_promise(IS_CONTROL or wait_until(snapshot.is_frozen, 15), "the copy is not frozen")


def test_witnesses_forget_freeze_of_stopped_signer():
    """The witnesses restart after the frozen signer has ended, so only their files know."""
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "machine_snapshot")
        snapshot.freeze_signer()
        cluster.kill_process(snapshot.signer)
        snapshot.restart_witnesses()
        snapshot.restore_signer()
        check_promise(not can_sign(cluster, 30), "the frozen signer signs again")
