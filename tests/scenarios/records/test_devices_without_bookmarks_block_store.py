"""Fault: no running child keeps bookmarks, which is an optional capability, and one other child is
down. After a restart the coordinator never finishes collecting bookmarks. It answers `overloaded`
for every tree, also for recorded sessions, although its store is intact and all signers of the tree
`t` are connected. The devices are examples/python-signer without that capability.

Expected (N14, B4; docs/storage.md, Bookmarks): "Calls wait up to 1 s for every replica, and fail
until one has answered." With `--control`, the signer of the other tree stays up. NESTSIG_SOURCE_DIR
names the project's root, by default the working directory.
"""

import base64
import hashlib
import hmac
import os
import re
import shutil
import socket
import sys
import tomllib
from pathlib import Path

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from support.api import can_sign, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import read_log_tail, restart_with_log, stop_process

DEVICE_SCRIPT = (
    Path(os.environ.get("NESTSIG_SOURCE_DIR", ".")).resolve() / "examples/python-signer/signer.py"
)


def derive_key(secret, salt, info):
    return HKDF(hashes.SHA256(), 32, salt, info).derive(secret)


def unwrap_file_key(seed, encapsulation, wrapped_key):
    """Open an mlkem768x25519 age stanza: HPKE with X-Wing, HKDF-SHA256 and ChaCha20-Poly1305."""
    expanded_seed, share = hashlib.shake_256(seed).digest(96), encapsulation[-32:]
    private_key = X25519PrivateKey.from_private_bytes(expanded_seed[64:])
    shared_secret = hashlib.sha3_256(
        MLKEM768PrivateKey.from_seed_bytes(expanded_seed[:64]).decapsulate(encapsulation[:-32])
        + private_key.exchange(X25519PublicKey.from_public_bytes(share))
        + share
        + private_key.public_key().public_bytes_raw()
        + b"\\.//^\\"
    ).digest()
    prefix = b"HPKE-v1HPKE\x64\x7a\0\1\0\3"
    context = b"\0" + b"".join(
        hmac.digest(b"", prefix + label, "sha256")
        for label in (b"psk_id_hash", b"info_hashage-encryption.org/mlkem768x25519")
    )
    key, nonce = (
        HKDF(
            hashes.SHA256(), size, shared_secret, size.to_bytes(2, "big") + prefix + label + context
        ).derive(prefix + b"secret")
        for size, label in ((32, b"key"), (12, b"base_nonce"))
    )
    return ChaCha20Poly1305(key).decrypt(nonce, wrapped_key, None)


def export_secret_key(directory):
    """Decrypt the test key in `directory`, and return the path of a file with it in hex."""
    identity = re.search(r"AGE-SECRET-KEY-PQ-1(\w+)", (directory / "identity.key").read_text())[
        1
    ].lower()[:-6]
    bits = "".join(
        f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(character):05b}" for character in identity
    )
    data = (directory / "signer.key.age").read_bytes()
    if data.startswith(b"-----"):
        data = base64.b64decode(b"".join(data.splitlines()[1:-1]))
    stanza = re.search(rb"-> mlkem768x25519 (\S+)\n(\S+)\n", data).groups()
    file_key = unwrap_file_key(
        int(bits[:256], 2).to_bytes(32, "big"),
        *(base64.b64decode(field + b"==") for field in stanza),
    )
    payload = data[re.search(rb"\n--- \S+\n", data).end() :]
    key = ChaCha20Poly1305(derive_key(file_key, payload[:16], b"payload")).decrypt(
        bytes(11) + b"\1", payload[16:], None
    )
    (directory / "device.key").write_text(key.hex() if len(key) == 32 else key.decode())
    return directory / "device.key"


def is_listening(address):
    host, port = address.rsplit(":", 1)
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


def create_device_command(process, script):
    directory, config = (
        Path(process["data_dir"]),
        tomllib.loads(get_config_path(process).read_text()),
    )
    return [
        sys.executable,
        "-B",
        str(script),
        "--listen",
        config["listen"],
        "--key-file",
        str(export_secret_key(directory)),
        "--enrollments",
        str(directory / config["enrollments"]),
        "--tls-dir",
        str(directory),
        *(f"--parent={name}.nestsig.internal" for name in config["parents"]),
    ]


def test_devices_without_bookmarks_block_store():
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "u": ["a", "c"]})
    ) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        device_directory = shutil.copytree(
            DEVICE_SCRIPT.parent, Path(cluster.directory.name) / "device"
        )
        replace_text(device_directory / "capabilities.py", "(0b11)", "(0b01)")
        for signer in cluster.find_processes("signer"):
            stop_process(signer)
            signer["command"] = create_device_command(signer, device_directory / "signer.py")
            restart_with_log(cluster, signer)
            address = tomllib.loads(get_config_path(signer).read_text())["listen"]
            require(
                wait_until(lambda address=address: is_listening(address), 15),
                f"the device did not start: {read_log_tail(signer)}",
            )
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("recorded", "t", b"message"), "no signature")
        if not IS_CONTROL:
            cluster.kill_process(cluster.find_processes("signer", "c")[0])
        stop_process(coordinator)
        restart_with_log(cluster, coordinator)
        can_sign(cluster, 10)
        answers = [
            get_error_code(cluster.sign(session_id, "t", b"message")) or "signed"
            for session_id in ("recorded", "new")
        ]
        print(
            *[line for line in read_log_tail(coordinator, 100).splitlines() if "bookmarks" in line][
                :1
            ]
        )
    check_promise(
        answers == ["signed"] * 2,
        f"on the healthy tree, a recorded session answers {answers[0]}, and a new one {answers[1]}",
    )
