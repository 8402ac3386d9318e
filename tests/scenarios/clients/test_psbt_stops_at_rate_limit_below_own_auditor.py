"""Expected: `psbt sign` continues past a signer's rate limit, also if that signer's group has its
own audit key.

Signer `b` of group `g` allows 10 signatures per second, and the PSBT has 40 inputs. One of three
runs must print it. With `--control` the group keeps the coordinator's audit key.
"""

import re
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig
from support.processes import reload_process, set_rate_limit
from support.psbt import build_psbt, run_psbt_sign


def test_psbt_stops_at_rate_limit_below_own_auditor():
    with Cluster(write_topology(["a", "b", "c"], {"g": ["b", "c"]}, {"t": ["a", "g"]})) as cluster:
        audit_key = run_nestsig(
            "audit", "create", "--dir", Path(cluster.directory.name) / "auditor"
        ).stdout.strip()
        members = (
            cluster.find_processes("group", "g")
            + cluster.find_processes("signer", "b")
            + cluster.find_processes("signer", "c")
        )
        for process in [] if IS_CONTROL else members:
            path = Path(process["data_dir"]) / "enrollments.jsonl"
            path.write_text(
                re.sub(
                    r'"audit_public_key":"\w+"',
                    f'"audit_public_key":"{audit_key}"',
                    path.read_text(),
                )
            )
            reload_process(process)
        psbt = build_psbt(cluster.compute_public_key("t", 5, b""), 40)
        time.sleep(1)
        require(
            run_psbt_sign(cluster, psbt).returncode == 0,
            "the PSBT is not signed even without a limit",
        )
        set_rate_limit(cluster, "b", 10)
        for _ in range(3):
            result = run_psbt_sign(cluster, psbt, timeout_s=30)
            if result.returncode == 0:
                break
            time.sleep(2)
    check_promise(
        result.returncode == 0, f"three runs printed no PSBT: {result.stderr.decode().strip()}"
    )
