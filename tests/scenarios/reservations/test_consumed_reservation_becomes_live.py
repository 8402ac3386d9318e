"""Expected: once a query has answered `consumed`, every later one answers that, with the same
session, since only `unknown` and `live` can change.

Trigger: the coordinator crashes after a session has claimed its reserved nonce, and before the
session's record. The client queries the nonce, and repeats the session while one signer is paused.
It then queries the nonce again, and after `failed` sends the same request under a new ID. With
`--control` the crash follows the session's record.
"""

import os
import signal

from support.api import describe_answer, get_error_code
from support.assertions import check_promise
from support.channels import complete_session, create_completions
from support.cluster import create_two_signer_cluster
from support.coordinators import kill_coordinator_after_claim
from support.processes import suspend_process


def query_nonce(cluster):
    answer = cluster.send_request("GET", "/v1/nonces/n0")
    return describe_answer(answer), answer.get("session_id")


def test_consumed_reservation_becomes_live() -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [body], [signer] = create_completions(cluster, 1), cluster.find_processes("signer", "b")
        kill_coordinator_after_claim(cluster, "/v1/counterparty-sessions/first", body)
        states = [query_nonce(cluster)]

        suspend_process(signer)
        repeat = complete_session(cluster, "first", body)
        os.kill(signer["pid"], signal.SIGCONT)
        cluster.wait_until_signing("t")
        states.append(query_nonce(cluster))
        if get_error_code(repeat) == "failed":
            complete_session(cluster, "second", body)
        states.append(query_nonce(cluster))

        final_states = [state for state in states if state[0] not in ("live", "unknown")]
        check_promise(
            not final_states or set(states[states.index(final_states[0]) :]) == {final_states[0]},
            f"the queries answered {states}, and the repeat {describe_answer(repeat)}",
        )
