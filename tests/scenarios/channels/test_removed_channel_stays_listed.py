"""Expected: once the node has removed all of its channels, `store channels` is empty, which is the
condition of docs/ceremony.md for removing the old tree. That also holds if a signer's restart had
lost their reservations.

With `--control` no signer restarts.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, Ceremony, Channels
from support.concurrency import wait_until


def test_removed_channel_stays_listed() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        channels = Channels(ceremony, 5)
        if not IS_CONTROL:
            ceremony.run_setup_script("192.0.2.13", "nestsig process restart hosts/*/signer.carol")
            require(ceremony.wait_for_signature(), "the tree does not sign after the restart")
            wait_until(lambda: set(ceremony.list_store_channels().values()) == {"lost"}, 15)

        # The channels are force-closed, which needs no reservation.
        for signer in (channels.node, channels.peer):
            for channel in signer.list_channels():
                signer.remove_channel(channel)
        check_promise(
            wait_until(lambda: not ceremony.list_store_channels(), 10, interval_s=1),
            f"removed channels are still listed: {ceremony.list_store_channels()}",
        )
