"""Expected: a watcher keeps running while only one of three coordinators rejects its tree.

The operator grants the tree `t` to the client one coordinator at a time, and the last has not been
reloaded yet. A signer then restarts. With `--control`, all three have the grant.
"""

import time

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonces
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.processes import reload_process, restart_and_wait
from support.python_client import create_client

# A watcher gives each coordinator 128 consecutive reservations.
NONCE_IDS = [f"n{index}" for index in range(3 * 128)]


def test_watcher_fails_on_one_rejection():
    topology = write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "old": ["a", "c"]})
    with Cluster(topology, "--allow-counterparty", "--coordinators", 3) as cluster:
        cluster.wait_until_signing("t")
        for offset in range(0, len(NONCE_IDS), 64):
            reserve_nonces(cluster, "t", NONCE_IDS[offset : offset + 64])
        if not IS_CONTROL:
            coordinator = cluster.find_processes("coordinator")[-1]
            path = get_config_path(coordinator)
            replace_text(path, "[[clients]]\n", '[[clients]]\ntrees = ["old"]\n')
            require(reload_process(coordinator), "the reload failed")

        with create_client(cluster) as client:
            watcher, lost_ids, error = nestsig.NonceWatcher(client, "t"), set(), None
            for nonce_id in NONCE_IDS:
                watcher.track_nonce(nonce_id)
            try:
                require(not watcher.wait_for_losses(timeout_s=5), "a reservation is already lost")
                restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
                deadline = time.monotonic() + 30
                while len(lost_ids) < len(NONCE_IDS) and time.monotonic() < deadline:
                    lost_ids.update(watcher.wait_for_losses(timeout_s=1))
            except nestsig.NestsigError as raised:
                error = raised
    check_promise(
        lost_ids == set(NONCE_IDS),
        f"the watcher reported {len(lost_ids)} of {len(NONCE_IDS)} losses, and raised {error!r}",
    )
