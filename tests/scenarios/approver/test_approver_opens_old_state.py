"""Expected: at most `daily_limit_sat` is approved in 24 hours, also after the approver's state has
been restored from a copy. An approver that refuses that copy is correct too.

With `--control`, the approver restarts on its current state.
"""

import shutil
from pathlib import Path

from support.approvers import set_approver, start_wallet_approver
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.processes import get_process
from support.psbt import build_version_0, encode_output, generate_outpoint, sign_psbt

LIMIT_SAT = 50_000


@known_issue
def test_approver_opens_old_state():
    with create_two_signer_cluster() as cluster:
        key, signer = cluster.compute_public_key("t", 5, b""), get_process(cluster, "a")
        state_path = Path(get_process(cluster, "b")["data_dir"]) / "state.db"
        copy_path = Path(cluster.directory.name) / "state.copy"

        def sign_spend():
            outputs = [encode_output(LIMIT_SAT - 100, b"\7" * 32)]
            maps = build_version_0([generate_outpoint()], [encode_output(LIMIT_SAT, key)], outputs)
            return bool(sign_psbt(cluster, maps)[0])

        def start_approver():
            if address := start_wallet_approver(cluster, LIMIT_SAT):
                set_approver(signer, address)
            return cluster.children[-1]

        def stop_approver(approver):
            approver.terminate()
            approver.wait()

        stop_approver(start_approver())
        shutil.copy(state_path, copy_path)
        approver = start_approver()
        require(sign_spend(), "the first transaction is refused")
        require(not sign_spend(), "the limit does not hold before the restart")
        stop_approver(approver)
        if not IS_CONTROL:
            shutil.copy(copy_path, state_path)
        start_approver()
        check_promise(not sign_spend(), f"{2 * LIMIT_SAT} sat are signed, {LIMIT_SAT} are allowed")
