"""Expected: with `retention_s`, a live reservation stays live until its client ends it, and after
`failed` the same request can use it under a new ID.

Trigger: the coordinator crashes between a session's claim of its nonce and the session's record.
The repeat is `failed` beside a paused signer, which makes the claim void. Retention then deletes
that session. With `--control` its ID is no UUIDv7, and so never expires.
"""

import os
import signal

from support.api import create_uuid7, describe_answer, get_error_code, wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import complete_session, create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.coordinators import kill_coordinator_after_claim
from support.processes import suspend_process

RETENTION_S = 12


@known_issue
def test_expiry_of_failed_session_ends_live_reservation():
    with create_two_signer_cluster("--allow-counterparty", "--retention-s", RETENTION_S) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        [body], [signer] = create_completions(cluster, 1), cluster.find_processes("signer", "b")
        wait_for_horizon(cluster, coordinator)
        session_id = "first" if IS_CONTROL else create_uuid7()
        kill_coordinator_after_claim(
            cluster, f"/v1/counterparty-sessions/{session_id}", body, is_recorded=False
        )
        suspend_process(signer)
        repeat = complete_session(cluster, session_id, body)
        require(get_error_code(repeat) == "failed", f"the repeat answers {repeat}")
        os.kill(signer["pid"], signal.SIGCONT)

        def query_nonce():
            return cluster.send_request("GET", "/v1/nonces/n0")

        require(wait_until(lambda: query_nonce().get("state") == "live", 5), "n0 is not live")
        later_id = create_uuid7()
        require("signature" in cluster.sign(later_id, "t", b"m"), "the tree does not sign")

        def has_expired():
            answer = cluster.send_request("GET", f"/v1/sessions/{later_id}")
            return get_error_code(answer) == "expired"

        require(wait_until(has_expired, 3 * RETENTION_S, 0.5), "retention deletes no session")
        status = query_nonce()
        answer = complete_session(cluster, "second", body)
        check_promise(
            status.get("state") == "live" and "signature" in answer,
            f"the reservation answers {describe_answer(status)} with the session "
            f"{status.get('session_id')}, and its request under a new ID {describe_answer(answer)}",
        )
