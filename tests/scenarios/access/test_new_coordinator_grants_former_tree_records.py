"""Expected: a client that is granted a tree's name cannot read the records of a former tree with
that name, also on a coordinator that has joined after the former tree's removal.

The replacement machine is member 0 with an empty store directory and no `tree_history_file`.
Refusing the name is correct too. With `--control`, that file is kept.
"""

import re
import shutil
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.identities import create_client_tls
from support.processes import is_ready, reload_config, restart_with_log, stop_process

READER = """
[[clients]]
name = "reader"
calls = ["get-session"]
trees = ["old"]
read_records_of = ["client"]
"""


@known_issue
def test_new_coordinator_grants_former_tree_records():
    topology = write_topology(list("abc"), {}, {"old": ["a", "b", "c"], "t": ["a", "b"]})
    with Cluster(topology, "--coordinators", 3) as cluster:
        members, tls = cluster.find_processes("coordinator"), create_client_tls(cluster, "reader")
        cluster.wait_until_signing("old")
        require("signature" in cluster.sign("former", "old", b"m"), "no signature")
        text = get_config_path(members[0]).read_text()
        for member in members:
            removal = re.sub(r"(?m)^old = .*\n", "", get_config_path(member).read_text())
            require(reload_config(member, removal), "removing the tree failed")

        stop_process(members[0])
        shutil.rmtree(get_store_directory(members[0]))
        history_paths = list(Path(members[0]["data_dir"]).glob("*trees*"))
        require(history_paths, "the coordinator has no history of trees")
        for path in [] if IS_CONTROL else history_paths:
            path.unlink()
        restart_with_log(cluster, members[0])
        require(wait_until(lambda: is_ready(members[0]), 30), "the replacement is not ready")
        reload_config(members[0], re.sub(r"(?m)^old = .*\n", 'old = ["a", "c"]\n', text) + READER)
        answer = cluster.send_request("GET", "/v1/sessions/former", tls=tls)
        check_promise("signature" not in answer, f"the new tree's client reads {answer}")
