"""Expected: `psbt sign` leaves the input of another wallet unchanged.

That input has a `PSBT_IN_BIP32_DERIVATION` for an uncompressed key, by which its wallet finds the
key of a legacy script. With `--control` the key is compressed.
"""

import hashlib

from coincurve import PrivateKey

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.psbt import (
    build_version_0,
    encode_bytes,
    encode_output,
    encode_transaction,
    generate_outpoint,
    sign_psbt,
)


def test_psbt_rewrites_uncompressed_key():
    other_key = PrivateKey().public_key.format(compressed=IS_CONTROL)
    legacy_output = (1000).to_bytes(8, "little") + encode_bytes(encode_bytes(other_key) + b"\xac")
    funding = encode_transaction([generate_outpoint()], [legacy_output])
    legacy_outpoint = hashlib.sha256(hashlib.sha256(funding).digest()).digest() + bytes(4)
    with create_two_signer_cluster() as cluster:
        output = encode_output(1000, cluster.compute_public_key("t", 5, b""))
        maps = build_version_0([generate_outpoint(), legacy_outpoint], [output] * 2, [output])
        maps[2] = {b"\0": funding, b"\6" + other_key: bytes(8)}
        signed_maps, error = sign_psbt(cluster, maps)
    require(signed_maps, f"the PSBT was not signed: {error}")
    expected, actual = ([key.hex() for key in fields] for fields in (maps[2], signed_maps[2]))
    check_promise(
        signed_maps[2] == maps[2], f"input 1 had the keys {expected}, and now has {actual}"
    )
