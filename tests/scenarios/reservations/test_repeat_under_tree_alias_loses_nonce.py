"""A repeat under another name of the same tree must wait for the running attempt.

Trees with equal children have one key, so both calls are the same request, as after a rename.
A slow signer makes the first call answer `outcome_unknown`. With `--control`, the repeat uses the
same name.
"""

import time

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_topology


def test_repeat_under_tree_alias_loses_nonce():
    topology = write_topology(["a", "b"], {}, {"t": ["a", "b"], "alias": ["a", "b"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        [body] = create_completions(cluster, 1)
        cluster.inject_fault("b", "hold", "--probability", 1, "--delay-ms", 3000)
        time.sleep(1)
        path = "/v1/counterparty-sessions/update"
        first = describe_answer(send_long_request(cluster, "PUT", path, body))
        require(first.startswith("outcome_unknown"), first)
        body |= {"tree": "t" if IS_CONTROL else "alias", "timeout_ms": 5000}
        repeat = describe_answer(send_long_request(cluster, "PUT", path, body))
    check_promise(repeat == "signed", f"the repeat answers: {repeat}")
