"""Only the last of five coordinators still lists a reservation's holder. It pauses for 2 s,
during which another one restarts and gets a query.

Expected: the reservation signs on that last coordinator. With `--control`, nobody restarts.
"""

import os
import re
import signal
import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, count_states, create_completions
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, get_listen_address
from support.processes import (
    read_metric,
    reload_config,
    restart_and_wait,
    wait_for_leader,
)


def test_restart_beside_paused_peer_loses_reservations():
    options = "--allow-counterparty", "--signer-replicas", 2, "--coordinators", 5
    with create_two_signer_cluster(*options) as cluster:
        coordinators = cluster.find_processes("coordinator")
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        holder = max(
            cluster.find_processes("signer", "b"),
            key=lambda p: read_metric(p, r'nestsig_issued_nonces.*kind="reserved"'),
        )
        leader_index = wait_for_leader(coordinators)
        last_index, query_index = (leader_index + 1) % 5, (leader_index + 2) % 5
        last, pattern = coordinators[last_index], rf'"{re.escape(get_listen_address(holder))}",?'
        for coordinator in coordinators:
            if coordinator is not last:
                text = re.sub(pattern, "", get_config_path(coordinator).read_text())
                require(reload_config(coordinator, text), "the reload failed")
        time.sleep(1)

        os.kill(last["pid"], signal.SIGSTOP)
        paused_at = time.monotonic()
        if not IS_CONTROL:
            restart_and_wait(cluster, coordinators[query_index])
        time.sleep(1.5)
        states = count_states(cluster, ["n0"], query_index)
        os.kill(last["pid"], signal.SIGCONT)
        pause_s = time.monotonic() - paused_at
        answer = complete_session(cluster, "s", body, last_index)
    check_promise(
        "signature" in answer,
        f"{pause_s=:.1f}; {states=}; the session: {describe_answer(answer)}",
    )
