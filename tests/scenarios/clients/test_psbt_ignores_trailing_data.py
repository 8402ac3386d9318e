"""Fault: `psbt sign` ignores everything after the maps that a PSBT declares. Of a file with two
PSBTs it signs the first, drops the second and exits with 0. If a version 2 PSBT has more output
maps than its output count, it signs a transaction without the last output, whose amount becomes the
fee.

Expected: it exits with 1, as Bitcoin Core rejects data after a PSBT. With `--control` the input is
one consistent PSBT.
"""

import json
import secrets
import struct

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.psbt import build_psbt, encode_output, encode_psbt, run_psbt_sign


def test_psbt_ignores_trailing_data():
    with create_two_signer_cluster() as cluster:
        cluster.wait_until_signing("t")
        output_key = cluster.compute_public_key("t", 5, b"")
        outputs = [
            {b"\3": struct.pack("<q", amount_sat), b"\4": b"\x51\x20" + output_key}
            for amount_sat in (1_000, 98_000)
        ]
        version_2 = encode_psbt(
            {
                b"\2": struct.pack("<i", 2),
                b"\4": b"\1",
                b"\5": b"\2" if IS_CONTROL else b"\1",
                b"\xfb": struct.pack("<I", 2),
            },
            {
                b"\1": encode_output(100_000, output_key),
                b"\x0e": secrets.token_bytes(32),
                b"\x0f": bytes(4),
            },
            *outputs,
        )
        psbts = [build_psbt(output_key) for _ in range(1 if IS_CONTROL else 2)]
        cases = {
            "two binary PSBTs": b"".join(psbts),
            "two hex lines": b"".join(psbt.hex().encode() + b"\n" for psbt in psbts),
            "an output count of 1 with 2 output maps": version_2,
        }
        results = {
            name: run_psbt_sign(cluster, contents, "--finalize", "--json")
            for name, contents in cases.items()
        }
    accepted_names = [name for name, result in results.items() if result.returncode == 0]
    if IS_CONTROL:
        require(len(accepted_names) == len(cases), f"only {accepted_names} were signed")
    else:
        transactions = [
            json.loads(results[name].stdout)["transaction"]
            for name in accepted_names
            if "count" in name
        ]
        detail = (
            "; the last pays 99000 of 100000 sat as the fee"
            if any(struct.pack("<q", 98_000).hex() not in text for text in transactions)
            else ""
        )
        check_promise(not accepted_names, f"exit status 0 for {accepted_names}{detail}")
