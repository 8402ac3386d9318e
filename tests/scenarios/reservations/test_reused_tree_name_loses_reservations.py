"""A query must not destroy a live reservation because the name of its tree has been given other
children.

One of three coordinators is reloaded with `t = [a, c]` and `old = [a, b]`, answers one query per
reservation of `t = [a, b]`, and gets its previous file back. No process restarts and no address is
removed, so every reservation must still sign on another coordinator. A refused reload is also
correct. With `--control`, the queries follow the second reload.
"""

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, create_completions
from support.cluster import Cluster, write_topology
from support.config import get_config_path, record_trees, replace_text
from support.processes import reload_process

NONCE_IDS = [f"n{index}" for index in range(20)]


def test_reused_tree_name_loses_reservations():
    topology = write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "u": ["a", "c"]})
    with Cluster(topology, "--allow-counterparty", "--coordinators", 3) as cluster:
        cluster.wait_until_signing("t")
        bodies, coordinator = (
            create_completions(cluster, len(NONCE_IDS)),
            cluster.find_processes("coordinator")[2],
        )
        config_path = get_config_path(coordinator)
        original_text = config_path.read_text()
        replace_text(config_path, '\nt = ["a", "b"]', '\nt = ["a", "c"]\nold = ["a", "b"]')
        record_trees(get_config_path(coordinator))
        reload_process(coordinator)
        states = None if IS_CONTROL else count_states(cluster, NONCE_IDS, 2)
        config_path.write_text(original_text)
        require(reload_process(coordinator), "the original file was refused")
        states = states or count_states(cluster, NONCE_IDS, 2)
        counts = count_answers(
            send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body)
            for index, body in enumerate(bodies)
        )
        check_promise(
            set(counts) == {"signed"},
            f"queries on the reloaded coordinator answer {dict(states)}; sessions on an "
            f"unchanged coordinator then answer {counts}",
        )
