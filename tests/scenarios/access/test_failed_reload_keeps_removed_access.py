"""After SIGHUP with an invalid file, a node still applies `clients` and the removal of an
enrollment if they are valid by themselves (docs/operations.md, Reloading).

Triggers: (1) the last [[clients]] entry is deleted while `hedging` is misspelled; (2) a line of
enrollments.jsonl is deleted while config.toml has a TOML syntax error. The control keeps a second
client, and uses an unknown field in place of the syntax error.
"""

import json
import re
from pathlib import Path

from support.api import describe_answer, get_error_code, sign_as
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.processes import reload_process


def test_failed_reload_keeps_removed_access():
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "left": ["a", "c"]})
    ) as cluster:
        [coordinator], [signer] = (
            cluster.find_processes("coordinator"),
            cluster.find_processes("signer", "a"),
        )
        violations = []

        enrollments_path = Path(signer["data_dir"]) / "enrollments.jsonl"
        lines = enrollments_path.read_text().splitlines(keepends=True)
        enrollments_path.write_text(
            "".join(line for line in lines if json.loads(line)["tree"] != "left")
        )
        replace_text(
            get_config_path(signer),
            "version = 1",
            "version = 1\n" + ('comment = "x"' if IS_CONTROL else 'comment = "x'),
        )
        require(not reload_process(signer), "the signer's file is valid")
        if "signature" in (answer := sign_as(cluster, None, "removed-enrollment", tree="left")):
            violations.append("the signer still signs for the tree whose enrollment was deleted")

        config_path = get_config_path(coordinator)
        remaining_entry = (
            '[[clients]]\nname = "monitor"\ncalls = ["status"]\n\n' if IS_CONTROL else ""
        )
        config_path.write_text(
            re.sub(r"(?s)\[\[clients]].*?\n\n", remaining_entry, config_path.read_text())
        )
        replace_text(config_path, 'hedging = "adaptive"', 'hedging = "adaptiv"')
        require(not reload_process(coordinator), "the coordinator's file is valid")
        if get_error_code(answer := sign_as(cluster, None, "removed-client")) != "unauthorized":
            violations.append(f"the deleted client's session is {describe_answer(answer)}")
    check_promise(not violations, f"{len(violations)} of 2 removals were ignored: {violations}")
