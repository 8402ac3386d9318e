"""Fault: the operator removes a tree, and later gives its name to other children. A client that is
granted that name would get access to the former tree's records.

Expected: `config check`, a reload and a start all refuse the name. With `--control`, the new tree
gets a new name.
"""

import re
import subprocess

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import run_command
from support.config import get_config_path
from support.processes import reload_config, restart_with_log, stop_process


def test_reused_tree_name_grants_former_records():
    topology = write_topology(list("abc"), {}, {"old": ["a", "b", "c"], "t": ["a", "b"]})
    with Cluster(topology) as cluster:
        [coordinator], name = cluster.find_processes("coordinator"), "new" if IS_CONTROL else "old"
        config_path = get_config_path(coordinator)
        original_text = config_path.read_text()
        for text in (re.sub(r"(?m)^old = .*\n", "", original_text), original_text):
            require(reload_config(coordinator, text), "removing or restoring the tree failed")
        text = re.sub(r"(?m)^old = .*\n", f'{name} = ["a", "c"]\n', original_text)
        is_reloaded = reload_config(coordinator, text)
        status, output = run_command("config", "check", config_path)
        stop_process(coordinator)
        try:
            is_started = restart_with_log(cluster, coordinator).wait(3) == 0
        except subprocess.TimeoutExpired:
            is_started = True
    check_promise(
        [is_reloaded, status == 0, is_started] == [IS_CONTROL] * 3,
        f"reloaded: {is_reloaded}; started: {is_started}; the check says: {output}",
    )
    check_promise(IS_CONTROL or "trees.old" in output, f"the check says: {output}")
