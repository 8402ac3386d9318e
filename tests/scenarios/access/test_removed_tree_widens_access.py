"""Expected: a client that has lost access to a tree cannot use its records, even once the tree is
removed. With `--control`, the tree stays.
"""

import re

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path
from support.processes import reload_config


def test_removed_tree_widens_access():
    topology = write_topology(["a", "b", "c"], {}, {"old": ["a", "b", "c"], "t": ["a", "b"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        session, reservation = {"tree": "old", "message": "00"}, {"tree": "old", "channel": 1}
        calls = [
            ("PUT", "/v1/sessions/session", session),
            ("PUT", "/v1/nonces/nonce", reservation),
            ("GET", "/v1/sessions/session"),
            ("GET", "/v1/nonces/nonce"),
            ("DELETE", "/v1/sessions/session"),
            ("DELETE", "/v1/nonces/nonce"),
        ]
        answers = [cluster.send_request(*call) for call in calls[:4]]
        require(all("error" not in answer for answer in answers), f"the answers are {answers}")

        text = get_config_path(coordinator).read_text()
        text = text.replace("[[clients]]\n", '[[clients]]\ntrees = ["t"]\n')
        require(reload_config(coordinator, text), "the first reload failed")
        if not IS_CONTROL:
            text = re.sub(r"(?m)^old = .*\n", "", text)
            require(reload_config(coordinator, text), "the second reload failed")
        codes = [get_error_code(cluster.send_request(*call)) for call in calls]
        check_promise(codes == ["unauthorized"] * len(calls), f"the calls answer {codes}")
