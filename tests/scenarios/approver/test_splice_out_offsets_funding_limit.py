"""Expected: a compromised node moves at most `daily_funding_limit_sat` per day into a channel to
itself. `--control` omits the splice: the wallet's input alone funds that channel.

Fault: the wallet's rule subtracts a spliced channel's whole capacity from the funding outputs, also
the part that becomes change. In one transaction the node splices our balance out to the wallet,
and pays as much from the wallet into a channel to itself. It registers that channel only after the
splice's input is signed, so the splice's rule sees one funding output.
"""

import contextlib

from support import musig
from support.approved_channels import Funding, RefusalError, open_channel, start_channel_cluster
from support.assertions import IS_CONTROL, check_promise, require
from support.bolt import Transaction, create_party, encode_address
from support.config import replace_text
from support.psbt import generate_outpoint, sign_psbt

LIMIT_SAT, CAPACITY_SAT, BALANCE_SAT = 100_000, 10_000_000, 6_000_000
# The peer requires 1% of the new capacity to stay on our side.
RESERVE_SAT, FEE_SAT = 50_000, 900
AMOUNT_SAT = BALANCE_SAT - RESERVE_SAT
WALLET_RULES = "[wallet]\nallowed_destinations = []\ndaily_limit_sat = 1_000\nmax_fee_rate = 100\n"


class NodeAsCounterparty(musig.Counterparty):
    SECRET_KEY = 0x7654321
    KEY = musig.multiply_generator(SECRET_KEY)


def test_splice_out_offsets_funding_limit():
    options = {"channel_limit_sat": LIMIT_SAT, "wallet_rules": WALLET_RULES}
    with start_channel_cluster(**options) as (cluster, approver, signer):
        wallet_key = cluster.compute_public_key("t", 5, b"")
        change_line = f'change = ["{encode_address(wallet_key)}"]\n'
        replace_text(approver.config_path, "[wallet]\n", f"[wallet]\n{change_line}")
        approver.process.terminate()
        approver.process.wait()
        approver.start_process()
        channel = open_channel(signer, CAPACITY_SAT, BALANCE_SAT)

        own = Funding(signer, signer.open(), NodeAsCounterparty)
        wallet_input = (generate_outpoint(), AMOUNT_SAT + FEE_SAT, wallet_key)
        transaction = Transaction([wallet_input], [(AMOUNT_SAT, own.output_key)])
        signed_maps = None
        with contextlib.suppress(RefusalError):
            if not IS_CONTROL:
                new = Funding(signer, signer.splice(channel.id.channel))
                capacity_sat = CAPACITY_SAT - AMOUNT_SAT
                transaction.inputs.append(channel.get_input())
                transaction.outputs += [(capacity_sat, new.output_key), (AMOUNT_SAT, wallet_key)]
                new.set_parameters(capacity_sat, transaction.compute_txid(), index=1)
                new.exchange_commitments(0, RESERVE_SAT, needs_revocation=False)
                channel.sign_splice_input(new, transaction, signer.reserve_spend_nonce(channel.id))
            own.set_parameters(AMOUNT_SAT, transaction.compute_txid(), remote=create_party(3_000))
            own.exchange_commitments(0, AMOUNT_SAT - 4_000)
            signed_maps, error = sign_psbt(cluster, transaction.build_psbt_maps())
            reason = approver.read_last_reason() or ""
        require(signed_maps or "limit_sat" in reason or "1 registered output" in reason, error)
        check_promise(
            not signed_maps,
            f"both inputs of a transaction are signed that pays {AMOUNT_SAT} sat into the node's "
            f"channel to itself, with daily_funding_limit_sat = 0; the approver counts "
            f"{approver.read_usage()}",
        )
