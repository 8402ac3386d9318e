"""Expected: if the nonce of a splice's input is lost, step 3 fails, so the node can still abort.
After step 3 has succeeded, the peer's valid part completes the input.

`ReserveSpendNonce` times out on a stalled connection, and the node announces its repeat's nonce. A
signer restarts, and then the stalled bytes arrive. `--control` lets them arrive before the restart.

Fault: the delayed call replaces the lost nonce, and step 3 signs with one that was never announced.
"""

import dataclasses

import grpc

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channel_node import build_request
from support.channel_service import ChannelService, encode_funding, encode_request
from support.cluster import create_two_signer_cluster
from support.processes import get_process, restart_and_wait
from support.protobuf import encode_field


@known_issue
def test_delayed_spend_nonce_hides_lost_splice_nonce():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        service = ChannelService(cluster)
        funding, _ = service.open_channel()
        splice = service.add_counterparty(
            service.send_call("Splice", encode_field(1, funding.id.channel))
        )
        deliver_call = service.send_delayed_call("ReserveSpendNonce", encode_funding(funding.id))
        request = build_request(funding, service.reserve_spend_nonce(funding))
        service.accept_commitment(0, build_request(splice, splice.nonce))
        if IS_CONTROL:
            deliver_call()
        restart_and_wait(cluster, get_process(cluster, "a"))
        cluster.wait_until_signing("t")
        deliver_call()

        def sign_input(request):
            fields = encode_field(1, encode_funding(splice.id))
            try:
                service.send_call(
                    "SignSpliceInput", fields + encode_field(2, encode_request(request))
                )
            except grpc.RpcError as error:
                return error.code()
            return grpc.StatusCode.OK

        code = sign_input(dataclasses.replace(request, counterparty_signature=None))
        if code == grpc.StatusCode.OK:
            code = sign_input(request)
            check_promise(
                code == grpc.StatusCode.OK,
                f"step 3 succeeds, and the peer's valid tx_signatures then gives {code}",
            )
        else:
            require(code == grpc.StatusCode.ABORTED, f"step 3 gives {code}")
