"""Expected: a reservation is not lost while a running coordinator lists its holder.

Three coordinators have a replicated store. Coordinator 2 is paused, and the holder `a.0` is then
removed from the `addresses` of the other two. A client queries its reservation there for 14 s.
Coordinator 2 resumes, and must sign with it. With `--control`, the removal precedes the pause.
"""

import os
import signal
import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import get_process, is_ready, read_metric, reload_process


def test_removal_beside_paused_peer_loses_reservations() -> None:
    options = ("--allow-counterparty", "--coordinators", 3, "--signer-replicas", 2)
    with create_two_signer_cluster(*options) as cluster:
        *others, peer = cluster.find_processes("coordinator")

        def get_state(coordinator: int) -> str:
            path = "/v1/nonces/n0?timeout_ms=300"
            return describe_answer(cluster.send_request("GET", path, None, coordinator))

        def remove_holder() -> None:
            for coordinator in others:
                path, address = get_config_path(coordinator), get_listen_address(holder)
                entry = f'"{address}", ' if holder["replica"] == 0 else f', "{address}"'
                replace_text(path, entry, "")
                require(reload_process(coordinator), "the reload has failed")

        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=10000)
        holder = max(
            (get_process(cluster, "a", replica) for replica in range(2)),
            key=lambda signer: read_metric(signer, r'nestsig_issued_nonces.*kind="reserved"'),
        )
        require(wait_until(lambda: get_state(2) == "live", 10), "coordinator 2 lacks the holder")
        if IS_CONTROL:
            remove_holder()
        # Coordinators exchange statuses every 50 ms, and no metric shows their arrival.
        time.sleep(1)
        os.kill(peer["pid"], signal.SIGSTOP)
        if not IS_CONTROL:
            time.sleep(1)
            remove_holder()
        wait_until(lambda: get_state(0) == "lost", 14)
        state = get_state(0)
        os.kill(peer["pid"], signal.SIGCONT)
        require(
            wait_until(lambda: is_ready(peer) and get_state(2) in ("live", "lost"), 15),
            "coordinator 2 has not recovered",
        )
        answer = complete_session(cluster, "s", body, 2)
    check_promise(describe_answer(answer) == "signed", f"{state=}, {describe_answer(answer)}")
