"""Expected: a repeat of a signed session returns the recorded signature, as its lookup does.

The session's tree is removed from the coordinator's `[trees]`, as in the runbook's "Replacing a
signer". With `--control`, the reload keeps the tree.
"""

import re

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path
from support.processes import (
    reload_config,
)


def test_repeat_of_unconfigured_tree_is_rejected():
    topology = write_topology(["a", "b", "c"], {}, {"old": ["a", "b", "c"], "t": ["a", "b"]})
    with Cluster(topology) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        expected = cluster.sign("sweep", "old", b"sweep")
        require("signature" in expected, f"the session answers {expected}")
        text = get_config_path(coordinator).read_text()
        if not IS_CONTROL:
            text, removed_count = re.subn(r"(?m)^old = .*\n", "", text)
            require(removed_count == 1, "config.toml does not list the tree")
        require(reload_config(coordinator, text), "the reload failed")
        require(
            cluster.send_request("GET", "/v1/sessions/sweep") == expected,
            "the lookup does not return the signature",
        )
        actual = cluster.sign("sweep", "old", b"sweep")
        check_promise(actual == expected, f"the repeat answers {actual}")
