"""A reservation whose replica has restarted must be reported as lost, even while another replica of
that signer is down.

Replica 0 of `a` issues the reservations. Replica 1, which holds none, is killed and stays down.
Replica 0 restarts. The coordinator has been connected to both throughout. `nonce watch` must report
the losses within 10 s. With `--control`, replica 1 stays up.
"""

import subprocess
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_nestsig
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import read_metric

NONCE_IDS = [f"n{index}" for index in range(20)]


def test_lost_reservation_stays_unknown():
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        replicas = cluster.find_processes("signer", "a")
        if not IS_CONTROL:
            cluster.kill_process(replicas[1])
        else:
            require(
                run_nestsig("cordon", "--config", get_config_path(replicas[1])).returncode == 0,
                "the cordon failed",
            )
        reserve_nonces(cluster, "t", NONCE_IDS)
        require(
            read_metric(replicas[0], r'nestsig_issued_nonces\{.*kind="reserved"') == len(NONCE_IDS),
            "replica 0 must hold all",
        )
        watcher = cluster.spawn(
            [
                BINARY,
                "nonce",
                "watch",
                "--cluster",
                cluster.cluster_file,
                "--tree",
                "t",
                *NONCE_IDS,
            ],
            subprocess.PIPE,
        )
        time.sleep(1)
        cluster.kill_process(replicas[0])
        cluster.restart_process(replicas[0])
        cluster.wait_until_signing("t")
        has_reported = wait_until(lambda: watcher.poll() is not None, 10)
        states = count_states(cluster, NONCE_IDS)
        check_promise(
            has_reported and states["lost"] == len(NONCE_IDS),
            f"after the restart of their holder the reservations are {dict(states)}; `nonce "
            f"watch` has reported a loss: {has_reported}",
        )
