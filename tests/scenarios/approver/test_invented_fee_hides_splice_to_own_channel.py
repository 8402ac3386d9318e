"""Expected: a compromised node moves at most `daily_funding_limit_sat` per day into a channel to
itself. `--control` omits the commitments that are never sent.

Fault: an unsent first commitment with a balance of 0 sets an output's cost for free. A later splice
to the node's own funding key counts only the balance beyond the cost, which the new output repeats.
"""

import contextlib
import dataclasses

from support import musig
from support.approved_channels import (
    PEER_WALLET_KEY,
    Funding,
    RefusalError,
    convert_refusal,
    open_channel,
    start_channel_cluster,
)
from support.assertions import IS_CONTROL, check_promise
from support.bolt import Transaction, build_commitment, create_htlc, create_party

LIMIT_SAT, CAPACITY_SAT, INCOME_SAT = 300_000, 5_000_000, 2_000_000
# The peer requires 1% of the capacity and the commitment's fee to stay on our side.
BALANCE_SAT, FEE_SAT = 60_000, 1_000
MAX_FEERATE_PER_KW, MAX_HTLC_COUNT, DUST_LIMIT_SAT = 25_000, 483, 354


class NodeAsCounterparty(musig.Counterparty):
    SECRET_KEY = 0x7654321
    KEY = musig.multiply_generator(SECRET_KEY)


def sign_expensive_commitment(funding, number, balance_sat):
    htlcs = [create_htlc(DUST_LIMIT_SAT, is_outgoing=True) for _ in range(MAX_HTLC_COUNT)]
    commitment, _ = funding.describe_commitment(False, number, balance_sat, htlcs)
    commitment = dataclasses.replace(commitment, feerate_per_kw=MAX_FEERATE_PER_KW)
    transaction = build_commitment(funding.parameters, commitment, funding.get_input())
    if not IS_CONTROL:
        with convert_refusal():
            funding.signer.sign_remote_commitment(funding.create_request(commitment, transaction))


def test_invented_fee_hides_splice_to_own_channel():
    with start_channel_cluster(channel_limit_sat=LIMIT_SAT) as (_, approver, signer):
        first = open_channel(signer, CAPACITY_SAT, BALANCE_SAT, is_opener=True)
        capacity_sat, balance_sat, moved_sat = CAPACITY_SAT - FEE_SAT, BALANCE_SAT - FEE_SAT, 0
        with contextlib.suppress(RefusalError):
            channel = Funding(signer, signer.splice(first.id.channel))
            splice = Transaction([first.get_input()], [(capacity_sat, channel.output_key)])
            channel.set_parameters(capacity_sat, splice.compute_txid(), is_opener=True)
            sign_expensive_commitment(channel, 0, 0)
            channel.exchange_commitments(0, balance_sat, needs_revocation=False)
            first.sign_splice_input(channel, splice, signer.reserve_spend_nonce(first.id))
            signer.retain_fundings([channel.id])
            channel.nonce = channel.next_nonce
            channel.exchange_commitments(1, balance_sat, [create_htlc(INCOME_SAT, False)])
            channel.exchange_commitments(2, balance_sat + INCOME_SAT)

            # The peer sees a splice-out, after which its channel has a funding key of the node.
            own = Funding(signer, signer.splice(channel.id.channel), NodeAsCounterparty)
            peer_output = (capacity_sat - INCOME_SAT - FEE_SAT, PEER_WALLET_KEY)
            splice = Transaction([channel.get_input()], [(INCOME_SAT, own.output_key), peer_output])
            fields = {"is_opener": True, "remote": create_party(3_000)}
            own.set_parameters(INCOME_SAT, splice.compute_txid(), **fields)
            own_balance_sat = INCOME_SAT - MAX_HTLC_COUNT * DUST_LIMIT_SAT
            sign_expensive_commitment(own, 2, own_balance_sat)
            own.exchange_commitments(2, own_balance_sat, needs_revocation=False)
            channel.sign_splice_input(own, splice, signer.reserve_spend_nonce(channel.id))
            moved_sat = INCOME_SAT
        check_promise(
            not moved_sat,
            f"a signed splice pays {moved_sat} sat of our balance into the node's channel to "
            f"itself, with daily_funding_limit_sat = 0; the usage is {approver.read_usage()}",
        )
