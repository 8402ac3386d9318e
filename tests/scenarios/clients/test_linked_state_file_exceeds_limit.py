"""Fault: two approvers, one for each replica of a signer, share one state file through symbolic
links, and overwrite each other's approvals.

Expected: at most `daily_limit_sat` is approved. A replica whose approver refuses to start uses the
other one. With `--control` both approvers name the file by the same path.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.approvers import set_approver, start_wallet_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.identities import create_identity
from support.psbt import build_version_0, encode_output, generate_outpoint, sign_psbt

pytestmark = pytest.mark.under_load

LIMIT_SAT, SPEND_SAT = 400_000, 1_000


def test_linked_state_file_exceeds_limit():
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        state_path, address = Path(cluster.directory.name) / "state.db", None
        for replica in cluster.find_processes("signer", "a"):
            directory = create_identity(cluster, "b")
            (directory / "state.db").symlink_to(state_path)
            path = state_path if IS_CONTROL or not address else directory / "state.db"
            address = start_wallet_approver(cluster, LIMIT_SAT, None, directory, path) or address
            set_approver(replica, address)
        key = cluster.compute_public_key("t", 5, b"")

        def sign_spend(_):
            outputs = [encode_output(SPEND_SAT - 100, b"\7" * 32)]
            maps = build_version_0([generate_outpoint()], [encode_output(SPEND_SAT, key)], outputs)
            return bool(sign_psbt(cluster, maps)[0])

        with ThreadPoolExecutor(32) as pool:
            signed_sat = SPEND_SAT * sum(pool.map(sign_spend, range(600)))
    require(signed_sat >= LIMIT_SAT // 2, f"only {signed_sat} sat are signed")
    check_promise(
        signed_sat <= LIMIT_SAT, f"{signed_sat} sat are signed, with a limit of {LIMIT_SAT} sat"
    )
