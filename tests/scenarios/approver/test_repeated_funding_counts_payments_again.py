"""Expected: a transaction counts once for all its repeats, and a payment counts once. `--control`
omits the second `psbt sign` of the funding transaction.

Fault: a repeat is charged with the channel's lowest balance as of the repeat. The payments since
the first approval, which have already counted, count again.
"""

from support.approved_channels import Funding, start_channel_cluster
from support.assertions import IS_CONTROL, check_promise, require
from support.bolt import Transaction
from support.psbt import generate_outpoint, sign_psbt

CAPACITY_SAT, PAYMENT_SAT = 1_000_000, 40_000
WALLET_RULES = "[wallet]\nallowed_destinations = []\ndaily_limit_sat = 1_000\nmax_fee_rate = 100\n"


def test_repeated_funding_counts_payments_again():
    options = {"channel_limit_sat": 100_000, "funding_limit_sat": CAPACITY_SAT}
    with start_channel_cluster(wallet_rules=WALLET_RULES, **options) as (cluster, approver, signer):
        channel, wallet_key = (
            Funding(signer, signer.open()),
            cluster.compute_public_key("t", 5, b""),
        )
        wallet_input = (generate_outpoint(), CAPACITY_SAT + 900, wallet_key)
        transaction = Transaction([wallet_input], [(CAPACITY_SAT, channel.output_key)])
        channel.set_parameters(CAPACITY_SAT, transaction.compute_txid(), is_opener=True)
        channel.exchange_commitments(0, CAPACITY_SAT)
        signed_maps, error = sign_psbt(cluster, transaction.build_psbt_maps())
        require(signed_maps, error)
        channel.exchange_commitments(1, CAPACITY_SAT - PAYMENT_SAT)

        expected = approver.read_usage()
        if not IS_CONTROL:
            sign_psbt(cluster, transaction.build_psbt_maps())
        actual = approver.read_usage()
        check_promise(actual == expected, f"a repeat changes the usage from {expected} to {actual}")
