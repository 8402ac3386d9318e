"""Protobuf encoding and batches of gRPC calls."""

import collections
from pathlib import Path
from urllib.parse import urlparse

import grpc


def encode_field(number, value):
    """Encode one protobuf field: an integer as a varint, and bytes with their length."""

    def encode_varint(integer):
        return (
            bytes([integer])
            if integer < 128
            else bytes([integer & 127 | 128]) + encode_varint(integer >> 7)
        )

    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def list_fields(data):
    """Decode a protobuf message that has only varints and length-delimited fields into (number,
    value) pairs.
    """
    fields, offset = [], 0

    def read_varint():
        nonlocal offset
        value = shift = 0
        while True:
            byte, offset = data[offset], offset + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while offset < len(data):
        tag, value = read_varint(), read_varint()
        if tag & 7 == 2:
            value, offset = data[offset : offset + value], offset + value
        fields.append((tag >> 3, value))
    return fields


def decode_fields(data):
    return dict(list_fields(data))


def encode_batch(calls):
    return b"".join(
        encode_field(1, encode_field(1, tag) + encode_field(number, request))
        for tag, (number, request) in enumerate(calls)
    )


def send_batches(cluster, batches, directory=None):
    """Send each list of (field number, encoded request) as one batch of `StreamCalls`. Return
    the count of each kind of reply.
    """
    directory = directory or Path(cluster.info["client_tls"]["key"]).parent
    credentials = grpc.ssl_channel_credentials(
        *((directory / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt"))
    )
    codes = [
        "outcome_unknown",
        "failed",
        "nonce_lost",
        "erased",
        "conflict",
        "not_found",
        "invalid_request",
        "unauthorized",
        "overloaded",
        "expired",
    ]
    messages = (batch if isinstance(batch, bytes) else encode_batch(batch) for batch in batches)
    counts, target = (
        collections.Counter(),
        urlparse(cluster.info["coordinators"][0]["grpc_url"]).netloc,
    )
    with grpc.secure_channel(
        target, credentials, [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
    ) as channel:
        try:
            for message in channel.stream_stream("/nestsig.v1.Coordinator/StreamCalls")(
                messages, timeout=90
            ):
                for reply in (
                    decode_fields(value) for number, value in list_fields(message) if number == 1
                ):
                    counts[codes[decode_fields(reply[2]).get(1, 0)] if 2 in reply else "ok"] += 1
        except grpc.RpcError as error:
            counts[str(error.code())] += 1
    return dict(counts)
