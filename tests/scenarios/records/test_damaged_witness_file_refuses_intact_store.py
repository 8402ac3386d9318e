"""Bits flip throughout the state file of one store witness.

Expected: the coordinator serves the intact store, and then admits the witness again, so that it
survives the loss of another. With `--control`, no bit is flipped.
"""

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process
from support.store_witnesses import (
    find_store_witnesses,
    get_state_path,
    start_processes,
    wait_for_witnesses,
)


def test_damaged_witness_file_refuses_intact_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        damaged, other, *_ = find_store_witnesses(cluster)
        expected = cluster.sign("payment", "t", b"first")["signature"]
        stop_process(coordinator)
        stop_process(damaged)
        content = bytearray(get_state_path(damaged).read_bytes())
        for offset in [] if IS_CONTROL else range(39, len(content), 64):
            content[offset] ^= 1
        get_state_path(damaged).write_bytes(content)
        start_processes(cluster, [damaged])
        restart_with_log(cluster, coordinator)
        wait_until(lambda: is_ready(coordinator), 5)
        answers = [cluster.sign("payment", "t", b"first")]
        wait_for_witnesses(coordinator)
        cluster.wait_until_signing("t")
        stop_process(other)
        answers.append(cluster.sign("payment", "t", b"first"))
        check_promise(
            all(answer.get("signature") == expected for answer in answers),
            f"the intact store answers {list(map(get_error_code, answers))}: "
            + read_log_tail(coordinator),
        )
