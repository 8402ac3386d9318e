"""Expected: a request for another channel never gets a session's signature, and its error says that
the ID is recorded.

The session's tree is removed, and the coordinator restarts. Unless `has_history`, it no longer has
the tree's key. With `--control`, the tree stays.
"""

import re

import pytest

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path
from support.processes import reload_config, restart_and_wait


@pytest.mark.parametrize("has_history", [True, False])
def test_removed_tree_answers_other_request(has_history):
    topology = write_topology(["a", "b", "c"], {}, {"old": ["a", "b", "c"], "t": ["a", "b"]})
    with Cluster(topology) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        session = cluster.sign("sweep", "old", b"sweep", channel=1)
        require("signature" in session, f"the session answers {session}")
        if not IS_CONTROL:
            text = re.sub(r"(?m)^old = .*\n", "", get_config_path(coordinator).read_text())
            require(reload_config(coordinator, text), "the reload failed")
        if not has_history:
            get_config_path(coordinator).with_name("trees.store.bookmark").unlink()
        restart_and_wait(cluster, coordinator)

        other_key = cluster.compute_public_key("old", 2).hex()
        for fields in (
            {},
            {"channel": 2},
            {"channel": 2, "expected_public_key": other_key},
            {"channel": 1, "taproot": "bip86"},
        ):
            answer = cluster.sign("sweep", "old", b"sweep", **fields)
            check_promise(
                get_error_code(answer) == "conflict" and "recorded" in answer["error"]["message"],
                f"a request with {fields} answers {answer}",
            )
        key = session["public_key"]
        answers = [
            cluster.sign("sweep", "old", b"sweep", channel=1, expected_public_key=key),
            cluster.send_request("GET", "/v1/sessions/sweep"),
        ]
        check_promise(answers == [session] * 2, f"the repeat and the lookup answer {answers}")
