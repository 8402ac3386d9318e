"""Expected: a member returns the record that another member has just confirmed to a client.

That member and both signers are killed directly after the answer, five times. With `--control`,
they are killed 2 s later.
"""

import signal
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import stop_process
from support.store_witnesses import signal_processes, start_processes


def test_member_withholds_last_record_of_crashed_writer() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        victims = [cluster.find_processes("coordinator")[0], *cluster.find_processes("signer")]
        for trial_index in range(5):
            cluster.wait_until_signing("t")
            session_id = f"commitment-{trial_index}"
            expected = cluster.sign(session_id, "t", b"m").get("signature")
            require(expected, "no signature")
            time.sleep(2 if IS_CONTROL else 0)
            signal_processes(victims, signal.SIGSTOP)
            for process in victims:
                stop_process(process, signal.SIGKILL)

            def is_returned(session_id=session_id, expected=expected):
                answer = cluster.send_request("GET", f"/v1/sessions/{session_id}", None, 1)
                return answer.get("signature") == expected

            check_promise(wait_until(is_returned, 8), f"member 1 withholds {session_id}")
            start_processes(cluster, victims)
