"""Expected: only a peer's invalid signature gives `FAILED_PRECONDITION`, also after a repeated
call.

`ReserveSpendNonce` times out on a stalled connection. The node closes it, repeats the call on a
new one, and announces that nonce in `shutdown`. Then the first connection's bytes arrive, and
after them the peer's valid `closing_complete`. `--control` lets them arrive before the repeat.
"""

import grpc

from support.assertions import IS_CONTROL, check_promise
from support.channel_node import build_request
from support.channel_service import ChannelService, encode_funding, encode_request
from support.cluster import create_two_signer_cluster
from support.protobuf import encode_field

CHANNEL_COUNT = 5
NONCE_SOURCE_ANNOUNCED = 2


def test_delayed_spend_nonce_fails_healthy_channel():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        service, codes = ChannelService(cluster), []
        for _ in range(CHANNEL_COUNT):
            funding, _ = service.open_channel()
            deliver_call = service.send_delayed_call(
                "ReserveSpendNonce", encode_funding(funding.id)
            )
            if IS_CONTROL:
                deliver_call()
            nonce = service.reserve_spend_nonce(funding)
            deliver_call()

            request = encode_field(1, encode_request(build_request(funding, nonce)))
            try:
                service.send_call("Close", request + encode_field(2, NONCE_SOURCE_ANNOUNCED))
            except grpc.RpcError as error:
                codes.append(error.code())
        count = codes.count(grpc.StatusCode.FAILED_PRECONDITION)
        check_promise(not count, f"{count} of {CHANNEL_COUNT} valid signatures were called invalid")
