"""Expected: "A channel moves with its next payment or reconnection" from a cordoned replica.

Step 3 of "Without shared reservations" waits until the cordoned side holds no reservation, and the
manual tells a node to replace a nonce at risk by a reconnection. Every channel here reconnects
through `reestablish`. `--control` moves the channels by a payment instead.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import build_request, open_channel, recover_signer
from support.channels import count_reserved_nonces
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path

CHANNEL_COUNT = 20


def test_reconnection_keeps_cordoned_nonce():
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        signer = recover_signer(cluster)
        channels = [open_channel(signer) for _ in range(CHANNEL_COUNT)]
        replica = max(cluster.find_processes("signer", "a"), key=count_reserved_nonces)
        held_count = count_reserved_nonces(replica)
        require(held_count, "no replica holds a reservation")
        run_setup_command("cordon", "--config", get_config_path(replica))

        for funding, _, nonce in channels:
            if IS_CONTROL:
                signer.revoke(signer.accept_local_commitment(1, [build_request(funding, nonce)]))
            else:
                signer.reestablish(0, [funding.id])
        check_promise(
            wait_until(lambda: not count_reserved_nonces(replica), 10),
            f"after every channel has reconnected, the cordoned replica holds "
            f"{count_reserved_nonces(replica):.0f} of its {held_count:.0f} reservations",
        )
