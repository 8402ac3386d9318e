"""Replaces a signer of a development cluster with examples/python-signer."""

import base64
import hashlib
import hmac
import re
import socket
import sys
import tomllib
from pathlib import Path

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from support.assertions import require
from support.commands import REPOSITORY
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import read_log_tail, restart_with_log

DEVICE_COMMAND = [sys.executable, "-B", str(REPOSITORY / "examples/python-signer/signer.py")]


def derive_key(secret, salt, info):
    return HKDF(hashes.SHA256(), 32, salt, info).derive(secret)


def unwrap_file_key(seed, encapsulation, wrapped_key):
    """Open an age stanza of the type mlkem768x25519, which is HPKE with X-Wing."""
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
    """Decrypt the signer's key in `directory`, and return the path of a copy in hex."""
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


def replace_with_device(cluster, process):
    directory = Path(process["data_dir"])
    config = tomllib.loads(get_config_path(process).read_text())
    cluster.kill_process(process)
    process["command"] = [
        *DEVICE_COMMAND,
        f"--listen={config['listen']}",
        f"--key-file={export_secret_key(directory)}",
        f"--enrollments={directory / config['enrollments']}",
        f"--tls-dir={directory}",
        *(f"--parent={name}.nestsig.internal" for name in config["parents"]),
    ]
    restart_with_log(cluster, process)
    is_started = wait_until(lambda: is_listening(config["listen"]), 15)
    require(is_started, f"the device did not start: {read_log_tail(process)}")
