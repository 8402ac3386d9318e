"""Expected: a new `WatchLostNonces` stream sends a channel for as long as its announced nonce is
lost and not replaced.

After the loss, a `Reestablish` fails while the coordinator is down. `--control` omits that call.
"""

import contextlib

import grpc

from support.assertions import IS_CONTROL, check_promise, require
from support.channel_service import ChannelService, encode_funding
from support.cluster import create_two_signer_cluster
from support.processes import restart_and_wait
from support.protobuf import encode_field


def has_lost_channel(service, timeout_s):
    call = service.channel.unary_stream("/nestsig.channel.v1.ChannelSigner/WatchLostNonces")
    with contextlib.suppress(grpc.RpcError):
        return bool(next(call(b"", timeout=timeout_s)))
    return False


def test_failed_reestablish_hides_lost_nonce():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        service = ChannelService(cluster, "--retry-timeout-s", 1)
        funding, _ = service.open_channel()
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        require(has_lost_channel(service, 20), "the loss is not reported")

        [coordinator] = cluster.find_processes("coordinator")
        cluster.kill_process(coordinator)
        if not IS_CONTROL:
            try:
                service.send_call("Reestablish", encode_field(2, encode_funding(funding.id)))
                code = grpc.StatusCode.OK
            except grpc.RpcError as error:
                code = error.code()
            require(code == grpc.StatusCode.UNAVAILABLE, f"Reestablish answers {code}")
        cluster.restart_process(coordinator)
        cluster.wait_until_signing("t", 30)
        check_promise(has_lost_channel(service, 8), "a new stream omits the channel")
