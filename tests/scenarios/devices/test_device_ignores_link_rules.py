"""A device that passes `nestsig conformance` must follow the rules of docs/signer-interface.md,
Behavior.

The script acts as the parent of examples/python-signer. A second Hello must close the link. A
Commit whose Cancel has already arrived on a newer link must fail, or its nonce occupies the
device's quota until it restarts. With `--control`, it sends one Hello, and the Cancel follows the
Commit.
"""

import contextlib
import json
import queue
import secrets
import struct
import subprocess
import tempfile
from pathlib import Path

import grpc
from google.protobuf.wrappers_pb2 import BytesValue

from support import musig
from support.assertions import IS_CONTROL, check_promise
from support.commands import run_command
from support.devices import DEVICE_COMMAND

PUBLIC_KEY = musig.multiply_generator(1).hex()
NONCE_RECORD, NONCE_LIVE = 2, 0


def encode_query(nonce_id):
    return b"\5" + struct.pack(">QI", 2, 2_000_000) + nonce_id


def test_device_ignores_link_rules():
    class ParentLink:
        def __init__(self):
            self.frames = queue.Queue()
            method = channel.stream_stream(
                "/nestsig.v1.Link/Open", BytesValue.SerializeToString, BytesValue.FromString
            )
            self.replies = method(iter(self.frames.get, None), timeout=10)
            self.exchange_frame(hello)

        def exchange_frame(self, frame):
            self.frames.put(BytesValue(value=frame))
            return next(self.replies).value

    with tempfile.TemporaryDirectory() as directory_name:
        directory, key_path = (
            Path(directory_name) / "conformance",
            Path(directory_name) / "test.key",
        )
        key_path.write_text(f"{1:064x}")
        run_command("conformance", "init", "--key", PUBLIC_KEY, "--output-dir", directory)
        device = subprocess.Popen(
            [
                *DEVICE_COMMAND,
                "--listen",
                "127.0.0.1:0",
                "--key-file",
                key_path,
                "--enrollments",
                directory / "enrollments.jsonl",
                "--tls-dir",
                directory / "device",
                "--parent",
                "parent.nestsig.internal",
            ],
            stdout=subprocess.PIPE,
            text=True,
        )
        try:
            address = f"127.0.0.1:{device.stdout.readline().split()[-1]}"
            status, _ = run_command(
                "conformance",
                "run",
                "--key",
                PUBLIC_KEY,
                "--tls-dir",
                directory / "parent",
                "--address",
                address,
                "--counterparty",
            )
            credentials = grpc.ssl_channel_credentials(
                *(
                    (directory / "parent" / name).read_bytes()
                    for name in ("ca.crt", "tls.key", "tls.crt")
                )
            )
            channel = grpc.secure_channel(
                address, credentials, [("grpc.ssl_target_name_override", "device.nestsig.internal")]
            )
            enrollments = map(
                json.loads, (directory / "enrollments.jsonl").read_text().splitlines()
            )
            levels = next(
                entry["key_path"] for entry in enrollments if entry.get("allow_counterparty")
            )
            tree_key, parent_key = (
                musig.aggregate_keys(list(map(bytes.fromhex, levels[index]))) for index in (0, -1)
            )
            hello, attempt_id, failures = (
                b"\1\0\0\0\1" + parent_key,
                b"rs\0\0" + secrets.token_bytes(12),
                [],
            )
            commit = b"\3" + struct.pack(">QI", 1, 2_000_000) + attempt_id + tree_key + b"\1"
            cancel = b"\7" + attempt_id + encode_query(bytes(16))
            old_link, new_link = ParentLink(), ParentLink()
            if not IS_CONTROL:
                new_link.exchange_frame(cancel)
            reply = old_link.exchange_frame(commit)
            if IS_CONTROL:
                new_link.exchange_frame(cancel)
            if (
                reply[0] == NONCE_RECORD
                and new_link.exchange_frame(encode_query(reply[9:25]))[-1] == NONCE_LIVE
            ):
                failures.append("the nonce of a cancelled Commit stays live")
            if not IS_CONTROL:
                with contextlib.suppress(grpc.RpcError):
                    new_link.exchange_frame(hello)
                    failures.append("a second Hello is answered")
        finally:
            device.kill()
            device.wait()
    check_promise(
        not (failures or status), f"conformance exits with {status}; violations: {failures}"
    )
