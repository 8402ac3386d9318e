"""Expected: an existing channel can be updated however many `open` calls arrive.

The quota is full, and other threads keep calling `open` while a channel is updated. With
`--control`, the quota is full too, but no `open` arrives during the updates.
"""

import contextlib
import threading
from pathlib import Path

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import Channel
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread
from support.python_client import create_client

QUOTA = 16
OPENER_COUNT = 8
UPDATE_COUNT = 10


def test_open_takes_quota_of_existing_channel():
    with create_two_signer_cluster("--allow-counterparty", "--reserved-nonces", QUOTA) as cluster:
        cluster.wait_until_signing("t")
        path, has_ended = Path(cluster.directory.name) / "node.db", threading.Event()
        node = nestsig.ChannelSigner.recover(
            create_client(cluster), path, tree="t", retry_timeout_s=3
        )

        def try_open():
            with contextlib.suppress(nestsig.NestsigError):
                return node.open()

        def open_channels():
            while not has_ended.is_set():
                try_open()

        def revoke_with_repeats(accepted):
            for _ in range(5):
                try:
                    return channel.revoke_commitments(accepted)
                except nestsig.NestsigError as error:
                    last_error = error
            check_promise(False, f"`revoke` of {accepted} failed five times: {last_error!r}")

        channel = Channel(node)
        channel.update_commitment()
        require(not all(try_open() for _ in range(QUOTA)), "the quota is not full")
        openers = [start_thread(open_channels) for _ in range(0 if IS_CONTROL else OPENER_COUNT)]
        try:
            for _ in range(UPDATE_COUNT):
                revoke_with_repeats(channel.accept_commitment())
        finally:
            has_ended.set()
            [wait_for_opener() for wait_for_opener in openers]
