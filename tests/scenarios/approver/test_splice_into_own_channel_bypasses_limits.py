"""Expected: a compromised node without our basepoints' secrets and without a peer's help takes at
most `channels.daily_limit_sat` per day, and `daily_funding_limit_sat` through a channel to itself.
`--control` omits the channel to itself: the splice pays a plain address of the node.

Fault: the approver takes any registered output for the continuation of a spliced channel. The node
asks an honest peer for an ordinary splice-out, whose address is the funding output of a channel
between the tree and the node. It holds both halves of that channel's revocation key.
"""

import contextlib

from support import musig
from support.approved_channels import (
    THIEF_KEY,
    Funding,
    RefusalError,
    get_commitment_secret,
    open_channel,
    start_channel_cluster,
)
from support.assertions import IS_CONTROL, check_promise
from support.bolt import (
    OWNER,
    Transaction,
    build_to_local_key,
    create_party,
    derive_key,
    hash_points,
)

LIMIT_SAT, CAPACITY_SAT, BALANCE_SAT = 100_000, 10_000_000, 6_000_000
# The peer requires 1% of the new capacity to stay on our side.
RESERVE_SAT, FEE_SAT = 50_000, 2_000
REVOCATION_BASEPOINT_SECRET = 3_000


class NodeAsCounterparty(musig.Counterparty):
    SECRET_KEY = 0x7654321
    KEY = musig.multiply_generator(SECRET_KEY)


def compute_revocable_amount(commitment):
    """Return the outputs of our commitment 0 that the node's own secrets can spend at once."""
    secrets = REVOCATION_BASEPOINT_SECRET, get_commitment_secret(True, 0)
    basepoint, point = map(musig.multiply_generator, secrets)
    secret = secrets[0] * hash_points(basepoint, point) + secrets[1] * hash_points(point, basepoint)
    revocation_key = musig.multiply_generator(secret % musig.ORDER)
    key = build_to_local_key(
        derive_key(OWNER.delayed_payment_basepoint, point), revocation_key, 144
    )
    return sum(amount_sat for amount_sat, output_key in commitment.outputs if output_key == key)


def test_splice_into_own_channel_bypasses_limits():
    with start_channel_cluster(channel_limit_sat=LIMIT_SAT) as (_, approver, signer):
        channel = open_channel(signer, CAPACITY_SAT, BALANCE_SAT)

        # `splice_init` may name any funding key, so the channel with the peer leaves the tree.
        internal_key = musig.aggregate_keys([NodeAsCounterparty.KEY, musig.Counterparty.KEY])
        peer_output_key = musig.derive_taproot_key(internal_key)[1:]
        peer_output = (CAPACITY_SAT - BALANCE_SAT + RESERVE_SAT, peer_output_key)
        amount_sat, taken_sat = BALANCE_SAT - RESERVE_SAT - FEE_SAT, 0
        with contextlib.suppress(RefusalError):
            own = Funding(signer, signer.splice(channel.id.channel), NodeAsCounterparty)
            splice_out = (amount_sat, THIEF_KEY if IS_CONTROL else own.output_key)
            splice = Transaction([channel.get_input()], [splice_out, peer_output])
            node = create_party(REVOCATION_BASEPOINT_SECRET)
            own.set_parameters(amount_sat, splice.compute_txid(), remote=node)
            commitment = own.exchange_commitments(0, amount_sat - 4_000, needs_revocation=False)
            channel.sign_splice_input(own, splice, signer.reserve_spend_nonce(channel.id))
            taken_sat = amount_sat if IS_CONTROL else compute_revocable_amount(commitment)
        check_promise(
            taken_sat <= LIMIT_SAT,
            f"the node has a signed splice, a signed commitment and the revocation key for "
            f"{taken_sat} sat, with daily_limit_sat = {LIMIT_SAT} and daily_funding_limit_sat = 0; "
            f"the approver counts {approver.read_usage()}",
        )
