"""Expected: the wallet funds registered channels in a transaction with at most 45 native segwit
inputs. With `--control` the transaction opens 10 channels instead of 100.

Fault: the real bound is 4,096 bytes of PSBT, which the outputs count towards too. Above that,
`psbt sign` sends a summary without a txid, and the approver calls the outputs unregistered.
"""

from support.approved_channels import Funding, start_channel_cluster
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.bolt import Transaction
from support.psbt import generate_outpoint, sign_psbt

CAPACITY_SAT, CHANNEL_COUNT = 1_000_000, 10 if IS_CONTROL else 100
WALLET_RULES = "[wallet]\nallowed_destinations = []\ndaily_limit_sat = 9_000\nmax_fee_rate = 100\n"


@known_issue
def test_batch_funding_is_refused():
    options = {"channel_limit_sat": 100_000_000, "funding_limit_sat": 100_000_000}
    with start_channel_cluster(wallet_rules=WALLET_RULES, **options) as (cluster, approver, signer):
        channels = [Funding(signer, signer.open()) for _ in range(CHANNEL_COUNT)]
        wallet_key = cluster.compute_public_key("t", 5, b"")
        wallet_input = (generate_outpoint(), CHANNEL_COUNT * CAPACITY_SAT + 9_000, wallet_key)
        outputs = [(CAPACITY_SAT, channel.output_key) for channel in channels]
        transaction = Transaction([wallet_input], outputs)
        for index, channel in enumerate(channels):
            channel.set_parameters(CAPACITY_SAT, transaction.compute_txid(), index, is_opener=True)
            channel.exchange_commitments(0, CAPACITY_SAT)
        check_promise(
            sign_psbt(cluster, transaction.build_psbt_maps())[0],
            f"the funding of {CHANNEL_COUNT} channels is refused: {approver.read_last_reason()}",
        )
