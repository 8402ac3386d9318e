"""Fault: a failed reload intersects `policy.trees` by name, although `t` and `u` have one key.

Expected: the signer permits what both policies permit. With `--control` the file is valid.
"""

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.processes import reload_process, set_policy


def test_failed_reload_refuses_permitted_tree():
    with Cluster(write_topology(["a", "b"], {}, {"t": ["a", "b"], "u": ["a", "b"]})) as cluster:
        [signer] = cluster.find_processes("signer", "a")
        set_policy(signer, 'kind = "rules"\ntrees = ["t"]')
        require(
            all("signature" in cluster.sign(f"before-{tree}", tree, bytes(32)) for tree in "tu"),
            "the first policy refuses a name",
        )
        replace_text(get_config_path(signer), 'trees = ["t"]', 'trees = ["u"]')
        if not IS_CONTROL:
            replace_text(get_config_path(signer), "[node]", "[node]\nworker_thread = 2")
        require(reload_process(signer) == IS_CONTROL, "unexpected result of the reload")
        answers = {
            tree: describe_answer(cluster.sign(f"after-{tree}", tree, bytes(32))) for tree in "tu"
        }
    check_promise(set(answers.values()) == {"signed"}, f"{answers}")
