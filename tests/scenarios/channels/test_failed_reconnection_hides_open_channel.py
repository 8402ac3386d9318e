"""Expected: `store channels` lists every open channel, also one whose peer reconnected while a
signer was stopped, so that `reestablish` failed. An empty list tells the owners to remove the tree.

With `--control` no peer reconnects during the outage.
"""

import contextlib

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, Ceremony, Channels
from support.concurrency import start_thread


def reestablish_channel(signer, funding):
    with contextlib.suppress(nestsig.NestsigError):
        signer.reestablish(0, [funding.id])


def test_failed_reconnection_hides_open_channel() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        channels = Channels(ceremony, 5)
        expected = set(channels.node.list_channels())
        require(expected <= set(ceremony.list_store_channels()), "a new channel is not listed")

        ceremony.run_setup_script("192.0.2.13", "nestsig process stop hosts/*/signer.carol")
        if not IS_CONTROL:
            threads = [
                start_thread(reestablish_channel, channels.node, ours)
                for ours, _ in channels.fundings
            ]
            for wait_for_result in threads:
                wait_for_result()
        ceremony.run_setup_script("192.0.2.13", "nestsig process start hosts/*/signer.carol")
        require(ceremony.wait_for_signature(), "the tree does not sign after the restart")

        require(set(channels.node.list_channels()) == expected, "the node has removed a channel")
        missing = expected - set(ceremony.list_store_channels())
        check_promise(
            not missing, f"{len(missing)} of {len(expected)} open channels are not listed"
        )
