"""Expected: a peer alone cannot use up `channels.daily_limit_sat`, which all channels share. After
it has offered HTLCs that all failed, our balances are unchanged, and other channels still pay and
receive. `--control` omits the peer's HTLCs.

Fault: the opener's output pays 172 weight units of fee per HTLC, the approver counts that as a
decrease, and nothing refunds it. A receiver cannot decline a valid HTLC: it can only fail it once
both commitments contain it.
"""

from support.approved_channels import RefusalError, open_channel, start_channel_cluster
from support.assertions import IS_CONTROL, check_promise
from support.bolt import create_htlc

LIMIT_SAT, CAPACITY_SAT, BALANCE_SAT = 1_000_000, 10_000_000, 6_000_000


def test_incoming_htlcs_exhaust_channel_limit():
    with start_channel_cluster(channel_limit_sat=LIMIT_SAT) as (_, approver, signer):
        first, second, third = (
            open_channel(signer, CAPACITY_SAT, BALANCE_SAT, is_opener=True) for _ in range(3)
        )
        # At 10 sat/vB, each HTLC counts 430 sat.
        for index, htlc_count in enumerate([] if IS_CONTROL else [483, 483, 483, 483, 393]):
            htlcs = [create_htlc(400, is_outgoing=False) for _ in range(htlc_count)]
            for number, pending in ((2 * index + 1, htlcs), (2 * index + 2, [])):
                first.accept_local_commitment(number, BALANCE_SAT, pending)
                first.sign_remote_commitment(number, BALANCE_SAT, pending)

        usage, refusals = approver.read_usage(), {}
        try:
            second.accept_local_commitment(1, BALANCE_SAT, [create_htlc(50_000, False)])
        except RefusalError:
            refusals["an incoming payment"] = approver.read_last_reason()
        try:
            third.sign_remote_commitment(1, BALANCE_SAT - 1_000, [create_htlc(1_000, True)])
        except RefusalError:
            refusals["an outgoing payment"] = approver.read_last_reason()
        check_promise(
            not refusals,
            f"no balance has changed, but the approver counts {usage}, and refuses on other "
            f"channels: {refusals}",
        )
