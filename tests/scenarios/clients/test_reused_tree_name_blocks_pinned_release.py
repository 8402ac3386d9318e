"""Fault: the operator gives a tree's name to other children, and the client pins the new keys. The
coordinator reports an earlier reservation under that name with its old funding key, so the client
discards every reply about it as invalid.

Expected: `release_nonce` reports a release that a healthy coordinator has recorded, with an empty
`funding_key` if no pin can verify it. With `--control` the new tree gets a new name.
"""

import dataclasses

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, record_trees, replace_text
from support.processes import reload_process
from support.python_client import create_client


def test_reused_tree_name_blocks_pinned_release():
    topology = write_topology(list("abc"), {}, {"t": ["a", "b"], "u": ["a", "c"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        with create_client(cluster) as client:
            client.reserve_nonce("n", tree="t", channel=1)
        [coordinator], name = cluster.find_processes("coordinator"), "v" if IS_CONTROL else "t"
        replace_text(get_config_path(coordinator), '\nt = ["a", "b"]', "")
        replace_text(get_config_path(coordinator), "\nu = [", f"\n{name} = [")
        record_trees(get_config_path(coordinator))
        require(reload_process(coordinator), "the reload failed")
        settings = nestsig.Cluster.load(cluster.cluster_file)
        results = []
        with nestsig.Client(
            dataclasses.replace(settings, trees={name: settings.trees["u"]})
        ) as client:
            for _ in range(3):
                try:
                    results.append(client.release_nonce("n").state)
                except nestsig.OutcomeUnknownError as error:
                    results.append(f"outcome_unknown: {error}")
        state = cluster.send_request("GET", "/v1/nonces/n").get("state")
        require(state == "released", f"expected the state released, got {state}")
    check_promise("released" in results, f"3 releases of a released nonce answered {results[-1]}")
