"""A coordinator is killed after sending the attempt with a reserved nonce. The signer `a` has
signed and keeps its reply, but is paused during the client's first repeat.

Expected: neither a coordinator's stop nor a silent holder loses a reservation. Either a later
repeat returns the signature, or the reservation is still live. With `--control`, the coordinator
keeps running.
"""

import os
import signal

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, count_states, create_completions, watch_signatures
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.link_proxy import LinkProxy
from support.processes import get_process, restart_and_wait, suspend_process

PATH = "/v1/counterparty-sessions/s"


def test_silence_at_takeover_loses_reservation() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        coordinator, proxy = get_process(cluster, "coordinator"), LinkProxy(cluster)
        link = proxy.route_child(coordinator, get_process(cluster, "outer"))
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=4000)
        signer = get_process(cluster, "a")
        has_signed = watch_signatures(signer)

        proxy.set_mode([link], "pass", 250)
        start_thread(cluster.send_request, "PUT", PATH, body)
        require(wait_until(has_signed, 10), "no attempt was sent")
        if not IS_CONTROL:
            restart_and_wait(cluster, coordinator)
        proxy.set_mode([link], "pass")

        suspend_process(signer)
        send_long_request(cluster, "PUT", PATH, {**body, "timeout_ms": 2000})
        os.kill(signer["pid"], signal.SIGCONT)
        cluster.wait_until_signing("t")
        answer = describe_answer(complete_session(cluster, "s", body))
        [state] = count_states(cluster, ["n0"])
    check_promise(answer == "signed" or state == "live", f"{answer=}, {state=}")
