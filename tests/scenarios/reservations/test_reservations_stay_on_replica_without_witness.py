"""Reservations must move to a working replica, as ordinary sessions do.

The witnesses of the first replica of the signer `a` are down. The replicas have disjoint witnesses,
so each signer still has one that works. From 4 s after the fault, every reservation must succeed.
With --control the witnesses of the second replica are down.
"""

import asyncio
import tomllib

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process


async def run_load(cluster):
    [client] = create_clients(cluster)
    reservations = [
        ("PUT", f"/v1/nonces/n{index}", {"tree": "t", "channel": 1}) for index in range(60)
    ]
    return await asyncio.gather(
        send_at_rate(client, 50, create_sessions("s", 600)), send_at_rate(client, 5, reservations)
    )


def test_reservations_stay_on_replica_without_witness():
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        for witness in tomllib.loads(
            get_config_path(get_process(cluster, "a", int(IS_CONTROL))).read_text()
        )["witnesses"]:
            cluster.kill_process(get_process(cluster, witness["name"]))
        sessions, reservations = asyncio.run(run_load(cluster))
    outcomes = count_answers(reservations[20:])
    check_promise(
        set(outcomes) == {"ok"},
        "from 4 s to 12 s after the fault, ordinary sessions: "
        f"{count_answers(sessions[200:])}; reservations: {outcomes}",
    )
