"""Expected: once `freeze` has named no witness, a restored signer freezes itself before it signs.

With `--control`, the signer restarts on its current files.
"""

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import read_metric, restart_and_wait, suspend_process
from support.snapshots import UNSAVED_WARNING, Snapshot

SAVED_GAUGE = "nestsig_signer_witness_settings_saved"


def test_open_witness_link_hides_later_freeze():
    """The machine is restored at once, so the witnesses may still have the copy's links."""
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "machine_snapshot")
        restart_and_wait(cluster, snapshot.signer)
        snapshot.freeze_signer()
        cluster.kill_process(snapshot.signer)
        snapshot.check_copy_freezes()


def test_second_restore_lifts_freeze():
    """The first copy freezes itself, and must not record its old settings as the latest."""
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "memory_snapshot")
        snapshot.copy_memory()
        snapshot.freeze_signer()
        cluster.kill_process(snapshot.signer)
        snapshot.check_copy_freezes()
        if not IS_CONTROL:
            snapshot.wait_for_writes(2)
        cluster.kill_process(snapshot.signer)
        snapshot.check_copy_freezes()


def test_freeze_hides_witness_that_lacks_it():
    """One witness is paused, and the other cannot write its file. `freeze` names both."""
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "memory_snapshot")
        paused, unwritable = cluster.find_processes("witness")
        path = get_config_path(unwritable).with_suffix(".signers")
        restart_and_wait(cluster, unwritable)
        require(wait_until(lambda: read_metric(snapshot.signer, SAVED_GAUGE) == 2, 15), "not saved")
        path.unlink()
        path.mkdir()
        suspend_process(paused)
        check_promise(can_sign(cluster, 20), "a witness without its file releases no signature")

        names = snapshot.run_freeze().partition(UNSAVED_WARNING)[2]
        check_promise(
            paused["name"] in names and unwritable["name"] in names,
            f"expected a warning with both witnesses, got {names!r}",
        )
        require(read_metric(snapshot.signer, "nestsig_signer_frozen"), "the signer is not frozen")

        path.rmdir()
        gauge = f'nestsig_signer_witness_settings_saved.*"{unwritable["name"]}"'
        check_promise(
            wait_until(lambda: read_metric(snapshot.signer, gauge), 20),
            "the witness does not repeat its write",
        )
