"""Expected: retention keeps what an open channel needs, and `sign_splice_input` may be repeated.

The node signs a splice's input first and sends `tx_signatures`, so the peer can publish the
splice. The peer then stays offline for longer than `retention_s`. After its return, the repeat for
the retransmission must return the same partial signature, and the call with the peer's part must
return the complete one. `ReconnectRequired` tells the node to abort the splice, which deletes its
only signature for the new output. `--control` leaves out the retention period.
"""

import dataclasses
import time

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import negotiate_splice, open_channel, recover_signer, try_call
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.python_client import create_client

RETENTION_S = 10


def test_retention_strands_signed_splice():
    options = () if IS_CONTROL else ("--retention-s", RETENTION_S)
    with create_two_signer_cluster("--allow-counterparty", *options) as cluster:
        signer, client = recover_signer(cluster), create_client(cluster)
        funding, _, _ = open_channel(signer)
        splice, complete_request = negotiate_splice(signer, funding)
        first_request = dataclasses.replace(complete_request, counterparty_signature=None)
        sent = signer.sign_splice_input(splice.id, first_request)

        later_id = nestsig.generate_id()
        client.sign(later_id, tree="t", message=b"later")

        def is_expired():
            return isinstance(try_call(client.get_session, later_id), nestsig.ExpiredError)

        require(IS_CONTROL or wait_until(is_expired, 60, 0.5), "a later session did not expire")
        time.sleep(2)

        signer.reestablish(0, [funding.id, splice.id])
        repeated = try_call(signer.sign_splice_input, splice.id, first_request)
        signer.reestablish(0, [funding.id, splice.id])
        completed = try_call(signer.sign_splice_input, splice.id, complete_request)
        check_promise(
            repeated == sent and getattr(completed, "signature", None),
            f"the repeat of a sent input gave {repeated!r}, and its completion {completed!r}",
        )
