"""Expected: sessions with nonces at a healthy replica sign while those at its dead sibling fail.

The first replica of `a` is killed with 12,000 reservations. Their sessions arrive at 2,000/s with a
timeout of 5 s, beside 50 sessions/s with nonces that were reserved after the kill.
With `--control`, that timeout is 500 ms, so a tenth as many sessions wait concurrently.
"""

import asyncio
import collections
import os
import time

import pytest

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.musig import Counterparty
from support.processes import get_process, read_metric

DURATION_S, STALE_RATE, HEALTHY_RATE = 6, 2000, 50
STALE_TIMEOUT_MS, HEALTHY_TIMEOUT_MS = 500 if IS_CONTROL else 5000, 2000


async def reserve_nonces(client, prefix, count):
    channels = {f"{prefix}{index}": 1 for index in range(count)}
    results = await client.reserve_nonces(channels, tree="t", timeout_ms=30000)
    errors = [result for result in results.values() if not isinstance(result, nestsig.Reservation)]
    require(not errors, f"{len(errors)} reservations failed: {errors[:1]}")
    return list(results)


async def send_sessions(client, nonce_ids, rate, timeout_ms):
    """Start one session per nonce ID at `rate` per second. Return the count of each outcome."""
    counterparty = Counterparty()

    async def send_session(nonce_id):
        try:
            await client.sign_with_counterparty(
                nonce_id,
                tree="t",
                channel=1,
                message=bytes(32),
                taproot="bip86",
                nonce_id=nonce_id,
                counterparty_key=counterparty.KEY,
                counterparty_nonce=b"".join(counterparty.nonce),
                timeout_ms=timeout_ms,
            )
        except nestsig.NestsigError as error:
            return error.code
        return "signed"

    started_at, tasks = time.monotonic(), []
    for index, nonce_id in enumerate(nonce_ids):
        await asyncio.sleep(started_at + index / rate - time.monotonic())
        tasks.append(asyncio.create_task(send_session(nonce_id)))
    return collections.Counter(await asyncio.gather(*tasks))


async def run_sessions(cluster):
    replica = get_process(cluster, "a")
    async with nestsig.AsyncClient(nestsig.Cluster.load(cluster.cluster_file)) as client:
        stale_ids = await reserve_nonces(client, "stale", STALE_RATE * DURATION_S)
        held_count = read_metric(replica, r'nestsig_issued_nonces.*kind="reserved"')
        require(held_count == len(stale_ids), f"the first replica holds {held_count} nonces")
        cluster.kill_process(replica)
        await asyncio.to_thread(cluster.wait_until_signing, "t")
        healthy_ids = await reserve_nonces(client, "healthy", HEALTHY_RATE * DURATION_S)
        return await asyncio.gather(
            send_sessions(client, stale_ids, STALE_RATE, STALE_TIMEOUT_MS),
            send_sessions(client, healthy_ids, HEALTHY_RATE, HEALTHY_TIMEOUT_MS),
        )


@pytest.mark.skipif(os.cpu_count() < 32, reason="it needs four cores that nothing else slows")
@pytest.mark.under_load
def test_dead_replica_blocks_reservations_of_sibling() -> None:
    with create_two_signer_cluster("--signer-replicas", 2, "--allow-counterparty") as cluster:
        stale_outcomes, healthy_outcomes = asyncio.run(run_sessions(cluster))
    check_promise(
        healthy_outcomes.keys() == {"signed"},
        f"healthy replica: {dict(healthy_outcomes)}; dead replica: {dict(stale_outcomes)}",
    )
