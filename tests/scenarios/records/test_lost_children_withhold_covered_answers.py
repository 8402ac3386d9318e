"""Expected: while no signer is reachable, every coordinator returns the answered records, and a new
session names a culprit, also once its failure is committed.

With `--control`, a signer keeps running.
"""

import time

from support.api import describe_answer, get_culprit_paths
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, create_two_signer_cluster, write_topology
from support.concurrency import wait_until
from support.postgres import start_cluster, start_on_new_store, start_server
from support.processes import suspend_process

# Exceeds the time after which an idle signer is found silent.
SILENCE_DELAY_S = 6


def check_lookups(cluster):
    def has_answer(method, session_id, index, expected):
        answer = cluster.send_request(method, f"/v1/sessions/{session_id}", None, index)
        return describe_answer(answer) == expected

    for session_id in ("revoked", "commitment"):
        is_signed = wait_until(lambda id=session_id: "signature" in cluster.sign(id, "t", b"m"), 15)
        require(is_signed, "no signature")
    require(wait_until(lambda: has_answer("DELETE", "revoked", 0, "ok"), 15), "no erasure")
    for signer in [] if IS_CONTROL else cluster.find_processes("signer"):
        cluster.kill_process(signer)

    def has_all_answers():
        return all(
            has_answer("GET", "commitment", index, "signed")
            and has_answer("GET", "revoked", index, "erased")
            for index in range(len(cluster.find_processes("coordinator")))
        )

    check_promise(wait_until(has_all_answers, 15), "a coordinator withholds an answered record")


def test_lost_children_withhold_covered_answers_of_replicated_store() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        check_lookups(cluster)


def test_lost_children_withhold_covered_answers_of_postgres() -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        start_on_new_store(cluster, [[port], [port]])
        check_lookups(cluster)


def test_withheld_failure_names_no_culprit() -> None:
    """The idle signers `c` and `d` are found silent only after the failure's commit."""
    trees = {"t": ["a", "b"], "u": ["c", "d"]}
    with Cluster(write_topology(list("abcd"), {}, trees)) as cluster:
        cluster.wait_until_signing("t")
        for signer in cluster.find_processes("signer", "a" if IS_CONTROL else None):
            suspend_process(signer)
        cluster.sign("payment", "t", b"m")
        time.sleep(SILENCE_DELAY_S)

        def names_culprit():
            paths = get_culprit_paths(cluster.sign("payment", "t", b"m"))
            return paths and all(path in (["a"], ["b"]) for path in paths)

        check_promise(wait_until(names_culprit, 10), "no signer of the tree is named")
