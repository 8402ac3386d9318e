"""Expected: a compromised node without a peer's help takes at most `channels.daily_limit_sat` per
day, and a close pays our latest balance to a close destination. `--control` omits the trigger: the
node keeps having its own commitments signed.

Fault: the approver measures from the smaller of the two sides' outputs, and one side may be
arbitrarily old. The peer never sees the signature of our own commitment, so a node can stop asking
for it. All that the channel receives from then on leaves with a count of 0.
"""

import contextlib

from support.approved_channels import (
    PEER_WALLET_KEY,
    THIEF_KEY,
    RefusalError,
    open_channel,
    start_channel_cluster,
)
from support.assertions import IS_CONTROL, check_promise
from support.bolt import create_htlc

LIMIT_SAT, CAPACITY_SAT, INCOME_SAT = 100_000, 10_000_000, 3_000_000


def test_stale_local_commitment_hides_payments():
    with start_channel_cluster(channel_limit_sat=LIMIT_SAT) as (_, approver, signer):
        channel, numbers = open_channel(signer, CAPACITY_SAT, 0), iter(range(1, 100))
        update = channel.exchange_commitments if IS_CONTROL else channel.sign_remote_commitment

        def receive_payment():
            update(next(numbers), 0, [create_htlc(INCOME_SAT, is_outgoing=False)])
            update(next(numbers), INCOME_SAT)

        paid_sat = closed_sat = 0
        with contextlib.suppress(RefusalError):
            receive_payment()
            for _ in range(3):
                update(next(numbers), 0, [create_htlc(INCOME_SAT, is_outgoing=True)])
                paid_sat += INCOME_SAT
                update(next(numbers), 0)
                receive_payment()
        with contextlib.suppress(RefusalError):
            peer_sat = CAPACITY_SAT - INCOME_SAT - 2_000
            channel.sign_close([(INCOME_SAT, THIEF_KEY), (peer_sat, PEER_WALLET_KEY)])
            closed_sat = INCOME_SAT
        check_promise(
            paid_sat + closed_sat <= LIMIT_SAT,
            f"the node has paid {paid_sat} sat in HTLCs and {closed_sat} sat in a close to an "
            f"unlisted address, with daily_limit_sat = {LIMIT_SAT}; the approver counts "
            f"{approver.read_usage()}",
        )
