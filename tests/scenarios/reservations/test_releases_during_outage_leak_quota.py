"""Reservations that are released while a signer is unreachable must leave its quota once it
returns.

120,000 channels hold one reservation each. The signer `b` is paused until its link has closed, and
each channel releases its reservation, as it does when it reconnects. After `b` has resumed it must
hold none. With `--control`, `b` resumes before the releases.
"""

import collections
import os
import signal
import time

import pytest

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.channels import reserve_nonces
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import read_metric

pytestmark = pytest.mark.under_load

CHANNEL_COUNT = 120_000
BATCHES = [
    [f"n{index}" for index in range(start, start + 1000)] for start in range(0, CHANNEL_COUNT, 1000)
]


def test_releases_during_outage_leak_quota():
    def count_held_nonces():
        return [
            int(read_metric(signer, r'nestsig_issued_nonces\{.*kind="reserved"'))
            for signer in signers
        ]

    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        signers, states = (
            [cluster.find_processes("signer", name)[0] for name in "ab"],
            collections.Counter(),
        )
        for batch in BATCHES:
            reserve_nonces(cluster, "t", batch)
        os.kill(signers[1]["pid"], signal.SIGSTOP)
        time.sleep(5)
        if IS_CONTROL:
            os.kill(signers[1]["pid"], signal.SIGCONT)
            cluster.wait_until_signing("t")
        for batch in BATCHES:
            results = cluster.send_request(
                "POST",
                "/v1/nonce-batches/release",
                {"nonces": [{"nonce_id": nonce_id} for nonce_id in batch]},
            )["results"]
            states.update(result.get("state") or get_error_code(result) for result in results)
        os.kill(signers[1]["pid"], signal.SIGCONT)
        cluster.wait_until_signing("t")
        wait_until(lambda: not any(count_held_nonces()), 15)
        held_counts = count_held_nonces()
        check_promise(
            not any(held_counts),
            f"the releases answered {dict(states)}; afterwards a holds {held_counts[0]} "
            f"reservations and b holds {held_counts[1]}",
        )
