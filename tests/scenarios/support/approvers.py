"""A scripted approver, and the example approver."""

import hashlib
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import grpc

from support.assertions import require
from support.commands import BINARY
from support.config import get_config_path
from support.identities import create_identity
from support.processes import reload_process
from support.protobuf import decode_fields, encode_field

APPROVER_BINARY = BINARY.with_name("nestsig-example-approver")


def compute_request_id(fields):
    values = [
        fields.get(1, b""),
        fields.get(2, b""),
        fields[3].to_bytes(4, "big") if 3 in fields else None,
        decode_fields(fields[4]).get(1, b"") if 4 in fields else None,
        fields.get(5),
        fields.get(6, b""),
        fields.get(7, b""),
        fields.get(9, b""),
    ]
    parts = (
        b"\xff" * 4 if value is None else len(value).to_bytes(4, "big") + value for value in values
    )
    return hashlib.sha256(b"nestsig/approval-id" + b"".join(parts)).digest()


def start_approver(cluster, decide, thread_count=16):
    """Serve the approver API with `decide(fields) -> bool`. Return the server and the text of a
    policy that uses it.
    """

    def approve(request, _):
        fields = decode_fields(request)
        return encode_field(1, int(decide(fields))) + encode_field(3, compute_request_id(fields))

    directory = create_identity(cluster, "approver")
    handler = grpc.method_handlers_generic_handler(
        "nestsig.v1.Approver", {"Approve": grpc.unary_unary_rpc_method_handler(approve)}
    )
    server = grpc.server(ThreadPoolExecutor(thread_count), [handler])
    key, certificate, ca = (
        (directory / name).read_bytes() for name in ("tls.key", "tls.crt", "ca.crt")
    )
    port = server.add_secure_port(
        "127.0.0.1:0", grpc.ssl_server_credentials([(key, certificate)], ca, True)
    )
    server.start()
    return server, f'kind = "approver"\nname = "approver"\naddress = "127.0.0.1:{port}"'


def start_example_approver(cluster, limit_sat, environment=None):
    """Start the example approver for signer `a`, with the identity `b`. Return its address."""
    [identity] = cluster.find_processes("signer", "b")
    command = [APPROVER_BINARY, "--listen", "127.0.0.1:0", "--tls-dir", identity["data_dir"]]
    command += ["--signer", "a", "--daily-limit-sat", str(limit_sat)]
    process = cluster.spawn(
        command, subprocess.PIPE, text=True, env=os.environ | (environment or {})
    )
    return process.stdout.readline().split()[-1]


def set_approver(process, address):
    path = get_config_path(process)
    policy = f'[policy]\nkind = "approver"\nname = "b"\naddress = "{address}"\n'
    path.write_text(re.sub(r"(?ms)^\[policy\].*?(?=^\[|\Z)", "", path.read_text()) + "\n" + policy)
    require(reload_process(process), "the policy is invalid")
    time.sleep(1.5)
