"""`e` has a small `nonces.pooled`, which the pools above it have filled. A reload changes a child's
address while an attempt with a reserved nonce waits for the approver of `e`.

Expected (docs/operations.md, Reloading): the old link keeps no pooled nonce, so ordinary sessions
are signed on the new link meanwhile. With `--control`, the reload changes no address.
"""

import re
import threading

import pytest

from support.api import describe_answer
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.config import get_config_path
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, reload_process, restart_and_wait, set_policy

POOLED_QUOTA = 8
POOLED_NONCES = r'nestsig_issued_nonces.*kind="pooled"'
COUNTERPARTY_KEY_FIELD = 5


@pytest.mark.parametrize(("parent_name", "child_name"), [("inner", "e"), ("outer", "inner")])
def test_removed_link_keeps_pooled_quota(parent_name, child_name):
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        parent, signer = get_process(cluster, parent_name), get_process(cluster, "e")
        path = get_config_path(signer)
        path.write_text(re.sub(r"(?m)^pooled = .*", f"pooled = {POOLED_QUOTA}", path.read_text()))
        restart_and_wait(cluster, signer)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=30000)

        attempt_event, resume_event = threading.Event(), threading.Event()

        def decide_request(fields):
            if COUNTERPARTY_KEY_FIELD in fields:
                attempt_event.set()
                resume_event.wait(60)
            return True

        server, policy = start_approver(cluster, decide_request)
        set_policy(signer, policy + "\ntimeout_ms = 60000")
        join_session = start_thread(complete_session, cluster, "payment", body)
        require(attempt_event.wait(10), "the attempt has not reached the approver of e")
        has_full_quota = wait_until(lambda: read_metric(signer, POOLED_NONCES) == POOLED_QUOTA, 10)
        require(has_full_quota, "the pools have not filled the quota")

        if IS_CONTROL:
            require(reload_process(parent), "the reload failed")
        else:
            LinkProxy(cluster).route_child(parent, get_process(cluster, child_name))
        answer = describe_answer(cluster.sign("s", "t", b"ordinary", timeout_ms=4000))
        resume_event.set()
        reserved_answer = describe_answer(join_session())
        cluster.wait_until_signing("t")
        server.stop(0)
    check_promise(answer == reserved_answer == "signed", f"{answer=}, {reserved_answer=}")
