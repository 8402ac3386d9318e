"""An approver that fails one call in ten must cost sessions only a retry, also below a group with
its own audit key.

No signer has a rate limit. The approver of `g/c` answers every tenth call with a gRPC error, and
approves the others at once. A client sends 80 sessions/s for 10 s with the default timeout.
`unavailable` is retried (F9), so at least 99% must be signed. With --control, the group keeps the
coordinator's audit key.
"""

import asyncio
import itertools
import re
import time
from pathlib import Path

import pytest

from support.api import count_answers
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, reload_process, set_policy

pytestmark = pytest.mark.under_load

RATE, SESSION_COUNT = 80, 800


async def run_load(cluster):
    [client] = create_clients(cluster)
    return count_answers(await send_at_rate(client, RATE, create_sessions("s", SESSION_COUNT)))


def test_undisclosed_failures_stop_retries():
    call_numbers = itertools.count(1)

    def approve_request(_):
        if next(call_numbers) % 10 == 0:
            raise OSError("transient failure of the approver")
        return True

    with Cluster(write_topology(list("abc"), {"g": ["b", "c"]}, {"t": ["a", "g"]})) as cluster:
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
        time.sleep(1)
        server, policy = start_approver(cluster, approve_request)
        set_policy(get_process(cluster, "c"), policy)
        cluster.wait_until_signing("t")
        counts = asyncio.run(run_load(cluster))
        server.stop(0)
    check_promise(
        counts.get("signed", 0) >= 0.99 * SESSION_COUNT,
        f"answers: {counts}; {next(call_numbers) - 2} approver calls for {SESSION_COUNT} sessions",
    )
