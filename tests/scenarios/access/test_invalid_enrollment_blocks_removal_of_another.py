"""Expected: after a failed reload, a signer does not sign for a tree whose enrollment was removed.

The edit that removes one line of enrollments.jsonl also adds an unknown field to the other tree's
line. With `--control`, the other line stays valid.
"""

import json

from support.api import is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path
from support.processes import (
    get_process,
    reload_process,
)


def test_invalid_enrollment_blocks_removal_of_another():
    topology = write_topology(["a", "b", "c"], {}, {"removed": ["a", "b"], "kept": ["a", "c"]})
    with Cluster(topology) as cluster:
        cluster.wait_until_signing("removed")
        signer = get_process(cluster, "a")
        path = get_config_path(signer).with_name("enrollments.jsonl")
        enrollments = map(json.loads, path.read_text().splitlines())
        [enrollment] = [entry for entry in enrollments if entry["tree"] == "kept"]
        if not IS_CONTROL:
            enrollment["unknown_field"] = 1
        path.write_text(json.dumps(enrollment) + "\n")
        require(reload_process(signer) == IS_CONTROL, "expected only the invalid file to fail")
        check_promise(not is_signed(cluster, "removed"), "the signer signs for the removed tree")
        check_promise(is_signed(cluster, "kept"), "the signer refuses the kept tree")
