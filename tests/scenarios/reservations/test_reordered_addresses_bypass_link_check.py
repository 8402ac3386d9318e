"""A coordinator whose link to a reservation's holder is closed must not claim it, also after
`addresses` was reordered.

The first replica of `b` is down, so the second issues the reservations, and the operator then lists
it first. Coordinator 0 loses its link to that replica, which the other coordinators still reach.
Each session that starts on coordinator 0 must be signed when it is repeated on coordinator 1. With
`--control`, the order stays.
"""

import json
import time
import tomllib

from support.api import count_answers, get_error_code, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.config import get_config_path, replace_text
from support.link_proxy import LinkProxy
from support.processes import get_process, reload_process


def test_reordered_addresses_bypass_link_check():
    def complete_session(index, body):
        for coordinator_index in (0, 1, 1, 1):
            answer = send_long_request(
                cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body, coordinator_index
            )
            if get_error_code(answer) not in ("outcome_unknown", "overloaded"):
                break
        return answer

    topology = write_topology(["a", "b"], {}, {"t": ["a", "b"]})
    with Cluster(
        topology, "--allow-counterparty", "--coordinators", 3, "--signer-replicas", 2
    ) as cluster:
        proxy, coordinators = LinkProxy(cluster), cluster.find_processes("coordinator")
        proxy_address = proxy.route_child(coordinators[0], get_process(cluster, "b", 1))
        cluster.kill_process(get_process(cluster, "b", 0))
        time.sleep(2)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, 10)
        for coordinator in [] if IS_CONTROL else coordinators:
            path = get_config_path(coordinator)
            [addresses] = [
                child["addresses"]
                for child in tomllib.loads(path.read_text())["children"]
                if child["name"] == "b"
            ]
            replace_text(path, json.dumps(addresses), json.dumps(addresses[::-1]))
            require(reload_process(coordinator), "the reordered addresses were refused")
        time.sleep(2)
        proxy.set_mode([proxy_address], "refuse")
        time.sleep(1)
        counts = count_answers(
            join() for join in [start_thread(complete_session, *item) for item in enumerate(bodies)]
        )
        check_promise(
            set(counts) == {"signed"},
            f"{len(bodies)} sessions that start on the coordinator without a link to the "
            f"holder answer {counts}",
        )
