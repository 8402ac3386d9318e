"""Expected: the signer's quota is free for its other tree.

Trigger: the owner of a signer with three sharing replicas leaves one of its two trees, as
docs/configuration.md says: it deletes that line of the enrollments, and reloads. The tree's client
then releases its reservations, and the owner restarts each replica. With `--control` the replicas
do not share their reservations.
"""

import json
from pathlib import Path

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonce, reserve_nonces
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.processes import reload_process
from support.signer_replicas import list_reserved_counts, restart_in_turn
from support.tables import TABLE_OPTIONS

QUOTA, CHANNEL_COUNT = 160, 120


def leave_tree(replica, tree):
    path = Path(replica["data_dir"]) / "enrollments.jsonl"
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join(line for line in lines if json.loads(line)["tree"] != tree))
    require(reload_process(replica), "the reload of the enrollments failed")


def test_left_tree_keeps_shared_quota() -> None:
    topology = write_topology(list("abc"), {"g": ["b", "c"]}, {"old": ["a", "g"], "t": ["a", "b"]})
    options = ["--reserved-nonces", QUOTA, *["--local-reservations"] * IS_CONTROL]
    with Cluster(topology, *TABLE_OPTIONS, *options) as cluster:
        replicas = cluster.find_processes("signer", "b")
        old_ids = [f"old-{index}" for index in range(CHANNEL_COUNT)]
        reserve_nonces(cluster, "old", old_ids)
        for replica in replicas:
            leave_tree(replica, "old")
        restart_in_turn(cluster, replicas)
        releases = count_answers(
            cluster.send_request("DELETE", f"/v1/nonces/{nonce_id}") for nonce_id in old_ids
        )
        require(releases == {"released": CHANNEL_COUNT}, f"the releases answered {releases}")
        restart_in_turn(cluster, replicas)
        cluster.wait_until_signing("t")

        wait_until(lambda: not any(list_reserved_counts(replicas)), 15)
        counts = list_reserved_counts(replicas)
        answers = count_answers(
            reserve_nonce(cluster, f"new-{index}") for index in range(CHANNEL_COUNT)
        )
        check_promise(
            answers == {"ok": CHANNEL_COUNT},
            f"after {CHANNEL_COUNT} confirmed releases, the replicas held {counts} of {QUOTA} "
            f"reservations, and {CHANNEL_COUNT} of the other tree answered {answers}",
        )
