"""Fault: for a node that is alive but late below a group with its own auditor, `audit open` prints
the reason `deadline_too_short`, which the changelog says is gone and the manual does not list.

Expected (docs/api.md): a documented reason. With `--control`, the node is frozen instead.
"""

import json
import re
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_small_topology
from support.commands import REPOSITORY, run_setup_command
from support.config import get_config_path
from support.processes import get_process, reload_process


def test_audit_open_prints_removed_reason():
    with Cluster(write_small_topology()) as cluster:
        auditor = Path(cluster.directory.name) / "auditor"
        key = run_setup_command("audit", "create", "--dir", auditor)
        for name in ("inner", "d", "e"):
            process = get_process(cluster, name)
            path = Path(process["data_dir"]) / "enrollments.jsonl"
            path.write_text(re.sub(r'(?<="audit_public_key":")\w+', key, path.read_text()))
            require(reload_process(process), f"the enrollment of {name} is invalid")
        if IS_CONTROL:
            run_setup_command("freeze", "--config", get_config_path(get_process(cluster, "d")))
        else:
            cluster.inject_fault("d", "hold", "--probability", 1, "--delay-ms", 5000)
        reasons = set()
        for index in range(3):
            for culprit in cluster.sign(f"s{index}", "t", b"1")["error"]["culprits"]:
                if report := culprit.get("sealed_report"):
                    text = run_setup_command("audit", "open", "--dir", auditor, "--report", report)
                    reasons.add(json.loads(text)["reason"])
        require(reasons, "no culprit has a sealed report")
    manual = (REPOSITORY / "docs/api.md").read_text()
    check_promise(all(f"`{reason}`" in manual for reason in reasons), f"audit open: {reasons}")
