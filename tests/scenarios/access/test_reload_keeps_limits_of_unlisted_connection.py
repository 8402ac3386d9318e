"""Expected: after a reload adds a client, its open gRPC connection has a client's limits, so 100
long polls do not block a session.

S2: "a reload applies to open connections". docs/api.md allows a client 16,384 streams per
connection and half of 2,048 long polls. The client connects before the reload. With `--control`, it
connects after it.
"""

import json
import time
from urllib.parse import urlparse

import grpc

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import append_text, get_config_path
from support.identities import ALL_CALLS, create_identity
from support.processes import reload_process
from support.protobuf import decode_fields, encode_field


def test_reload_keeps_limits_of_unlisted_connection():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator], directory = (
            cluster.find_processes("coordinator"),
            create_identity(cluster, "other"),
        )
        credentials = grpc.ssl_channel_credentials(
            *((directory / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt"))
        )
        with grpc.secure_channel(
            urlparse(cluster.info["coordinators"][0]["grpc_url"]).netloc,
            credentials,
            [("grpc.enable_http_proxy", 0)],
        ) as channel:
            if not IS_CONTROL:
                grpc.channel_ready_future(channel).result(5)
                time.sleep(0.3)
            append_text(
                get_config_path(coordinator),
                f'\n[[clients]]\nname = "other"\ncalls = {json.dumps(ALL_CALLS)}\n',
            )
            require(reload_process(coordinator), "the client is invalid")
            get_epoch, sign = (
                channel.unary_unary(f"/nestsig.v1.Coordinator/{method}")
                for method in ("GetNonceEpoch", "Sign")
            )
            epoch = decode_fields(get_epoch(encode_field(1, b"t")))[1]
            _polls = [
                get_epoch.future(encode_field(1, b"t") + encode_field(2, epoch)) for _ in range(100)
            ]
            time.sleep(0.5)
            status = sign.future(
                encode_field(1, b"payment-1") + encode_field(2, b"t"), timeout=5
            ).code()
    check_promise(
        status == grpc.StatusCode.OK,
        f"beside 100 long polls, Sign ended with {status.name} after 5 s",
    )
