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
from support.commands import run_setup_command
from support.concurrency import wait_until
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

        def run_cordon_command(command, cordoned_count):
            run_setup_command(command, "--config", *config_paths)
            coordinator, metric = get_process(cluster, "coordinator"), "nestsig_child_cordoned"
            is_known = wait_until(lambda: read_metric(coordinator, metric) == cordoned_count, 10)
            require(is_known, f"the coordinator does not report {cordoned_count} cordons")

        run_cordon_command("cordon", len(SIGNERS))
        create_completions(cluster, QUOTA - IS_CONTROL)
        run_cordon_command("uncordon", 0)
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
