"""`nestsig channel-service` and the gRPC calls of its node."""

import contextlib
import socket
import subprocess
import time
from pathlib import Path

import grpc

import nestsig
from support import musig
from support.assertions import require
from support.channel_node import build_request
from support.commands import BINARY
from support.concurrency import wait_until
from support.identities import create_identity
from support.protobuf import decode_fields, encode_field
from support.tcp_proxy import TcpProxy, parse_port


class ChannelService:
    """`nestsig channel-service` for tree `t`, and the gRPC connection of its node."""

    def __init__(self, cluster, *options, binary=BINARY):
        self.cluster = cluster
        self.tls_directory = create_identity(cluster, "service")
        self.node_directory = create_identity(cluster, "lightning")
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.log_path = self.tls_directory / "process.log"
        self.command = [binary, "channel-service", "--cluster", cluster.cluster_file, "--tree", "t"]
        self.command += ["--database", Path(cluster.directory.name) / "node.db"]
        self.command += ["--listen", self.address, "--tls-dir", self.tls_directory]
        self.command += ["--node", "lightning", *map(str, options)]
        self.start_process()
        self.channel = self.open_connection()

    def start_process(self):
        with open(self.log_path, "w") as log:
            self.process = self.cluster.spawn(self.command, log, subprocess.STDOUT)
        is_listening = wait_until(lambda: "listening on" in self.log_path.read_text(), 15)
        require(is_listening, f"the service printed {self.log_path.read_text()}")

    def open_connection(self, address=None):
        names = ("ca.crt", "tls.key", "tls.crt")
        credentials = grpc.ssl_channel_credentials(
            *((self.node_directory / name).read_bytes() for name in names)
        )
        options = [
            ("grpc.ssl_target_name_override", "service.nestsig.internal"),
            ("grpc.enable_http_proxy", 0),
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.initial_reconnect_backoff_ms", 100),
            ("grpc.max_reconnect_backoff_ms", 200),
        ]
        return grpc.secure_channel(address or self.address, credentials, options)

    def send_call(self, method, request=b"", timeout_s=60):
        call = self.channel.unary_unary(f"/nestsig.channel.v1.ChannelSigner/{method}")
        return call(request, timeout=timeout_s)

    def add_counterparty(self, reply):
        """Set the peer's key for the `NewFunding` in `reply`, and return that funding."""
        fields = decode_fields(reply)
        identifier = decode_fields(fields.get(1, b""))
        funding_id = nestsig.FundingId(identifier.get(1, 0), identifier.get(2, 0))
        key = encode_field(2, musig.Counterparty.KEY)
        self.send_call("SetCounterpartyKey", encode_field(1, encode_funding(funding_id)) + key)
        return nestsig.NewFunding(funding_id, fields[2], fields[3], fields.get(4))

    def accept_commitment(self, number, *requests):
        fields = b"".join(encode_field(2, encode_request(request)) for request in requests)
        return self.send_call("AcceptLocalCommitment", encode_field(1, number) + fields)

    def open_channel(self):
        """Return the funding and the nonce of commitment 1."""
        funding = self.add_counterparty(self.send_call("Open"))
        accepted = self.accept_commitment(0, build_request(funding, funding.nonce))
        return funding, decode_fields(decode_fields(self.send_call("Revoke", accepted))[1])[2]

    def reserve_spend_nonce(self, funding):
        return decode_fields(self.send_call("ReserveSpendNonce", encode_funding(funding.id)))[1]

    def sign_splice(self, funding, splice):
        """Run the rest of steps 1 to 3 at commitment 0, and return that commitment's sighash."""
        spend_nonce, request = (
            self.reserve_spend_nonce(funding),
            build_request(splice, splice.nonce),
        )
        self.accept_commitment(0, request)
        fields = encode_field(2, encode_request(build_request(funding, spend_nonce)))
        self.send_call("SignSpliceInput", encode_field(1, encode_funding(splice.id)) + fields)
        return request.sighash

    def send_delayed_call(self, method, request):
        """Let a call time out on a stalled connection, which the node then replaces.

        Return a function that lets the stalled bytes arrive.
        """
        proxy = TcpProxy(parse_port(self.address))
        self.channel.close()
        self.channel = self.open_connection(proxy.address)
        self.send_call("ListChannels")
        proxy.set_mode("stall")
        with contextlib.suppress(grpc.RpcError):
            self.send_call(method, request, timeout_s=2)
        self.channel.close()
        self.channel = self.open_connection()
        return lambda: (proxy.set_mode("forward"), time.sleep(1))


def encode_funding(funding_id):
    return encode_field(1, funding_id[0]) + encode_field(2, funding_id[1])


def encode_request(request):
    fields = encode_field(1, encode_funding(request.funding)) + encode_field(2, request.sighash)
    fields += encode_field(3, request.counterparty_nonce)
    if request.counterparty_signature is not None:
        fields += encode_field(4, request.counterparty_signature)
    return fields
