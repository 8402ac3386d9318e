"""A stopped leaf must fail the sessions of every tree that needs it, also below a group with its
own audit key.

The trees `t` and `u` share the group `g`, whose leaf `c` is killed. Each tree then gets 20 sessions
per second for 8 s. At least 90% of each tree's sessions must be recorded as `failed`. With
--control the group keeps the coordinator's audit key.
"""

import asyncio
import re
import time
from pathlib import Path

from support.api import count_answers, get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, reload_process

TREES, SESSION_COUNT = {"t": ["a", "g"], "u": ["d", "g"]}, 160


async def run_load(cluster):
    [client] = create_clients(cluster)
    return await asyncio.gather(
        *(
            send_at_rate(client, 20, create_sessions(tree, SESSION_COUNT, tree=tree))
            for tree in TREES
        )
    )


def test_own_auditor_hides_failure_from_second_tree():
    with Cluster(write_topology(list("abcd"), {"g": ["b", "c"]}, TREES)) as cluster:
        audit_key = run_nestsig(
            "audit", "create", "--dir", Path(cluster.directory.name) / "auditor"
        ).stdout.strip()
        for process in [] if IS_CONTROL else [get_process(cluster, name) for name in "gbc"]:
            path = Path(process["data_dir"]) / "enrollments.jsonl"
            path.write_text(
                re.sub(
                    r'"audit_public_key":"\w+"',
                    f'"audit_public_key":"{audit_key}"',
                    path.read_text(),
                )
            )
            reload_process(process)
        cluster.kill_process(get_process(cluster, "c"))
        time.sleep(2)
        answers_by_tree = dict(zip(TREES, asyncio.run(run_load(cluster)), strict=False))
    print(
        "outcomes by tree while g/c is stopped:",
        {tree: count_answers(answers) for tree, answers in answers_by_tree.items()},
    )
    check_promise(
        not any(
            sum(get_error_code(answer) == "failed" for answer in answers) < 0.9 * SESSION_COUNT
            for answers in answers_by_tree.values()
        ),
        f"{answers_by_tree=}",
    )
