"""Expected: `nonce_lost` names the signer that has lost the nonce, for any valid names.

The tree has 4 levels, and names of 64 characters. `--control` uses names of 8 characters.
"""

import itertools

from support.api import get_culprit_paths, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completion, reserve_nonce
from support.cluster import Cluster, write_topology
from support.processes import get_process, restart_and_wait


def test_long_names_shorten_loss_culprit():
    path = [name.ljust(8 if IS_CONTROL else 64, "x") for name in ("region", "desk", "team", "leaf")]
    groups = {name: [child, f"other-{name[:4]}"] for name, child in itertools.pairwise(path)}
    signers = ["top", path[-1], *(children[1] for children in groups.values())]
    topology = write_topology(signers, groups, {"t": ["top", path[0]]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        reservation = reserve_nonce(cluster, "n")
        require("public_nonce" in reservation, f"the reservation answered {reservation}")
        restart_and_wait(cluster, get_process(cluster, path[-1]))
        cluster.wait_until_signing("t")
        answer = complete_session(cluster, "s", create_completion(reservation, "n"))
        require(get_error_code(answer) == "nonce_lost", f"the session answered {answer}")
        paths = [[name.rstrip("x") for name in names] for names in get_culprit_paths(answer)]
        check_promise(
            get_culprit_paths(answer) == [path],
            f"the leaf has restarted, and the culprits are {paths}",
        )
