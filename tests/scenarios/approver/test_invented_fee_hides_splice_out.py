"""Expected: once the peer's commitment has added income to our balance, a compromised node takes at
most `channels.daily_limit_sat` of it. `--control` omits the commitments that are never sent.

Fault: a splice deducts the highest cost of the output's commitments as if it had been counted. The
cost of a first commitment counts only up to its balance. The node gets a first commitment signed
that has a balance of 0, `max_fee_rate` and 483 outgoing HTLCs, and sends the peer another version.
"""

import contextlib
import dataclasses

from support.approved_channels import (
    THIEF_KEY,
    Funding,
    RefusalError,
    convert_refusal,
    open_channel,
    start_channel_cluster,
)
from support.assertions import IS_CONTROL, check_promise
from support.bolt import Transaction, build_commitment, create_htlc

LIMIT_SAT, CAPACITY_SAT, INCOME_SAT = 100_000, 5_000_000, 2_000_000
# The peer requires 1% of the capacity and the commitment's fee to stay on our side.
BALANCE_SAT, FEE_SAT = 60_000, 1_000
MAX_FEERATE_PER_KW, MAX_HTLC_COUNT, DUST_LIMIT_SAT = 25_000, 483, 354


def sign_expensive_commitment(funding, number):
    htlcs = [create_htlc(DUST_LIMIT_SAT, is_outgoing=True) for _ in range(MAX_HTLC_COUNT)]
    commitment, _ = funding.describe_commitment(False, number, 0, htlcs)
    commitment = dataclasses.replace(commitment, feerate_per_kw=MAX_FEERATE_PER_KW)
    transaction = build_commitment(funding.parameters, commitment, funding.get_input())
    with convert_refusal():
        funding.signer.sign_remote_commitment(funding.create_request(commitment, transaction))


def run_splice(old, number, balance_sat, outputs):
    """Pay `outputs` and the fee from our side, and return the locked funding."""
    signer = old.signer
    new = Funding(signer, signer.splice(old.id.channel))
    capacity_sat = old.parameters.capacity_sat - FEE_SAT - sum(amount for amount, _ in outputs)
    transaction = Transaction([old.get_input()], [(capacity_sat, new.output_key), *outputs])
    new.set_parameters(capacity_sat, transaction.compute_txid(), is_opener=True)
    if not IS_CONTROL:
        sign_expensive_commitment(new, number)
    new.exchange_commitments(number, balance_sat, needs_revocation=False)
    old.sign_splice_input(new, transaction, signer.reserve_spend_nonce(old.id))
    signer.retain_fundings([new.id])
    new.nonce = new.next_nonce
    return new


def test_invented_fee_hides_splice_out():
    with start_channel_cluster(channel_limit_sat=LIMIT_SAT) as (_, approver, signer):
        channel = open_channel(signer, CAPACITY_SAT, BALANCE_SAT, is_opener=True)
        balance_sat, taken_sat = BALANCE_SAT - FEE_SAT, 0
        with contextlib.suppress(RefusalError):
            channel = run_splice(channel, 0, balance_sat, [])
            for number in (1, 3):
                htlc = create_htlc(INCOME_SAT, is_outgoing=False)
                channel.exchange_commitments(number, balance_sat, [htlc])
                channel.exchange_commitments(number + 1, balance_sat + INCOME_SAT)
                balance_sat -= FEE_SAT
                channel = run_splice(channel, number + 1, balance_sat, [(INCOME_SAT, THIEF_KEY)])
                taken_sat += INCOME_SAT
        check_promise(
            taken_sat <= LIMIT_SAT,
            f"signed splices pay {taken_sat} sat of our balance to an unlisted address, with "
            f"daily_limit_sat = {LIMIT_SAT}; the approver counts {approver.read_usage()}",
        )
