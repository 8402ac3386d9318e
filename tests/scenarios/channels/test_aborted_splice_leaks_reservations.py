"""Expected: after `tx_abort` and `retain_fundings`, a channel holds only the nonce of its next
commitment.

A signer is frozen whenever the node signs a splice's input, so the node aborts each of five
splices. A sixth is aborted before its input. A reconnection and a payment follow. `--control`
leaves out the splices.
"""

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import (
    build_request,
    negotiate_splice,
    open_channel,
    recover_signer,
    try_call,
)
from support.channels import count_reserved_nonces
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import get_process

REFUSED_SPLICE_COUNT = 5


def test_aborted_splice_leaks_reservations():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer, process = recover_signer(cluster), get_process(cluster, "a")
        funding, _, _ = open_channel(signer)
        for index in range(0 if IS_CONTROL else REFUSED_SPLICE_COUNT + 1):
            splice, request = negotiate_splice(signer, funding)
            if index < REFUSED_SPLICE_COUNT:
                run_setup_command("freeze", "--config", get_config_path(process))
                result = try_call(signer.sign_splice_input, splice.id, request)
                require(isinstance(result, nestsig.NestsigError), "a frozen signer signed")
                run_setup_command("unfreeze", "--config", get_config_path(process))
            signer.retain_fundings([funding.id])

        nonce = signer.reestablish(0, [funding.id])[0].next_nonce
        signer.revoke(signer.accept_local_commitment(1, [build_request(funding, nonce)]))
        check_promise(
            wait_until(lambda: count_reserved_nonces(process) <= 1, 10),
            f"one idle channel holds {count_reserved_nonces(process):.0f} reservations",
        )
