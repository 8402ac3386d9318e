"""Fault: a coordinator crashes directly after an answer. The signers and a witness are lost too,
while its peer is idle.

Expected: the peer returns the record.
"""

import signal

from support.api import describe_answer
from support.assertions import check_promise, require
from support.concurrency import wait_until
from support.postgres import start_cluster, start_on_new_store, start_server
from support.processes import is_ready, stop_process
from support.store_witnesses import find_store_witnesses


def test_peer_withholds_last_records_of_crashed_writer() -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        writer, _ = coordinators = start_on_new_store(cluster, [[port], [port]])
        signers = cluster.find_processes("signer")
        require(wait_until(lambda: all(map(is_ready, coordinators)), 15), "not ready")
        cluster.wait_until_signing("t")

        def is_returned():
            answer = cluster.send_request("GET", "/v1/sessions/commitment", None, 1)
            return describe_answer(answer) == "signed"

        require("signature" in cluster.sign("commitment", "t", b"m"), "no signature")
        for process in [writer, *signers, find_store_witnesses(cluster)[0]]:
            stop_process(process, signal.SIGKILL)
        check_promise(wait_until(is_returned, 15), "the peer withholds an answered record")
