"""A session's tree is removed, or its name gets other children, while the coordinator is stopped.

Expected: a repeat and a lookup with the record's key as `expected_public_key` get the signature
only if their channel and tweak select that key in the former tree. With `--control`, it stays.
"""

import json
import re

import pytest

from support.api import describe_answer, sign_as
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig
from support.config import get_config_path, record_trees
from support.processes import restart_and_wait

TOPOLOGY = write_topology(list("abc"), {}, {"old": ["a", "b", "c"], "t": ["a", "b"]})


@pytest.mark.parametrize("definition", ["", 'old = ["a", "c"]\n'], ids=["removed", "redefined"])
def test_former_tree_selects_other_key(definition):
    with Cluster(TOPOLOGY) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        session = sign_as(cluster, cluster.tls, "sweep", "old", channel=1)
        require("signature" in session, f"the session answers {session}")
        key, config_path = session["public_key"], get_config_path(coordinator)
        if not IS_CONTROL:
            config_path.write_text(re.sub(r"(?m)^old = .*\n", definition, config_path.read_text()))
        record_trees(config_path)
        restart_and_wait(cluster, coordinator)
        settings = json.loads(cluster.cluster_file.read_text())
        del settings["trees"]
        unpinned_file = cluster.cluster_file.with_name("unpinned.json")
        unpinned_file.write_text(json.dumps(settings))

        def repeat_and_look_up(tree, **selector):
            fields = {"expected_public_key": key, **selector}
            options = [f"--{name.replace('_', '-')}={value}" for name, value in fields.items()]
            options += ["--cluster", unpinned_file, "--tree", tree, "--session-id=sweep"]
            lookup = run_nestsig("sign", "--recorded-only", "--json", "--message=00", *options)
            repeat = sign_as(cluster, cluster.tls, "sweep", tree, **fields)
            return [describe_answer(answer) for answer in (repeat, json.loads(lookup.stdout))]

        answers = repeat_and_look_up("old", channel=1)
        check_promise(answers == ["signed"] * 2, f"the recorded request answers {answers}")
        for tree, selector in (
            ("old", {}),
            ("old", {"channel": 2}),
            ("old", {"channel": 1, "taproot": "bip86"}),
            ("t", {"channel": 1}),
            ("unknown", {"channel": 1}),
        ):
            answers = repeat_and_look_up(tree, **selector)
            check_promise(
                set(answers) <= {"conflict", "invalid_request"},
                f"a request for {tree} with {selector} answers {answers}",
            )
