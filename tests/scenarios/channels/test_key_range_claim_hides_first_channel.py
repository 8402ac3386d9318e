"""Expected: `store channels` lists each channel that its `ChannelSigner` has not removed.

A node of ceed05a4 has two channels. The upgrade restarts a signer, and only the second channel's
peer reconnects. `--control` lets the first channel's peer reconnect instead.
A changed `key_indexes` causes the same claim without ceed05a4.

Fault: the first `reestablish` claims the key range by a released reservation for its first index.
`store channels` takes that release for the removal of the channel with that index.
"""

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import open_channel, recover_signer
from support.channel_service import ChannelService
from support.cluster import create_two_signer_cluster
from support.commands import find_release
from support.concurrency import wait_until
from support.listings import list_channels
from support.processes import get_process, restart_and_wait

RELEASE = find_release("ceed05a4")


def check_list_after_one_reconnection(cluster, fundings, **options):
    """The first of `fundings` has the first key index of the signer's range."""
    [coordinator] = cluster.find_processes("coordinator")
    restart_and_wait(cluster, get_process(cluster, "a"))
    with recover_signer(cluster, **options) as signer:
        require(signer.wait_for_lost_nonces(timeout_s=20), "no loss was reported")
        require(
            wait_until(lambda: list_channels(coordinator) == {0: "lost", 1: "lost"}, 20),
            "the losses were not recorded",
        )
        signer.reestablish(0, [fundings[0 if IS_CONTROL else 1].id])
        listed, expected = list_channels(coordinator), signer.list_channels()
    check_promise(
        list(listed) == expected,
        f"the node has the channels {expected}, and `store channels` prints {listed}",
    )


@pytest.mark.skipif(not RELEASE, reason="NESTSIG_RELEASED_DIR lacks ceed05a4")
def test_key_range_claim_hides_first_channel():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        service = ChannelService(cluster, binary=RELEASE)
        fundings = [service.open_channel()[0] for _ in range(2)]
        service.process.terminate()
        service.process.wait()
        check_list_after_one_reconnection(cluster, fundings)


def test_claim_of_changed_range_hides_its_first_channel():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        with recover_signer(cluster) as signer:
            fundings = [open_channel(signer)[0] for _ in range(2)]
        check_list_after_one_reconnection(cluster, fundings[::-1], key_indexes=range(1, 100))
