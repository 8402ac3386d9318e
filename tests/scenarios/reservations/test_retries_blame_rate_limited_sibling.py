"""The approver of the signer `a` is down. Its sibling `b` allows 10 signatures per second, and a
client starts 5 sessions per second.

Expected: each session names `a`, and none names the healthy `b`, whose limit is twice the
load. With `--control`, `b` has no limit.
"""

import secrets
import time

from support.api import count_answers, get_culprit_paths
from support.approvers import set_approver
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread
from support.processes import get_process, set_rate_limit
from support.tcp_proxy import find_free_port

SESSION_COUNT, INTERVAL_S, SIGNATURES_PER_SECOND = 60, 0.2, 10


def run_sessions(cluster):
    joins = []
    for _ in range(SESSION_COUNT):
        joins.append(start_thread(cluster.sign, secrets.token_hex(8), "t", b"m"))
        time.sleep(INTERVAL_S)
    return [join() for join in joins]


@known_issue
def test_retries_blame_rate_limited_sibling() -> None:
    with create_two_signer_cluster() as cluster:
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            set_rate_limit(cluster, "b", SIGNATURES_PER_SECOND)
        counts = count_answers(run_sessions(cluster))
        require(counts == {"signed": SESSION_COUNT}, f"before the fault: {counts}")
        set_approver(get_process(cluster, "a"), f"127.0.0.1:{find_free_port()}", "approver")
        answers = run_sessions(cluster)
        check_promise(
            all(get_culprit_paths(answer) == [["a"]] for answer in answers),
            f"only the approver of a is down, and the answers are {count_answers(answers)}",
        )
