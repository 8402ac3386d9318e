"""Expected: at least 90% of the sessions that lack a paused leaf get a verdict instead of `late`,
also below a group with its own audit key.

The leaf `g/c` is paused under a load of sessions with a timeout of 600 ms. With `--control`, the
group keeps the coordinator's audit key.
"""

import asyncio
import re
from pathlib import Path

from support.api import count_answers, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import run_setup_command
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, pause_process, reload_process


async def run_load(cluster):
    [client] = create_clients(cluster)
    answers, _ = await asyncio.gather(
        send_at_rate(client, 100, create_sessions("s", 600, timeout_ms=600)),
        pause_process(get_process(cluster, "c"), 2, 6),
    )
    return answers


def test_paused_leaf_below_own_auditor_is_late() -> None:
    with Cluster(write_topology(list("abc"), {"g": ["b", "c"]}, {"t": ["a", "g"]})) as cluster:
        auditor_directory = Path(cluster.directory.name) / "auditor"
        audit_key = run_setup_command("audit", "create", "--dir", auditor_directory)
        for process in [] if IS_CONTROL else [get_process(cluster, name) for name in "gbc"]:
            path = Path(process["data_dir"]) / "enrollments.jsonl"
            path.write_text(re.sub(r'(?<="audit_public_key":")\w+', audit_key, path.read_text()))
            require(reload_process(process), "the enrollment is invalid")
        cluster.wait_until_signing("t")
        answers = asyncio.run(run_load(cluster))
    errors = [describe_answer(answer) for answer in answers if "error" in answer]
    require(len(errors) >= 200, f"the pause has no effect: {count_answers(answers)}")
    # A verdict that a busy store records too slowly is `outcome_unknown` too, but not `late`.
    late_count = sum(error.endswith(":late") for error in errors)
    check_promise(late_count <= 0.1 * len(errors), f"{count_answers(answers)}")
