"""`e` has a small `nonces.pooled`, which the pools above it have filled. A reload changes a child's
address while an attempt with a reserved nonce waits for the approver of `e`.

Expected (docs/operations.md, Reloading): the old link stays open only for that attempt's reply, so
ordinary sessions are signed on the new link meanwhile. With `--control`, the reload changes no
address.
"""

import re
import threading

import pytest

from support.api import describe_answer
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import complete_session, create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.config import get_config_path
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, reload_process, restart_and_wait, set_policy

POOLED_QUOTA = 8
POOLED_NONCES = r'nestsig_issued_nonces.*kind="pooled"'
COUNTERPARTY_KEY_FIELD = 5


@known_issue
@pytest.mark.parametrize(("parent_name", "child_name"), [("inner", "e"), ("outer", "inner")])
def test_removed_link_keeps_pooled_quota(parent_name, child_name):
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        parent, signer = get_process(cluster, parent_name), get_process(cluster, "e")
        path = get_config_path(signer)
        path.write_text(re.sub(r"(?m)^pooled = .*", f"pooled = {POOLED_QUOTA}", path.read_text()))
        restart_and_wait(cluster, signer)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=30000)

        # `e` passes the check without an approver, and so asks for an approval during the attempt.
        check_event, attempt_event = threading.Event(), threading.Event()
        resume_events = [threading.Event(), threading.Event()]

        def decide_request(fields):
            if COUNTERPARTY_KEY_FIELD in fields:
                is_attempt = resume_events[0].is_set()
                (attempt_event if is_attempt else check_event).set()
                resume_events[is_attempt].wait(60)
            return True

        server, policy = start_approver(cluster, decide_request)
        policy += "\ntimeout_ms = 60000"
        set_policy(get_process(cluster, "d"), policy)
        join_session = start_thread(complete_session, cluster, "payment", body)
        require(check_event.wait(10), "the check has not reached the approver of d")
        # This session follows the check on every link.
        cluster.wait_until_signing("t")
        set_policy(signer, policy)
        resume_events[0].set()
        require(attempt_event.wait(10), "the attempt has not reached the approver of e")
        has_full_quota = wait_until(lambda: read_metric(signer, POOLED_NONCES) == POOLED_QUOTA, 10)
        require(has_full_quota, "the pools have not filled the quota")

        if IS_CONTROL:
            require(reload_process(parent), "the reload failed")
        else:
            LinkProxy(cluster).route_child(parent, get_process(cluster, child_name))
        answer = describe_answer(cluster.sign("s", "t", b"ordinary", timeout_ms=4000))
        resume_events[1].set()
        reserved_answer = describe_answer(join_session())
        cluster.wait_until_signing("t")
        server.stop(0)
    check_promise(answer == "signed", f"{answer=}, {reserved_answer=}")
