"""After `ReleaseNonce` has answered `not_found`, the signers must not keep a nonce for that ID.

The coordinator is paused for 1.5 s. The client's reservations end with `outcome_unknown`, and it
then releases their IDs, as docs/payment-channels.md demands. The coordinator resumes and answers
the releases. With `--control`, they are sent after it has resumed.
"""

import collections
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states
from support.cluster import create_two_signer_cluster
from support.processes import read_metric, suspend_process

NONCE_IDS = [f"n{index}" for index in range(20)]


def get_outcome(call, *arguments, **options):
    try:
        call(*arguments, **options)
        return "ok"
    except nestsig.NestsigError as error:
        return type(error).__name__


def test_release_overtakes_reservation():
    def release_nonce(nonce_id):
        for _ in range(5):
            outcome = get_outcome(client.release_nonce, nonce_id, timeout_ms=5000)
            if outcome == "ok" or "NotFound" in outcome:
                break
        return outcome

    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        ThreadPoolExecutor(20) as executor,
    ):
        cluster.wait_until_signing("t")
        [coordinator] = cluster.find_processes("coordinator")
        with nestsig.Client(nestsig.Cluster.load(cluster.cluster_file)) as client:
            client.reserve_nonce("first", tree="t", channel=1)
            client.release_nonce("first")
            suspend_process(coordinator)
            timer = threading.Timer(1.5, os.kill, [coordinator["pid"], signal.SIGCONT])
            timer.start()
            reservations = collections.Counter(
                executor.map(
                    lambda nonce_id: get_outcome(
                        client.reserve_nonce, nonce_id, tree="t", channel=1, timeout_ms=500
                    ),
                    NONCE_IDS,
                )
            )
            require("ok" not in reservations, "expected no reservation to be answered")
            if IS_CONTROL:
                time.sleep(2)
            releases = collections.Counter(executor.map(release_nonce, NONCE_IDS))
            timer.join()
        time.sleep(3)
        held_count = read_metric(
            cluster.find_processes("signer", "a")[0], r'nestsig_issued_nonces\{.*kind="reserved"'
        )
        check_promise(
            held_count == 0,
            f"reservations {dict(reservations)}, releases {dict(releases)}; signer a then "
            f"holds {held_count:.0f}, states {dict(count_states(cluster, NONCE_IDS))}",
        )
