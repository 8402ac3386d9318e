"""A short pause of one coordinator must not fail a session that the client library has repeated on
another.

The Python client, with its default settings, sends 300 sessions with reserved nonces per second.
The link to the signer `c` has a round trip of 200 ms. The coordinators are paused in turn for 0.55
s. No process stops and no link closes, so every session must be signed, at the latest by a repeat.
With --control no coordinator is paused.
"""

import asyncio
import collections
import time

import pytest

import nestsig
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.link_proxy import LinkProxy
from support.processes import get_process, pause_process

pytestmark = pytest.mark.under_load

RATE, PAUSE_COUNT = 300, 12
HEX_FIELDS = ("message", "counterparty_key", "counterparty_nonce", "counterparty_partial_signature")


async def complete_session(client, index, body, delay_s=0):
    await asyncio.sleep(delay_s)
    for _ in range(5):
        try:
            await client.sign_with_counterparty(
                f"s{index}",
                **{
                    name: bytes.fromhex(value) if name in HEX_FIELDS else value
                    for name, value in body.items()
                },
            )
            return "signed"
        except (nestsig.NonceLostError, nestsig.FailedError) as error:
            return f"{type(error).__name__}: {str(error).split('; ')[-1]}"
        except (nestsig.OutcomeUnknownError, nestsig.OverloadedError):
            await asyncio.sleep(0.5)
    return "unanswered"


async def pause_coordinators(cluster):
    for index in range(0 if IS_CONTROL else PAUSE_COUNT):
        await pause_process(get_process(cluster, "coordinator", index % 3), 1.45, 0.55)


async def run_load(cluster, bodies):
    async with nestsig.AsyncClient(nestsig.Cluster.load(str(cluster.cluster_file))) as client:
        sessions = (
            complete_session(client, index, body, index / RATE) for index, body in enumerate(bodies)
        )
        _, *outcomes = await asyncio.gather(pause_coordinators(cluster), *sessions)
        # On a busy machine, some sessions have no final answer before the load ends.
        indexes = [index for index, outcome in enumerate(outcomes) if outcome == "unanswered"]
        final_outcomes = [outcome for outcome in outcomes if outcome != "unanswered"]
        for offset in range(0, len(indexes), RATE):
            final_outcomes += await asyncio.gather(
                *(complete_session(client, i, bodies[i]) for i in indexes[offset : offset + RATE])
            )
        return final_outcomes


def test_client_failover_loses_reserved_nonce():
    with Cluster(write_small_topology(), "--allow-counterparty", "--coordinators", 3) as cluster:
        proxy = LinkProxy(cluster)
        link = proxy.route_child(get_process(cluster, "outer"), get_process(cluster, "c"))
        time.sleep(1)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, RATE * PAUSE_COUNT * 2)
        proxy.set_mode([link], "pass", 100)
        outcomes = dict(collections.Counter(asyncio.run(run_load(cluster, bodies))))
    check_promise(set(outcomes) == {"signed"}, f"outcomes of {len(bodies)} sessions: {outcomes}")
