"""Expected: any call of the channel service may be repeated after a timeout.

`Splice` exceeds its gRPC deadline of 1 s while a signer is paused, and the node repeats it. The
node then completes the splice that it was given. Its next commitment, with one request for each
funding transaction that it knows, must be accepted. `--control` leaves out the pause, so nothing
is repeated.
"""

import os
import signal

import grpc

from support.assertions import IS_CONTROL, check_promise
from support.channel_node import build_request
from support.channel_service import ChannelService
from support.cluster import create_two_signer_cluster
from support.processes import get_process, suspend_process
from support.protobuf import encode_field


def test_repeated_splice_blocks_commitments():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        service, process = ChannelService(cluster), get_process(cluster, "a")
        funding, next_nonce = service.open_channel()

        channel = encode_field(1, funding.id.channel)
        if not IS_CONTROL:
            suspend_process(process)
        try:
            reply = service.send_call("Splice", channel, timeout_s=30 if IS_CONTROL else 1)
        except grpc.RpcError:
            os.kill(process["pid"], signal.SIGCONT)
            reply = service.send_call("Splice", channel)
        splice = service.add_counterparty(reply)
        service.sign_splice(funding, splice)

        requests = build_request(funding, next_nonce), build_request(splice, splice.next_nonce)
        try:
            service.send_call("Revoke", service.accept_commitment(1, *requests))
        except grpc.RpcError as error:
            check_promise(False, f"commitment 1 got {error.code().name}: {error.details()}")
