"""Fault: a coordinator crashes directly after an answer. The signers and a witness are lost too,
while its peer is idle.

Expected: the peer returns the record, in each of five trials.
"""

import contextlib
import functools
import signal

from support.api import describe_answer
from support.assertions import check_promise, require
from support.concurrency import wait_until
from support.postgres import start_cluster, start_on_new_store, start_server
from support.processes import is_ready, stop_process
from support.store_witnesses import find_store_witnesses, signal_processes, start_processes


def test_peer_withholds_last_records_of_crashed_writer() -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        writer, _ = coordinators = start_on_new_store(cluster, [[port], [port]])
        signers = cluster.find_processes("signer")
        require(wait_until(lambda: all(map(is_ready, coordinators)), 15), "not ready")
        processes = [writer, *signers, find_store_witnesses(cluster)[0]]

        def is_returned(session_id):
            answer = cluster.send_request("GET", f"/v1/sessions/{session_id}", None, 1)
            return describe_answer(answer) == "signed"

        for trial in range(5):
            session_id = f"commitment-{trial}"
            cluster.wait_until_signing("t", 20)
            require("signature" in cluster.sign(session_id, "t", b"m"), "no signature")
            signal_processes(processes, signal.SIGKILL)
            check_promise(
                wait_until(functools.partial(is_returned, session_id), 8),
                f"the peer withholds the answered record {session_id}",
            )
            for process in processes:
                # `dev up` has reaped the process if it was its child.
                with contextlib.suppress(ProcessLookupError):
                    stop_process(process, signal.SIGKILL)
            start_processes(cluster, processes)
