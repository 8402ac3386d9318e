"""Builds, signs and decodes PSBTs."""

import base64
import io
import json
import secrets
import struct
import subprocess
from pathlib import Path

from support.cluster import Cluster
from support.commands import BINARY, run_setup_command


def encode_size(size):
    return bytes([size]) if size < 253 else b"\xfd" + struct.pack("<H", size)


def encode_bytes(value):
    return encode_size(len(value)) + value


def encode_u32(value):
    return struct.pack("<I", value)


def encode_psbt(*maps):
    return b"psbt\xff" + b"".join(
        b"".join(encode_bytes(key) + encode_bytes(value) for key, value in fields.items()) + b"\0"
        for fields in maps
    )


def decode_psbt(data):
    stream, maps, fields = io.BytesIO(data[5:]), [], {}

    def read_bytes():
        size = stream.read(1)[0]
        return stream.read(
            size if size < 253 else int.from_bytes(stream.read(2 << size - 253), "little")
        )

    while stream.tell() < len(data) - 5:
        if key := read_bytes():
            fields[key] = read_bytes()
        else:
            maps, fields = [*maps, fields], {}
    return maps


def encode_output(amount_sat, output_key):
    return struct.pack("<q", amount_sat) + encode_bytes(b"\x51\x20" + output_key)


def encode_transaction(outpoints, outputs):
    inputs = b"".join(outpoint + b"\0\xff\xff\xff\xff" for outpoint in outpoints)
    return b"".join(
        [
            encode_u32(2),
            encode_size(len(outpoints)),
            inputs,
            encode_size(len(outputs)),
            *outputs,
            bytes(4),
        ]
    )


def generate_outpoint():
    return secrets.token_bytes(32) + bytes(4)


def build_version_0(outpoints, spent_outputs, outputs, input_fields=None):
    return [
        {b"\0": encode_transaction(outpoints, outputs)},
        *({b"\1": spent, **(input_fields or {})} for spent in spent_outputs),
        *({} for _ in outputs),
    ]


def build_psbt(output_key, input_count=1):
    """Return a version 0 PSBT that spends `input_count` outputs of `output_key` to one output."""
    outpoints = [generate_outpoint() for _ in range(input_count)]
    spent_outputs = [encode_output(100_000, output_key)] * input_count
    return encode_psbt(
        *build_version_0(
            outpoints, spent_outputs, [encode_output(99_000 * input_count, output_key)]
        )
    )


def run_psbt_sign(cluster, contents, *options, timeout_s=90):
    """Run `psbt sign` for channel 5 of tree `t`, with `contents` on its standard input."""
    command = [BINARY, "psbt", "sign", "--cluster", cluster.cluster_file]
    command += ["--tree", "t", "--channel", "5", "-", *map(str, options)]
    return subprocess.run(command, input=contents, capture_output=True, timeout=timeout_s)


def sign_psbt(cluster, maps):
    """Return the maps of the signed PSBT, or None, and the command's standard error."""
    result = run_psbt_sign(cluster, encode_psbt(*maps).hex().encode())
    signed_maps = decode_psbt(base64.b64decode(result.stdout)) if result.returncode == 0 else None
    return signed_maps, result.stderr.decode().strip()


def export_descriptor(cluster: Cluster, directory: Path, *options: str) -> str:
    """Run `tree export` for the tree `t`, whose children must be all signers."""
    invitation = directory / "t.invitation"
    invitation.write_text(
        f'version = 1\ntree = "t"\nparent = "coordinator"\naudit_public_key = "{"01" * 32}"\n'
        f"key_path = [{json.dumps(sorted(cluster.info['signer_keys'].values()))}]\n"
    )
    return run_setup_command("tree", "export", "--invitation", invitation, *options)
