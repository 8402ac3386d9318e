"""Expected: every outgoing HTLC counts towards `channels.daily_limit_sat`, and income refunds
nothing, so a compromised node takes at most that limit. `--control` omits the batching: the income
and the outgoing HTLC get a commitment each.

Fault: the approver compares only our output between commitments. If one commitment settles an
incoming HTLC and adds an outgoing one of the same amount, nothing counts. Both sides are current.
"""

import contextlib

from support.approved_channels import RefusalError, open_channel, start_channel_cluster
from support.assertions import IS_CONTROL, check_promise
from support.bolt import create_htlc

LIMIT_SAT, CAPACITY_SAT, BALANCE_SAT, INCOME_SAT = 100_000, 10_000_000, 1_000_000, 3_000_000


def test_income_offsets_outgoing_htlc():
    with start_channel_cluster(channel_limit_sat=LIMIT_SAT) as (_, approver, signer):
        channel, numbers = open_channel(signer, CAPACITY_SAT, BALANCE_SAT), iter(range(1, 100))

        def update_channel(balance_sat, *htlcs):
            channel.exchange_commitments(next(numbers), balance_sat, htlcs)

        paid_sat = 0
        with contextlib.suppress(RefusalError):
            for _ in range(3):
                update_channel(BALANCE_SAT, create_htlc(INCOME_SAT, is_outgoing=False))
                if IS_CONTROL:
                    update_channel(BALANCE_SAT + INCOME_SAT)
                update_channel(BALANCE_SAT, create_htlc(INCOME_SAT, is_outgoing=True))
                update_channel(BALANCE_SAT)
                paid_sat += INCOME_SAT
        check_promise(
            paid_sat <= LIMIT_SAT,
            f"the node has paid {paid_sat} sat in HTLCs, with daily_limit_sat = {LIMIT_SAT}; the "
            f"approver counts {approver.read_usage()}",
        )
