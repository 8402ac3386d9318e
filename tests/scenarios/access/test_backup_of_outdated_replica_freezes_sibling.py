"""Expected: a replica that is rolled back to older settings stops only itself, also after its
backup is restored. Nobody has run `freeze`.

Trigger: one of two replicas with common witnesses restarts on an older disk, and is backed up while
it is outdated. Its owner stops it, and starts a restore of that backup. With `--control` its disk
is current.
"""

import tomllib

from support.assertions import check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import read_metric, reload_process, restart_with_log, stop_process
from support.signer_replicas import (
    read_witnesses,
    restart_on_older_disk,
    restore_copy,
    sign_for,
    write_witnesses,
)
from support.tables import read_readiness


def add_parent(replica):
    parents = 'parents = ["coordinator"'
    replace_text(get_config_path(replica), parents, parents + ', "other"')
    require(reload_process(replica), "the reload with another parent failed")


def test_backup_of_outdated_replica_freezes_sibling():
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        replica, sibling = cluster.find_processes("signer", "a")
        write_witnesses(sibling, read_witnesses(replica))
        require(reload_process(sibling), "the reload with the common witnesses failed")
        restart_on_older_disk(cluster, replica, lambda: add_parent(replica))
        config_path = restore_copy(cluster, replica)
        stop_process(replica)
        cluster.wait_until_signing("t")
        require(not read_metric(sibling, "nestsig_signer_frozen"), "the sibling is frozen already")

        metrics_address = tomllib.loads(config_path.read_text())["node"]["metrics_listen"]
        restored = {
            "command": [*replica["command"][:-1], str(config_path)],
            "data_dir": str(config_path.parent),
            "metrics_url": f"http://{metrics_address}/metrics",
        }
        restart_with_log(cluster, restored)
        require(wait_until(lambda: read_readiness(restored), 15), "the restore does not start")
        is_frozen = wait_until(lambda: read_metric(sibling, "nestsig_signer_frozen"), 5)
        check_promise(
            not is_frozen, f"the sibling is frozen, and sessions answer {sign_for(cluster, 1)}"
        )
