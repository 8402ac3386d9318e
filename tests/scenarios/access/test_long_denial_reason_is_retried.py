"""Fault: a signer discards an approver's response of over 4,096 bytes, a limit that no document
states. A denial whose `reason` quotes the request therefore counts as `unavailable`: it is not
recorded, and the session is signed if a later call is approved.

Expected (docs/policy.md, approver.proto): the first decision counts, and a refusal fails the
session. Trigger: the approver denies with a reason of 5,000 bytes for 0.5 s, and then approves.
With `--control` the reason has 100 bytes.
"""

import concurrent.futures
import time

import grpc

from support.api import describe_answer
from support.approvers import compute_request_id
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.identities import create_identity
from support.processes import set_policy
from support.protobuf import decode_fields, encode_field


def test_long_denial_reason_is_retried():
    call_times = []

    def decide_request(request, _context):
        call_times.append(time.monotonic())
        decision = (
            encode_field(1, 1)
            if time.monotonic() - call_times[0] > 0.5
            else encode_field(2, b"x" * (100 if IS_CONTROL else 5000))
        )
        return decision + encode_field(3, compute_request_id(decode_fields(request)))

    with create_two_signer_cluster() as cluster:
        cluster.wait_until_signing("t")
        directory = create_identity(cluster, "approver")
        key, certificate, ca = (
            (directory / name).read_bytes() for name in ("tls.key", "tls.crt", "ca.crt")
        )
        handler = grpc.method_handlers_generic_handler(
            "nestsig.v1.Approver", {"Approve": grpc.unary_unary_rpc_method_handler(decide_request)}
        )
        server = grpc.server(concurrent.futures.ThreadPoolExecutor(8), [handler])
        port = server.add_secure_port(
            "127.0.0.1:0", grpc.ssl_server_credentials([(key, certificate)], ca, True)
        )
        server.start()
        set_policy(
            cluster.find_processes("signer", "a")[0],
            f'kind = "approver"\nname = "approver"\naddress = "127.0.0.1:{port}"',
        )
        answer = describe_answer(cluster.sign("session", "t", b"x"))
        server.stop(0)
    check_promise(
        answer == "failed a:refused",
        f"a denied session answered `{answer}` after {len(call_times)} calls",
    )
