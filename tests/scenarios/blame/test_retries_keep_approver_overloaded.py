"""`psbt sign --timeout-ms 20000` signs 100 inputs, for which a healthy approver needs 3 s.

The approver has 10 workers and approves everything in 300 ms, within the default `timeout_ms` of
500. With `--control`, the same 100 inputs are signed as 20 transactions, one after another.
"""

import time

from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.processes import read_metric, set_policy
from support.psbt import build_psbt, run_psbt_sign

SUCCESS_METRIC = r'nestsig_answers_total\{.*code="ok"'


def test_retries_keep_approver_overloaded():
    approved_messages = []

    def approve_request(fields):
        time.sleep(0.3)
        approved_messages.append(fields[6])
        return True

    with create_two_signer_cluster() as cluster:
        [coordinator], output_key = (
            cluster.find_processes("coordinator"),
            bytes.fromhex(cluster.get_key("t", channel=5, taproot="bip86")),
        )
        server, policy = start_approver(cluster, approve_request, thread_count=10)
        set_policy(cluster.find_processes("signer", "a")[0], policy)
        time.sleep(1)
        initial_count = read_metric(coordinator, SUCCESS_METRIC)
        results = [
            run_psbt_sign(cluster, build_psbt(output_key, input_count), "--timeout-ms", 20000)
            for input_count in ([5] * 20 if IS_CONTROL else [100])
        ]
        signed_count = read_metric(coordinator, SUCCESS_METRIC) - initial_count
        summary = f"{signed_count:.0f} of 100 were signed, with {len(approved_messages)} approvals"
        server.stop(0)
    check_promise(
        all(result.returncode == 0 for result in results),
        f"{summary}: {results[-1].stderr.decode().strip()[-170:]}",
    )
