"""Expected: the restart of a group loses no reservation, and `reestablish` replaces only lost
nonces.

10,000 channels of a 30-signer tree reconnect at once, after a restarted group signs again. Every
holder is reachable. `--control` leaves out the burst: 100 channels reconnect at a time.
"""

import asyncio

import pytest

from support.assertions import IS_CONTROL, check_promise
from support.async_channels import Channels
from support.cluster import Cluster
from support.commands import REPOSITORY
from support.processes import get_process, restart_and_wait

CHANNEL_COUNT = 10_000


async def reconnect_channels(cluster):
    channels = Channels(cluster, "large")
    await channels.open_channels(CHANNEL_COUNT)
    restart_and_wait(cluster, get_process(cluster, "regions"))
    cluster.wait_until_signing("large")
    await asyncio.sleep(3)
    return await channels.reestablish_channels(100 if IS_CONTROL else CHANNEL_COUNT)


@pytest.mark.under_load
def test_mass_reconnection_releases_live_nonces():
    with Cluster(REPOSITORY / "topologies/large.toml", "--allow-counterparty") as cluster:
        counts = asyncio.run(reconnect_channels(cluster))
        check_promise(
            not counts["replaced"],
            f"reestablish released {counts['replaced']} of {CHANNEL_COUNT} live reservations",
        )
