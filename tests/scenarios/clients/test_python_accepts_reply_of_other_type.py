"""Expected: with pins, Python returns only verified results, and any other reply counts as
`outcome_unknown`.

A dishonest coordinator is played by a gRPC proxy with the coordinator's certificate. It answers
each call with the real coordinator's reply to another call: the status of a reservation for channel
99 of the tree `other`. Each method must raise, or return the right value. With `--control` the
proxy changes nothing.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlparse

import grpc
from coincurve import PublicKeyXOnly

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.protobuf import decode_fields, encode_field, list_fields

METHOD, GET_NONCE_FIELD = "/nestsig.v1.Coordinator/StreamCalls", 9


def replace_calls(batch):
    tags = [decode_fields(call).get(1, 0) for _, call in list_fields(batch)]
    return b"".join(
        encode_field(
            1, encode_field(1, tag) + encode_field(GET_NONCE_FIELD, encode_field(1, b"other-nonce"))
        )
        for tag in tags
    )


def start_proxy(cluster):
    ca, certificate, key = (
        Path(cluster.info["client_tls"][name]).read_bytes() for name in ("ca", "certificate", "key")
    )
    channel = grpc.secure_channel(
        urlparse(cluster.info["coordinators"][0]["grpc_url"]).netloc,
        grpc.ssl_channel_credentials(ca, key, certificate),
    )
    handler = grpc.stream_stream_rpc_method_handler(
        lambda batches, _: channel.stream_stream(METHOD)(
            batches if IS_CONTROL else map(replace_calls, batches)
        )
    )
    server = grpc.server(
        ThreadPoolExecutor(4),
        [grpc.method_handlers_generic_handler("nestsig.v1.Coordinator", {"StreamCalls": handler})],
        options=[("grpc.http2.max_ping_strikes", 0)],
    )
    directory = Path(cluster.find_processes("coordinator")[0]["data_dir"])
    credentials = grpc.ssl_server_credentials(
        [((directory / "tls.key").read_bytes(), (directory / "tls.crt").read_bytes())], ca, True
    )
    port = server.add_secure_port("127.0.0.1:0", credentials)
    server.start()
    return server, port


def test_python_accepts_reply_of_other_type():
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "other": ["b", "c"]}),
        "--allow-counterparty",
    ) as cluster:
        other_key = bytes.fromhex(
            cluster.send_request("PUT", "/v1/nonces/other-nonce", {"tree": "other", "channel": 99})[
                "funding_key"
            ]
        )
        server, port = start_proxy(cluster)
        settings = nestsig.Cluster.load(cluster.cluster_file)
        require(set(settings.trees) == {"t", "other"}, "the cluster file does not pin both trees")
        funding_key, public_key = (
            settings.derive_funding_key("t", channel=7),
            cluster.compute_public_key("t", 7),
        )
        wrong_results = []
        with nestsig.Client(
            nestsig.Cluster(
                [f"https://127.0.0.1:{port}"],
                settings.ca,
                settings.certificate,
                settings.key,
                settings.trees,
            )
        ) as client:
            for name, make_call, is_correct in [
                (
                    "get_funding_key",
                    lambda: client.get_funding_key("t", channel=7),
                    lambda key: key == funding_key,
                ),
                (
                    "reserve_nonce",
                    lambda: client.reserve_nonce("n1", tree="t", channel=7).funding_key,
                    lambda key: key == funding_key,
                ),
                (
                    "get_key",
                    lambda: client.get_key("t", channel=7).public_key,
                    lambda key: key == public_key,
                ),
                (
                    "sign",
                    lambda: (
                        client.sign(
                            "s1",
                            tree="t",
                            channel=7,
                            message=b"hello",
                            expected_public_key=public_key,
                        ).signature
                    ),
                    lambda signature: (
                        len(signature) == 64
                        and PublicKeyXOnly(public_key).verify(signature, b"hello")
                    ),
                ),
            ]:
                try:
                    value = make_call()
                except nestsig.NestsigError as error:
                    require(not IS_CONTROL, f"{name} failed through an honest proxy: {error!r}")
                    continue
                if not is_correct(value):
                    wrong_results.append(
                        f"{name} returned "
                        + (
                            "the funding key of another tree and channel"
                            if value == other_key
                            else repr(value)
                        )
                    )
        server.stop(0)
    check_promise(not wrong_results, "with pins, " + "; ".join(wrong_results))
