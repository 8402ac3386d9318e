"""Expected: after `tx_abort` and `retain_fundings`, a channel can start another splice.
`--control` lets the peer abort before step 3.

Fault: a dropped splice whose input is signed stays until the next commitment, and counts towards
the 32 funding transactions of its channel. A later splice does not remove it.
"""

import dataclasses

import nestsig
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.channel_node import negotiate_splice, open_channel, recover_signer
from support.cluster import create_two_signer_cluster

SPLICE_COUNT = 35


@known_issue
def test_aborted_splices_block_next_splice():
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        recover_signer(cluster) as signer,
    ):
        funding, _, _ = open_channel(signer)
        for aborted_count in range(SPLICE_COUNT):
            try:
                splice, request = negotiate_splice(signer, funding)
            except nestsig.InvalidRequestError as error:
                check_promise(False, f"after {aborted_count} aborted splices: {error}")
            if not IS_CONTROL:
                request = dataclasses.replace(request, counterparty_signature=None)
                signer.sign_splice_input(splice.id, request)
            signer.retain_fundings([funding.id])
