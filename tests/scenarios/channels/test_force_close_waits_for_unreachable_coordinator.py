"""Expected: a force close needs no nestsig process.

The coordinator is down. A peer has reconnected four times, so four calls of `reestablish` are in
progress, with the default `retry_timeout_s`. `get_commitment_signature` only reads the node's own
storage, and must return within 5 s. `--control` leaves out the reconnections.
"""

import time

from support.assertions import IS_CONTROL, check_promise
from support.channel_node import is_valid_signature, open_channel, recover_signer, try_call
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread

RECONNECTION_COUNT = 4


def test_force_close_waits_for_unreachable_coordinator():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer = recover_signer(cluster)
        funding, sighash, _ = open_channel(signer)
        cluster.kill_process(cluster.find_processes("coordinator")[0])
        for _ in range(0 if IS_CONTROL else RECONNECTION_COUNT):
            start_thread(try_call, signer.reestablish, 0, [funding.id])
            time.sleep(0.25)

        started_at = time.monotonic()
        signature = signer.get_commitment_signature(funding.id, sighash)
        duration_s = time.monotonic() - started_at
        check_promise(is_valid_signature(funding, sighash, signature), "the signature is invalid")
        check_promise(duration_s < 5, f"get_commitment_signature took {duration_s:.1f} s")
