"""Expected: a node that has crashed before it stored or sent a commitment can still close the
channel cooperatively. `--control` omits the crash, so that the HTLC is committed and then removed.

Fault: after `recover` and `reestablish`, both sides have forgotten the uncommitted HTLC, but the
approver keeps it as pending, and refuses every close.
"""

from pathlib import Path

import nestsig
from support.approved_channels import (
    CLOSE_KEY,
    PEER_WALLET_KEY,
    RefusalError,
    open_channel,
    start_channel_cluster,
)
from support.assertions import IS_CONTROL, check_promise
from support.bolt import create_htlc
from support.python_client import create_client

CAPACITY_SAT, BALANCE_SAT, PAYMENT_SAT = 10_000_000, 6_000_000, 20_000


def test_crash_before_storing_commitment_blocks_close():
    with start_channel_cluster(channel_limit_sat=100_000_000) as (cluster, approver, signer):
        channel, number = open_channel(signer, CAPACITY_SAT, BALANCE_SAT), 0
        payment = (1, BALANCE_SAT - PAYMENT_SAT, [create_htlc(PAYMENT_SAT, is_outgoing=True)])
        channel.sign_remote_commitment(*payment)
        if IS_CONTROL:
            channel.accept_local_commitment(*payment)
            channel.exchange_commitments(number := 2, BALANCE_SAT)
        signer.shut_down()

        path = Path(cluster.directory.name) / "channels.db"
        channel.signer = nestsig.ChannelSigner.recover(create_client(cluster), path, tree="t")
        channel.signer.reestablish(number, [channel.id])
        peer_sat, reason = CAPACITY_SAT - BALANCE_SAT - 2_000, None
        try:
            channel.sign_close([(BALANCE_SAT, CLOSE_KEY), (peer_sat, PEER_WALLET_KEY)])
        except RefusalError:
            reason = approver.read_last_reason()
        check_promise(
            reason is None,
            f"a close that pays our whole balance to a close destination is refused: {reason}",
        )
