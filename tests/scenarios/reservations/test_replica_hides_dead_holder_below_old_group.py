"""Below groups of 8f30687 (from NESTSIG_RELEASED_DIR), the replica of `d` that holds a reservation
is killed, while its other replica works.

Expected: the third call with the same session ID answers `failed` or `nonce_lost` with the path
`outer/inner/d`. With `--control`, the groups are upgraded too.
"""

import os
import re
import time
from pathlib import Path

import pytest

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import wait_until
from support.config import get_listen_address
from support.processes import get_process, restart_with_log
from support.tcp_proxy import parse_port


def has_established_connection(local_port: int) -> bool:
    return bool(re.search(rf":{local_port:04X} \S+ 01 ", Path("/proc/net/tcp").read_text()))


@known_issue
@pytest.mark.skipif("NESTSIG_RELEASED_DIR" not in os.environ, reason="needs an earlier release")
def test_replica_hides_dead_holder_below_old_group() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty", "--signer-replicas", 2) as cluster:
        holder, replica = get_process(cluster, "d", 0), get_process(cluster, "d", 1)
        cluster.kill_process(replica)
        for group in cluster.find_processes("group"):
            if not IS_CONTROL:
                group["command"][0] = Path(os.environ["NESTSIG_RELEASED_DIR"]) / "nestsig-8f30687"
            cluster.kill_process(group)
            restart_with_log(cluster, group)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        restart_with_log(cluster, replica)
        # Without an open link to the replica, a session could fail and leave a verdict on `d`.
        port = parse_port(get_listen_address(replica))
        require(wait_until(lambda: has_established_connection(port), 10), "no link to the replica")
        time.sleep(1)
        cluster.kill_process(holder)
        cluster.wait_until_signing("t")
        answers = [
            describe_answer(send_long_request(cluster, "PUT", "/v1/counterparty-sessions/c0", body))
            for _ in range(3)
        ]
    check_promise(
        answers[-1].startswith(("failed outer/inner/d:", "nonce_lost outer/inner/d:")),
        f"{answers=}",
    )
