"""Expected: an honest node and an honest peer can close a channel without pending HTLCs
cooperatively, also after a payment has failed because a signer was down. `--control` omits the
signer's outage, so that the HTLC is committed and then removed.

Fault: the approver keeps the last commitment that it was asked about, even if that was never
signed. The node disconnects after the error, and both sides forget the uncommitted HTLC, as BOLT 2
requires. The approver then refuses every close, and after `shutdown` no further commitment exists.
"""

import os
import signal

import nestsig
from support.approved_channels import (
    CLOSE_KEY,
    PEER_WALLET_KEY,
    RefusalError,
    open_channel,
    start_channel_cluster,
)
from support.assertions import IS_CONTROL, check_promise, require
from support.bolt import create_htlc
from support.concurrency import wait_until
from support.processes import suspend_process

CAPACITY_SAT, BALANCE_SAT, PAYMENT_SAT = 10_000_000, 6_000_000, 20_000


def test_unsent_commitment_blocks_close():
    options = {"channel_limit_sat": 100_000_000, "retry_timeout_s": 1.0}
    with start_channel_cluster(**options) as (cluster, approver, signer):
        channel, number = open_channel(signer, CAPACITY_SAT, BALANCE_SAT), 0
        payment = (1, BALANCE_SAT - PAYMENT_SAT, [create_htlc(PAYMENT_SAT, is_outgoing=True)])
        if IS_CONTROL:
            channel.exchange_commitments(*payment)
            channel.exchange_commitments(number := 2, BALANCE_SAT)
        else:
            [other_signer] = cluster.find_processes("signer", "b")
            suspend_process(other_signer)
            try:
                channel.sign_remote_commitment(*payment)
                require(False, "the tree has signed without the signer b")
            except nestsig.NestsigError:
                os.kill(other_signer["pid"], signal.SIGCONT)

        def can_reconnect():
            try:
                signer.reestablish(number, [channel.id])
                return signer.reserve_spend_nonce(channel.id)
            except nestsig.NestsigError:
                return False

        require(wait_until(can_reconnect, 30), "reestablish fails")
        peer_sat, reason = CAPACITY_SAT - BALANCE_SAT - 2_000, None
        try:
            channel.sign_close([(BALANCE_SAT, CLOSE_KEY), (peer_sat, PEER_WALLET_KEY)])
        except RefusalError:
            reason = approver.read_last_reason()
        check_promise(
            reason is None,
            f"a close that pays our whole balance to a close destination is refused: {reason}",
        )
