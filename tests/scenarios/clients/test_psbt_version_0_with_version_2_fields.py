"""Fault: `psbt sign` accepts 13 of BIP-370's 24 invalid vectors. Twelve are version 0 PSBTs with
fields of version 2, which describe two transactions. A reader such as embit shows the one in
PSBT_OUT_SCRIPT, while the other is signed. The last is a PSBT_IN_REQUIRED_HEIGHT_LOCKTIME of 0,
which replaces the fallback lock time by 0.

Expected: each such PSBT is refused. `--control` omits the invalid field, and expects a signature.
"""

import secrets
import struct

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.psbt import build_version_0, encode_output, encode_u32, generate_outpoint, sign_psbt


def test_psbt_version_0_with_version_2_fields():
    with create_two_signer_cluster() as cluster:
        key, outpoint = cluster.compute_public_key("t", 5, b""), generate_outpoint()
        spent_output, output = (
            encode_output(100_000, key),
            encode_output(99_000, secrets.token_bytes(32)),
        )
        cases = {}
        for name, map_index, field_type, value in [
            ("GLOBAL_TX_VERSION", 0, 2, encode_u32(3)),
            ("GLOBAL_FALLBACK_LOCKTIME", 0, 3, encode_u32(900_000)),
            ("GLOBAL_INPUT_COUNT", 0, 4, b"\1"),
            ("GLOBAL_OUTPUT_COUNT", 0, 5, b"\1"),
            ("GLOBAL_TX_MODIFIABLE", 0, 6, b"\3"),
            ("IN_PREVIOUS_TXID", 1, 0x0E, secrets.token_bytes(32)),
            ("IN_OUTPUT_INDEX", 1, 0x0F, encode_u32(1)),
            ("IN_SEQUENCE", 1, 0x10, encode_u32(144)),
            ("IN_REQUIRED_TIME_LOCKTIME", 1, 0x11, encode_u32(1_900_000_000)),
            ("IN_REQUIRED_HEIGHT_LOCKTIME", 1, 0x12, encode_u32(900_000)),
            ("OUT_AMOUNT", 2, 3, struct.pack("<q", 1)),
            ("OUT_SCRIPT", 2, 4, spent_output[9:]),
        ]:
            cases[f"version 0 with {name}"] = (
                build_version_0([outpoint], [spent_output], [output]),
                map_index,
                field_type,
                value,
            )
        version_2 = [
            {
                b"\2": encode_u32(2),
                b"\3": encode_u32(900_000),
                b"\4": b"\1",
                b"\5": b"\1",
                b"\xfb": encode_u32(2),
            },
            {b"\1": spent_output, b"\x0e": outpoint[:32], b"\x0f": outpoint[32:]},
            {b"\3": output[:8], b"\4": output[9:]},
        ]
        cases["version 2 with a required height of 0"] = (version_2, 1, 0x12, encode_u32(0))
        signed_names = []
        for name, (maps, map_index, field_type, value) in cases.items():
            if not IS_CONTROL:
                maps[map_index][bytes([field_type])] = value
            signed, error = sign_psbt(cluster, maps)
            check_promise(signed or not IS_CONTROL, f"a valid PSBT is refused: {error}")
            signed_names += [name] if signed else []
    check_promise(
        IS_CONTROL or not signed_names,
        f"{len(signed_names)} of {len(cases)} invalid PSBTs are signed: {', '.join(signed_names)}",
    )
