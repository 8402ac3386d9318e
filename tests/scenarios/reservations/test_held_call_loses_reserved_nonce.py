"""Expected: a reconnection to the coordinator loses no reservation whose session had not started.

The tree needs about 200 ms per session, a tenth of the default timeout. The client's connection is
down for 2.5 s, while the channel node starts sessions with reserved nonces. No signer, group,
witness or coordinator fails. The node repeats each call after `outcome_unknown` or `overloaded`, as
docs/payment-channels.md says. Every session must be signed. With `--control` the connection is down
for 1 s, so that every held call is sent with at least half of its timeout.
"""

import asyncio
import collections
import time
from urllib.parse import urlparse

from coincurve import PrivateKey

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.link_proxy import LinkProxy
from support.processes import get_process
from support.tcp_proxy import TcpProxy, parse_port

SESSION_COUNT, OUTAGE_S = 100, 1 if IS_CONTROL else 2.5
FIELDS = {
    "tree": "t",
    "message": bytes(32),
    "channel": 1,
    "taproot": "bip86",
    "counterparty_key": PrivateKey().public_key.format(),
    "counterparty_nonce": PrivateKey().public_key.format() + PrivateKey().public_key.format(),
}


async def complete_session(client, index):
    await asyncio.sleep(index * OUTAGE_S / SESSION_COUNT)
    for _ in range(10):
        try:
            await client.sign_with_counterparty(f"s{index}", nonce_id=f"n{index}", **FIELDS)
            return "signed"
        except (nestsig.OutcomeUnknownError, nestsig.OverloadedError):
            continue
        except nestsig.NestsigError as error:
            return f"{error.code} " + " ".join(
                f"{'/'.join(culprit.path)}:{culprit.reason}" for culprit in error.culprits
            )
    return "unresolved"


async def run_sessions(settings, proxy):
    async with nestsig.AsyncClient(settings) as client:
        results = await client.reserve_nonces(
            {f"n{index}": 1 for index in range(SESSION_COUNT)}, tree="t", timeout_ms=10000
        )
        require(
            all(isinstance(result, nestsig.Reservation) for result in results.values()),
            "a reservation failed",
        )
        proxy.set_mode("drop")
        await asyncio.sleep(0.2)
        asyncio.get_running_loop().call_later(OUTAGE_S, proxy.set_mode, "forward")
        return collections.Counter(
            await asyncio.gather(
                *(complete_session(client, index) for index in range(SESSION_COUNT))
            )
        )


def test_held_call_loses_reserved_nonce():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        link_proxy = LinkProxy(cluster)
        link_proxy.route_child(get_process(cluster, "coordinator"), get_process(cluster, "a"), 100)
        time.sleep(2)
        cluster.wait_until_signing("t")
        proxy = TcpProxy(parse_port(urlparse(cluster.info["coordinators"][0]["grpc_url"]).netloc))
        settings = nestsig.Cluster.load(cluster.cluster_file)
        settings = nestsig.Cluster(
            [f"https://{proxy.address}"],
            settings.ca,
            settings.certificate,
            settings.key,
            settings.trees,
        )
        outcomes = asyncio.run(run_sessions(settings, proxy))
    check_promise(
        outcomes == {"signed": SESSION_COUNT}, f"after the client's reconnection: {dict(outcomes)}"
    )
