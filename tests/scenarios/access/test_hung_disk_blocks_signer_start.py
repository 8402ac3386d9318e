"""Fault: a signer restarts while the syncs of its volume hang. Reads work.

Expected (docs/security.md, Snapshots): signing continues without `config.version`, as it does when
the write fails. With `--control`, the syncs fail instead.
"""

import errno

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.disk_faults import FaultyDisk
from support.processes import get_process, restart_with


def test_hung_disk_blocks_signer_start():
    with create_two_signer_cluster() as cluster:
        signer = get_process(cluster, "a")
        cluster.wait_until_signing("t")
        get_config_path(signer).with_suffix(".version").unlink()
        disk = FaultyDisk(cluster, signer)
        if IS_CONTROL:
            disk.set_faults(sync_errno=errno.EIO)
        else:
            disk.set_faults(sync_delay_ms=600_000)
        environment = {
            "LD_PRELOAD": str(disk.library),
            "FAULT_CONTROL_FILE": str(disk.control_path),
            "FAULT_JOURNAL_FILE": str(disk.journal_path),
            "FAULT_STORE_DIRECTORY": signer["data_dir"],
        }
        restart_with(cluster, signer, None, environment=environment)
        check_promise(can_sign(cluster, 20), "the restarted signer does not sign")
