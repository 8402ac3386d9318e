"""Fault: a coordinator is paused for a second. The client repeats `erase_session` on another one,
and reports its `not_found` as final. The client then tries to sign, and the first coordinator
resumes and executes its copy of the erasure.

Expected: an erasure that answered `not_found` erases nothing, because no signature is confirmed
afterwards. `outcome_unknown` would be a correct answer. `--control` omits the pause.
"""

import os
import signal
import time

import nestsig
from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.processes import suspend_process, wait_for_leader


def test_answered_erasure_erases_later_session():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        cluster.wait_until_signing("t")
        coordinators = cluster.find_processes("coordinator")
        leader_index = wait_for_leader(coordinators)
        follower_index = (leader_index + 1) % 3
        settings = nestsig.Cluster.load(cluster.cluster_file)
        # A new client sends its first calls to the first coordinator.
        urls = [settings.grpc_urls[(follower_index + offset) % 3] for offset in range(3)]
        files = settings.ca, settings.certificate, settings.key
        with nestsig.Client(nestsig.Cluster(urls, *files, settings.trees)) as client:
            time.sleep(1)
            if not IS_CONTROL:
                suspend_process(coordinators[follower_index])
            try:
                client.erase_session("payment")
                require(False, "an unknown session was erased")
            except nestsig.NotFoundError:
                pass
            except nestsig.OutcomeUnknownError:
                return
            session = describe_answer(cluster.sign("payment", "t", b"hello", leader_index))
            os.kill(coordinators[follower_index]["pid"], signal.SIGCONT)
            time.sleep(3)
        record = cluster.send_request("GET", "/v1/sessions/payment", None, leader_index)
    check_promise(
        (session, describe_answer(record)) == ("conflict", "not_found"),
        f"the only erasure answered `not_found`, the session answered `{session}`, and its lookup "
        f"now answers `{describe_answer(record)}`",
    )
