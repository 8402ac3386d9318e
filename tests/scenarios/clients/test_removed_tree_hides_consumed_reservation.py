"""Expected: a consumed reservation and its session stay readable after their tree is removed.

A channel's commitment is completed with the reservation `n1`. A reload then removes the tree from
`[trees]`. With `--control`, the tree stays.
"""

import re

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig
from support.config import get_config_path
from support.processes import reload_config


def test_removed_tree_hides_consumed_reservation():
    topology = write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "other": ["a", "b", "c"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        reservation = reserve_nonce(cluster, "n1")
        request = create_completion(reservation, "n1")
        record = cluster.send_request("PUT", "/v1/counterparty-sessions/s1", request)
        require("signature" in record, f"the session was not signed: {record}")
        # The store commits in order, so the reservation's final record precedes this one.
        require("signature" in cluster.sign("later", "t", b""), "the later session was not signed")

        text = get_config_path(coordinator).read_text()
        text = text if IS_CONTROL else re.sub(r"(?m)^t = .*\n", "", text)
        require(reload_config(coordinator, text), "the reload failed")
        query, release = (
            cluster.send_request(method, "/v1/nonces/n1") for method in ("GET", "DELETE")
        )
        options = [f"--{name.replace('_', '-')}={value}" for name, value in request.items()]
        options += ["--cluster", cluster.cluster_file, "--session-id=s1"]
        lookup = run_nestsig("sign", "--recorded-only", *options)
    check_promise(
        describe_answer(query) == describe_answer(release) == "consumed"
        and record["signature"] in lookup.stdout,
        f"the query answers {query}, the release {describe_answer(release)}, and --recorded-only "
        f"printed: {lookup.stderr.strip()}",
    )
