"""Fault: with a TOML syntax error in config.toml, SIGHUP ignores the valid enrollments.jsonl,
although the node logs that "the valid access settings were applied". The signer keeps signing for
the tree that its owner has left.

Expected (docs/operations.md, Reloading): after an invalid file, the removal of an enrollment
applies if it is valid by itself. With `--control`, config.toml is invalid through an unknown field
instead.
"""

import json
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path
from support.processes import read_log_tail, read_metric, reload_process


def test_syntax_error_keeps_removed_enrollment():
    with Cluster(
        write_topology(["a", "b", "c"], {"g": ["b", "c"]}, {"t": ["a", "b"], "u": ["g", "a"]})
    ) as cluster:
        signed_roles = []
        for role, name, tree in (("signer", "b", "t"), ("group", "g", "u")):
            [process] = cluster.find_processes(role, name)
            require("signature" in cluster.sign(f"before-{role}", tree, b"x"), "no signature")
            enrollments_path, config_path = (
                Path(process["data_dir"]) / "enrollments.jsonl",
                get_config_path(process),
            )
            lines = enrollments_path.read_text().splitlines(keepends=True)
            enrollments_path.write_text(
                "".join(line for line in lines if json.loads(line)["tree"] != tree)
            )
            config_path.write_text(
                ("unknown_field = 1\n" if IS_CONTROL else "cordoned = False\n")
                + config_path.read_text()
            )
            reload_process(process)
            require(
                read_metric(process, "nestsig_config_reload_failed") == 1,
                "the configuration is valid",
            )
            time.sleep(1)
            signed_roles += [role] * ("signature" in cluster.sign(f"after-{role}", tree, b"x"))
            log_line = read_log_tail(process, 1)
    check_promise(
        not signed_roles,
        f"{signed_roles} signed for a tree whose enrollment was removed before SIGHUP; log: "
        f"{log_line[-200:]}",
    )
