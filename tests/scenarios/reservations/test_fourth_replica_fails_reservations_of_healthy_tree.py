"""Expected: every reservation in the allowed tree succeeds, since its signers are healthy and their
quota is nearly empty.

Trigger: each signer has three sharing replicas and a fourth with `nonces.reserved = 0`, as
docs/deployment.md advises. A client keeps reserving in a tree that the signers' policies forbid.
With `--control` there is no fourth replica.
"""

import secrets
import time

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import reserve_nonce
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.processes import set_policy

DURATION_S = 25


def reserve_repeatedly(cluster, tree):
    answers, deadline = [], time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        answers.append(reserve_nonce(cluster, secrets.token_hex(8), tree=tree))
        time.sleep(0.01)
    return answers


@known_issue
def test_fourth_replica_fails_reservations_of_healthy_tree() -> None:
    trees = {"t": ["a", "g"], "forbidden": ["a", "g", "d"]}
    options = "--allow-counterparty", "--signer-replicas", 3 if IS_CONTROL else 4
    with Cluster(write_topology(list("abcd"), {"g": ["b", "c"]}, trees), *options) as cluster:
        cluster.wait_until_signing("t")
        for name in "abc":
            for signer in cluster.find_processes("signer", name):
                set_policy(signer, 'kind = "rules"\ntrees = ["t"]')
        join_forbidden = start_thread(reserve_repeatedly, cluster, "forbidden")
        joins = [start_thread(reserve_repeatedly, cluster, "t") for _ in range(3)]
        answers = count_answers(answer for join in joins for answer in join())
        require("ok" not in count_answers(join_forbidden()), "the policy has allowed a reservation")
        is_correct = not any(answer.startswith("failed") for answer in answers)
        check_promise(is_correct, f"the allowed tree answered {answers}")
