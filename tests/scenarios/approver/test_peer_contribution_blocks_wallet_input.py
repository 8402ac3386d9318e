"""Expected: the wallet can add funds to a channel whatever the peer adds to the same transaction,
as BOLT 2's interactive construction allows, and only what leaves the owner counts towards a limit.
`--control` omits the peer's input and change.

Fault: the wallet's rule takes every input that is no channel for the wallet's own. So the peer's
change is refused as an unlisted destination, and a peer's input without change counts as our
decrease. The verdict comes only after both sides have exchanged the commitments.
"""

import pytest

from support.approved_channels import PEER_WALLET_KEY, Funding, open_channel, start_channel_cluster
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.bolt import Transaction
from support.psbt import generate_outpoint, sign_psbt

CAPACITY_SAT, BALANCE_SAT, ADDED_SAT, PEER_SAT, FEE_SAT = (
    10_000_000,
    6_000_000,
    1_000_000,
    2_000_000,
    900,
)
WALLET_RULES = (
    "[wallet]\nallowed_destinations = []\ndaily_limit_sat = 100_000\nmax_fee_rate = 100\n"
)


@known_issue
@pytest.mark.parametrize("peer_change_sat", [0, 500_000])
def test_peer_contribution_blocks_wallet_input(peer_change_sat):
    options = {"channel_limit_sat": 100_000, "funding_limit_sat": 100_000_000}
    with start_channel_cluster(wallet_rules=WALLET_RULES, **options) as (cluster, approver, signer):
        channel = open_channel(signer, CAPACITY_SAT, BALANCE_SAT)
        new = Funding(signer, signer.splice(channel.id.channel))
        wallet_key = cluster.compute_public_key("t", 5, b"")
        inputs = [channel.get_input(), (generate_outpoint(), ADDED_SAT + FEE_SAT, wallet_key)]
        capacity_sat, change = CAPACITY_SAT + ADDED_SAT, []
        if not IS_CONTROL:
            inputs.append((generate_outpoint(), PEER_SAT + peer_change_sat, PEER_WALLET_KEY))
            capacity_sat += PEER_SAT
            change = [(peer_change_sat, PEER_WALLET_KEY)] * bool(peer_change_sat)
        splice = Transaction(inputs, [(capacity_sat, new.output_key), *change])
        new.set_parameters(capacity_sat, splice.compute_txid())
        new.exchange_commitments(0, BALANCE_SAT + ADDED_SAT, needs_revocation=False)
        channel.sign_splice_input(new, splice, signer.reserve_spend_nonce(channel.id))

        signed_maps, _ = sign_psbt(cluster, splice.build_psbt_maps())
        check_promise(
            signed_maps,
            f"the wallet's input of {ADDED_SAT} sat, which all reach our balance, is refused: "
            f"{approver.read_last_reason()}",
        )
