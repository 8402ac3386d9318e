"""Renaming a tree, which keeps its children and key, must not leave its reservations neither usable
nor releasable.

After the reload, each reservation must either sign under the new name or be released, and no signer
may still hold it. A refused reload is also correct. With `--control`, the old name stays as a
second tree with the same children.
"""

import collections
import time

from support.assertions import IS_CONTROL, check_promise
from support.channels import build_completion, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, replace_text
from support.processes import read_metric, reload_process

NONCE_IDS = [f"n{index}" for index in range(20)]


def test_removed_tree_name_strands_reservations():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        reservations, [coordinator] = (
            reserve_nonces(cluster, "t", NONCE_IDS),
            cluster.find_processes("coordinator"),
        )
        replace_text(
            get_config_path(coordinator),
            '\nt = ["a", "b"]',
            '\nrenamed = ["a", "b"]' + '\nt = ["a", "b"]' * (IS_CONTROL),
        )
        reload_process(coordinator)
        time.sleep(1)
        tree, outcomes = "renamed" if cluster.get_key("renamed") else "t", collections.Counter()
        for nonce_id in NONCE_IDS[:10]:
            answer = cluster.send_request(
                "PUT",
                f"/v1/counterparty-sessions/s-{nonce_id}",
                build_completion(tree, 1, nonce_id, reservations[nonce_id])[0],
            )
            outcomes[
                "session: " + (answer["error"]["message"] if "error" in answer else "signed")
            ] += 1
        for nonce_id in NONCE_IDS:
            answer = cluster.send_request("DELETE", f"/v1/nonces/{nonce_id}")
            outcomes["release: " + (answer.get("state") or answer["error"]["message"])] += 1
        time.sleep(1)
        held_count = read_metric(
            cluster.find_processes("signer", "a")[0], r'nestsig_issued_nonces\{.*kind="reserved"'
        )
        check_promise(
            held_count == 0,
            f"{dict(outcomes)}; signer a still holds {held_count:.0f} of {len(NONCE_IDS)} "
            "reservations",
        )
