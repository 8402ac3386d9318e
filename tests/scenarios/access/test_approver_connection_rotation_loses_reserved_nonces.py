"""Expected: an approver that rotates its connections gracefully, and approves every call, costs no
reserved nonce.

N10: a reconnection loses no reservation. The approver sets gRPC's `max_connection_age`, here 0.2 s,
with an unlimited grace period, so it sends GOAWAY and finishes every call that it accepted. With
`--control`, it keeps its connection.
"""

import collections
import re
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from support.approvers import compute_request_id
from support.assertions import IS_CONTROL, check_promise
from support.bench import count_culprits, count_outcomes, finish_bench, start_bench
from support.cluster import create_two_signer_cluster
from support.identities import create_identity
from support.processes import read_log_tail, set_policy
from support.protobuf import decode_fields, encode_field

pytestmark = pytest.mark.under_load


def approve_request(request, _):
    return encode_field(1, 1) + encode_field(3, compute_request_id(decode_fields(request)))


def test_approver_connection_rotation_loses_reserved_nonces():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [signer], directory = (
            cluster.find_processes("signer", "a"),
            create_identity(cluster, "approver", 10**7),
        )
        handler = grpc.method_handlers_generic_handler(
            "nestsig.v1.Approver", {"Approve": grpc.unary_unary_rpc_method_handler(approve_request)}
        )
        server = grpc.server(
            ThreadPoolExecutor(16),
            [handler],
            options=[] if IS_CONTROL else [("grpc.max_connection_age_ms", 200)],
        )
        key, certificate, ca = (
            (directory / name).read_bytes() for name in ("tls.key", "tls.crt", "ca.crt")
        )
        port = server.add_secure_port(
            "127.0.0.1:0", grpc.ssl_server_credentials([(key, certificate)], ca, True)
        )
        server.start()
        set_policy(signer, f'kind = "approver"\nname = "approver"\naddress = "127.0.0.1:{port}"')
        history = finish_bench(
            start_bench(cluster, "t", 600, 25, "--channel-updates", "--channels", 2000)
        )
        reasons = collections.Counter(
            re.findall(r"did not approve.* reason=(.{0,100})", read_log_tail(signer, 1000))
        )
        server.stop(0)
    summary = (
        f"{count_outcomes(history)}, culprits {count_culprits(history)}, "
        f"the signer's log: {dict(reasons)}"
    )
    check_promise(not count_culprits(history), f"{summary}")
