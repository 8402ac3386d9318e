"""A scripted approver, and `nestsig-approver`."""

import hashlib
import json
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

from support.assertions import require
from support.commands import BINARY
from support.config import get_config_path
from support.identities import create_identity
from support.processes import reload_process
from support.protobuf import decode_fields, encode_field

APPROVER_BINARY = BINARY.with_name("nestsig-approver")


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


def start_wallet_approver(cluster, limit_sat, environment=None, directory=None, state="state.db"):
    """Start `nestsig-approver` for signer `a`, with the identity `b`, and create its state if that
    is missing. Return its address, or None if it exits.
    """
    identity, signer = (cluster.find_processes("signer", name)[0] for name in "ba")
    path = Path(directory or identity["data_dir"]) / "approver.toml"
    path.write_text(
        f'listen = "127.0.0.1:0"\nsigners = ["a"]\nstate_file = "{state}"\n'
        f'enrollments = "{signer["data_dir"]}/enrollments.jsonl"\n'
        f'[wallet]\nallowed_destinations = ["*"]\ndaily_limit_sat = {limit_sat}\n'
        "max_fee_rate = 10\n"
    )
    if not (path.parent / state).exists():
        subprocess.run([APPROVER_BINARY, "init", "--config", path], check=True)
    process = cluster.spawn(
        [APPROVER_BINARY, "run", "--config", path],
        subprocess.PIPE,
        text=True,
        env=os.environ | (environment or {}),
    )
    return process.stdout.readline().strip().removeprefix("listening on ") or None


def read_wallet_usage(directory):
    command = [APPROVER_BINARY, "status", "--config", Path(directory) / "approver.toml"]
    return json.loads(subprocess.check_output(command))["wallet_sat"]


def set_approver(process, address, name="b"):
    path = get_config_path(process)
    policy = f'[policy]\nkind = "approver"\nname = "{name}"\naddress = "{address}"\n'
    path.write_text(re.sub(r"(?ms)^\[policy\].*?(?=^\[|\Z)", "", path.read_text()) + "\n" + policy)
    require(reload_process(process), "the policy is invalid")
    time.sleep(1.5)


def check_destination(directory, entry):
    """Return the result of `nestsig-approver check` for one entry of `allowed_destinations`."""
    (directory / "enrollments.jsonl").touch()
    (directory / "approver.toml").write_text(
        'listen = "127.0.0.1:7500"\nsigners = ["a"]\nenrollments = "enrollments.jsonl"\n'
        f'[wallet]\nallowed_destinations = ["{entry}"]\ndaily_limit_sat = 1\nmax_fee_rate = 1\n'
    )
    command = [APPROVER_BINARY, "check", "--config", directory / "approver.toml"]
    return subprocess.run(command, capture_output=True, text=True, timeout=30)
