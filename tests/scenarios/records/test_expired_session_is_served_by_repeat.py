"""No fault: with retention, `GetSession` of a counterparty session answers `expired` as soon as the
horizon passes its ID, and a later repeat still returns its partial signature until the sweep
reaches it.

Expected: `expired` is final, since api.md says that any record is deleted. With `--control` the
session is an ordinary one.
"""

from support.api import create_uuid7, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_counterparty_request
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until


def test_expired_session_is_served_by_repeat():
    with create_two_signer_cluster(
        "--allow-counterparty", "--reserved-nonces", 1000, "--retention-s", 2
    ) as cluster:
        served_count = 0
        for _ in range(6):
            session_id = create_uuid7()
            path, request = (
                (f"/v1/sessions/{session_id}", {"tree": "t", "message": "00"})
                if IS_CONTROL
                else (f"/v1/counterparty-sessions/{session_id}", create_counterparty_request())
            )
            require("error" not in cluster.send_request("PUT", path, request), "the session failed")
            require(
                wait_until(
                    lambda session_id=session_id: (
                        get_error_code(cluster.send_request("GET", f"/v1/sessions/{session_id}"))
                        == "expired"
                    ),
                    10,
                ),
                "no expiry",
            )
            served_count += "error" not in cluster.send_request("PUT", path, request)
        check_promise(
            served_count == 0,
            f"{served_count} of 6 repeats returned a result after GetSession had answered expired",
        )
