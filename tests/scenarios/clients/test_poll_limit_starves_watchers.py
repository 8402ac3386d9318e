"""Expected: a watcher reports a loss while its identity is at the limit of 1,024 long polls.

Those polls are for another tree, so the restart of signer `a` ends none of them. With `--control`
there are 900.
"""

import asyncio

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.processes import restart_and_wait
from support.python_client import LossCollector, create_client

POLL_COUNT = 900 if IS_CONTROL else 1100


def check_watcher(cluster):
    with create_client(cluster) as client:
        watcher = nestsig.NonceWatcher(client, "t")
        collector = LossCollector(watcher)
        watcher.reserve_nonce("n1", channel=1, timeout_ms=10_000)
        # The watcher's first query would find the loss without a poll, so the restart follows it.
        require(not wait_until(lambda: collector.lost_ids, 3), "the reservation is already lost")
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        check_promise(
            wait_until(lambda: collector.lost_ids, 20),
            "the watcher has not reported the loss 20 s after the restart",
        )


async def hold_polls(cluster):
    async with nestsig.AsyncClient(nestsig.Cluster.load(cluster.cluster_file)) as client:
        epoch = await client.get_nonce_epoch("other")
        has_reached_limit = asyncio.Event()

        async def repeat_poll(epoch):
            while True:
                try:
                    epoch = await client.get_nonce_epoch("other", known_epoch=epoch, wait_ms=60_000)
                except nestsig.OverloadedError:
                    has_reached_limit.set()
                    await asyncio.sleep(0.2)

        polls = [asyncio.create_task(repeat_poll(epoch)) for _ in range(POLL_COUNT)]
        if not IS_CONTROL:
            await asyncio.wait_for(has_reached_limit.wait(), 20)
        await asyncio.to_thread(check_watcher, cluster)
        require(not any(poll.done() for poll in polls), "a poll has failed")
        for poll in polls:
            poll.cancel()


def test_poll_limit_starves_watchers():
    topology = write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "other": ["b", "c"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        cluster.wait_until_signing("other")
        asyncio.run(hold_polls(cluster))
