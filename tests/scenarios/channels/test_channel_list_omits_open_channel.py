"""Expected: `store channels` lists each channel that its `ChannelSigner` has not removed.

A signer restarts, the node's watcher finds the loss, and the channel's peer stays offline for
`retention_s`. `--control` omits the restart.
"""

from pathlib import Path

import nestsig
from support.api import start_retention_clock, wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channel_node import Channel
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.listings import list_channels
from support.processes import get_process, restart_and_wait
from support.python_client import create_client

RETENTION_S = 10


@known_issue
def test_channel_list_omits_open_channel():
    with create_two_signer_cluster("--allow-counterparty", "--retention-s", RETENTION_S) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        cluster.wait_until_signing("t")
        wait_for_horizon(cluster, coordinator)
        path = Path(cluster.directory.name) / "node.db"
        node = nestsig.ChannelSigner.recover(create_client(cluster), path, tree="t")
        channel = Channel(node)
        channel.update_commitment()
        index = channel.funding.id.channel
        require(index in list_channels(coordinator), "the new channel is not listed")
        if not IS_CONTROL:
            restart_and_wait(cluster, get_process(cluster, "a"))
            require(node.wait_for_lost_nonces(timeout_s=20) == [index], "no loss was reported")

        def is_omitted():
            start_retention_clock(cluster)
            return index not in list_channels(coordinator)

        has_omission = wait_until(is_omitted, 2 * RETENTION_S, 1)
        require(node.list_channels() == [index], "the node has no channel")
        check_promise(not has_omission, f"`store channels` prints {list_channels(coordinator)}")
