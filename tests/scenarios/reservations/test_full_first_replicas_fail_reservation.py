"""A reservation must succeed while every signer has a replica with free quota.

A tree has 16 signers with two replicas each. The first replicas have equal quotas, so the same
reservation fills all of them, and the second ones are empty. The next reservation must succeed.
With `--control`, the first replicas have room for it.
"""

import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions, reserve_nonce
from support.cluster import Cluster, write_topology
from support.commands import run_command
from support.config import get_config_path
from support.processes import get_process, read_metric

QUOTA, SIGNERS = 50, [f"s{index}" for index in range(16)]


def test_full_first_replicas_fail_reservation():
    with Cluster(
        write_topology(SIGNERS, {}, {"t": SIGNERS}),
        "--allow-counterparty",
        "--reserved-nonces",
        QUOTA,
        "--signer-replicas",
        2,
    ) as cluster:
        cluster.wait_until_signing("t")
        second_replicas = [get_process(cluster, name, 1) for name in SIGNERS]
        config_paths = list(map(get_config_path, second_replicas))
        require(run_command("cordon", "--config", *config_paths)[0] == 0, "cordon failed")
        time.sleep(0.5)
        create_completions(cluster, QUOTA - IS_CONTROL)
        require(run_command("uncordon", "--config", *config_paths)[0] == 0, "uncordon failed")
        time.sleep(1)
        held_count = max(
            read_metric(replica, r'nestsig_issued_nonces\{.*kind="reserved"')
            for replica in second_replicas
        )
        answer = reserve_nonce(cluster, "next")
        check_promise(
            "error" not in answer,
            f"each second replica holds {held_count:.0f} of {QUOTA} reservations; the next "
            f"reservation answers {describe_answer(answer)}",
        )
