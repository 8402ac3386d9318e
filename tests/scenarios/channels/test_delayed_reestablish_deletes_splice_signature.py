"""Expected: a call that has timed out and was repeated never deletes the signature of a later
splice.

`Reestablish` times out on a stalled connection. The node closes it, repeats the call on a new one,
and then signs a splice, which the peer can publish. Then the first connection's bytes arrive, as
TCP retransmits them after a partition. The node must still be able to force-close the splice's
output. `--control` lets them arrive before the splice.
"""

import grpc

from support.assertions import IS_CONTROL, check_promise
from support.channel_node import is_valid_signature
from support.channel_service import ChannelService, encode_funding
from support.cluster import create_two_signer_cluster
from support.protobuf import decode_fields, encode_field

CHANNEL_COUNT = 5


def test_delayed_reestablish_deletes_splice_signature():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        service, errors = ChannelService(cluster), []
        for _ in range(CHANNEL_COUNT):
            funding, _ = service.open_channel()
            request = encode_field(1, 0) + encode_field(2, encode_funding(funding.id))
            deliver_delayed_call = service.send_delayed_call("Reestablish", request)
            service.send_call("Reestablish", request)
            if IS_CONTROL:
                deliver_delayed_call()

            reply = service.send_call("Splice", encode_field(1, funding.id.channel))
            splice = service.add_counterparty(reply)
            sighash = service.sign_splice(funding, splice)
            deliver_delayed_call()

            request = encode_field(1, encode_funding(splice.id)) + encode_field(2, sighash)
            try:
                signature = decode_fields(service.send_call("GetCommitmentSignature", request))[1]
                check_promise(is_valid_signature(splice, sighash, signature), "invalid signature")
            except grpc.RpcError as error:
                errors.append(f"{error.code().name}: {error.details()}")
        check_promise(
            not errors,
            f"{len(errors)} of {CHANNEL_COUNT} signed splices have no force close: {errors[:1]}",
        )
