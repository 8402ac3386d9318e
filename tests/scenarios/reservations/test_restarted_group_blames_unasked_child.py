"""The group `g` has the groups `h` and `i`. A signer below the first of them in key order is
killed, the groups restart, and the round trip from `g` to that first group rises by 60 ms. Clients
then sign with their reserved nonces.

Expected: each answer names the dead signer or one of its ancestors, and never the healthy second
group. With `--control`, the groups do not restart.
"""

import time

from support.api import count_answers, get_culprit_paths, send_long_request
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import create_completion, reserve_nonces
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.link_proxy import LinkProxy
from support.processes import get_process, wait_for_link

GROUPS = {"g": ["h", "i"], "h": ["b", "c"], "i": ["d", "e"]}
TIMEOUTS_MS = [2000, 1000, 500, 300]
ROUND_COUNT, ONE_WAY_DELAY_MS = 6, 30


@known_issue
def test_restarted_group_blames_unasked_child() -> None:
    topology = write_topology(list("abcde"), GROUPS, {"t": ["a", "g"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        first_name = min("hi", key=cluster.compute_node_key)
        dead_path = ["g", first_name, GROUPS[first_name][0]]
        proxy, group = LinkProxy(cluster), get_process(cluster, "g")
        address = proxy.route_child(group, get_process(cluster, first_name))
        cluster.wait_until_signing("t")
        nonce_ids = [f"nonce-{index}" for index in range(ROUND_COUNT * len(TIMEOUTS_MS))]
        reservations = reserve_nonces(cluster, "t", nonce_ids)

        def run_session(nonce_id, reservation, timeout_ms):
            body = create_completion(reservation, nonce_id, timeout_ms=timeout_ms)
            return send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/{nonce_id}", body)

        cluster.kill_process(get_process(cluster, dead_path[-1]))
        answers = []
        for _ in range(ROUND_COUNT):
            proxy.set_mode([address], "pass", 0)
            for process in [] if IS_CONTROL else cluster.find_processes("group"):
                cluster.kill_process(process)
                cluster.restart_process(process)
            time.sleep(1.5)
            wait_for_link(group, address)
            proxy.set_mode([address], "pass", ONE_WAY_DELAY_MS)
            joins = [start_thread(run_session, *reservations.popitem(), ms) for ms in TIMEOUTS_MS]
            answers += [join() for join in joins]
        paths = [path for answer in answers for path in get_culprit_paths(answer)]
        require(paths, f"no answer has a culprit: {count_answers(answers)}")
        check_promise(
            all(path == dead_path[: len(path)] for path in paths),
            f"only {'/'.join(dead_path)} is dead, and the answers are {count_answers(answers)}",
        )
