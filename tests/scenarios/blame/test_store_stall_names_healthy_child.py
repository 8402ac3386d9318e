"""PostgreSQL stalls for most of the timeout of 400 calls, which then continue together. The link to
the healthy signer `b` has a round trip of 300 ms.

Expected (F4): no signer is named for the store's delay. With `--control`, the store does not stall.
"""

import time

from support.api import send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import start_thread, wait_until
from support.link_proxy import LinkProxy
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import get_process

TIMEOUT_S = 4
STALL_DURATION_S = TIMEOUT_S + 1
CALL_COUNT = 400
LOCK_QUERY = "SELECT count(*) FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND granted"


def test_store_stall_names_healthy_child() -> None:
    with start_cluster() as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        [coordinator] = start_on_new_store(cluster, [[port]])
        LinkProxy(cluster).route_child(coordinator, get_process(cluster, "b"), 150)
        cluster.wait_until_signing("t")
        answers = []

        def sign_message(index):
            body = {"tree": "t", "message": "00", "timeout_ms": TIMEOUT_S * 1000}
            answers.append(send_long_request(cluster, "PUT", f"/v1/sessions/s{index}", body))

        if not IS_CONTROL:
            start_thread(
                execute_sql, port, f"LOCK nestsig_records; SELECT pg_sleep({STALL_DURATION_S})"
            )
            require(wait_until(lambda: execute_sql(port, LOCK_QUERY) != "0", 5), "no lock")
        # The calls have between no time and 1 s left when the stall ends.
        for index in range(CALL_COUNT):
            start_thread(sign_message, index)
            time.sleep(2 / CALL_COUNT)
        require(wait_until(lambda: len(answers) == CALL_COUNT, 20), "a call has no answer")
        errors = [answer["error"] for answer in answers if "error" in answer]
        require(errors or IS_CONTROL, "the stall delayed no call")
        blaming_errors = [error for error in errors if error.get("culprits")]
        check_promise(
            not blaming_errors, f"{len(blaming_errors)} calls name a signer: {blaming_errors[:1]}"
        )
