"""`GetNonce` must return the `funding_key` that the reservation returned, or an error.

A reservation of `t = [a, b]` signs. The operator then renames that tree to `old`, and gives the
name `t` to `[a, c]`. A refused reload is also correct. With `--control`, `t` keeps its children and
`old` is only added.
"""

import json
import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import Cluster, write_topology
from support.config import get_config_path, record_trees, replace_text
from support.processes import reload_process


def test_reused_tree_name_changes_funding_key():
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "u": ["a", "c"]}),
        "--allow-counterparty",
    ) as cluster:
        cluster.wait_until_signing("t")
        reservation, [coordinator] = (
            reserve_nonce(cluster, "n"),
            cluster.find_processes("coordinator"),
        )
        require(
            "signature"
            in cluster.send_request(
                "PUT", "/v1/counterparty-sessions/s", create_completion(reservation, "n")
            ),
            "no signature",
        )
        time.sleep(0.5)
        children = ["a", "b"] if IS_CONTROL else ["a", "c"]
        replace_text(
            get_config_path(coordinator),
            '\nt = ["a", "b"]',
            f'\nt = {json.dumps(children)}\nold = ["a", "b"]',
        )
        record_trees(get_config_path(coordinator))
        reload_process(coordinator)
        answer = cluster.send_request("GET", "/v1/nonces/n")
        expected, actual = reservation["funding_key"], answer.get("funding_key")
        check_promise(
            actual in (expected, None),
            f"ReserveNonce returned funding_key {expected:.16}; GetNonce answers "
            f"{describe_answer(answer)} with funding_key {actual!s:.16}",
        )
