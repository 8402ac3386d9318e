"""During an upgrade, a session with a reserved nonce must fail and name its dead leaf.

The coordinator is upgraded first, as CHANGELOG.md says, and the groups still run 8f30687 (from
NESTSIG_RELEASED_DIR). The leaf `d` is killed. One of four calls with the same session ID must
answer `failed` or `nonce_lost` with the path `outer/inner/d`. With --control the groups are
upgraded too.
"""

import os
from pathlib import Path

import pytest

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.processes import get_process, restart_with_log


@pytest.mark.skipif("NESTSIG_RELEASED_DIR" not in os.environ, reason="needs an earlier release")
def test_dead_leaf_below_old_group_is_not_named():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        for group in (get_process(cluster, "inner"), get_process(cluster, "outer")):
            if not IS_CONTROL:
                group["command"][0] = str(
                    Path(os.environ["NESTSIG_RELEASED_DIR"]) / "nestsig-8f30687"
                )
            cluster.kill_process(group)
            restart_with_log(cluster, group)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        cluster.kill_process(get_process(cluster, "d"))
        answers = [
            describe_answer(send_long_request(cluster, "PUT", "/v1/counterparty-sessions/c0", body))
            for _ in range(4)
        ]
        print("ordinary session:", describe_answer(cluster.sign("s0", "t", b"message")))
    print("session with a reserved nonce:", answers)
    check_promise(
        answers[-1].startswith(("failed outer/inner/d:", "nonce_lost outer/inner/d:")),
        f"{answers=}",
    )
