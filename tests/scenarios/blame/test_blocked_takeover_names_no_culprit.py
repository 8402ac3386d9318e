"""One of three coordinators is killed after sending the attempt with a reserved nonce, and the
signer `a` is then frozen. A client repeats the session on another coordinator with the default
timeout.

Expected: the first repeat names `a`. With `--control`, the coordinator has no peers.
"""

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions, watch_signatures
from support.cluster import Cluster, write_small_topology
from support.commands import run_command
from support.concurrency import start_thread, wait_until
from support.config import get_config_path
from support.link_proxy import LinkProxy
from support.processes import get_process, restart_and_wait

PATH = "/v1/counterparty-sessions/s"
COORDINATOR_COUNT = 1 if IS_CONTROL else 3


def test_blocked_takeover_names_no_culprit() -> None:
    arguments = ("--allow-counterparty", "--coordinators", COORDINATOR_COUNT)
    with Cluster(write_small_topology(), *arguments) as cluster:
        coordinator, proxy = get_process(cluster, "coordinator"), LinkProxy(cluster)
        link = proxy.route_child(coordinator, get_process(cluster, "outer"))
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        signer = get_process(cluster, "a")
        has_signed = watch_signatures(signer)

        proxy.set_mode([link], "pass", 250)
        start_thread(cluster.send_request, "PUT", PATH, {**body, "timeout_ms": 4000})
        require(wait_until(has_signed, 10), "no attempt was sent")
        restart_and_wait(cluster, coordinator)
        proxy.set_mode([link], "pass")
        require(run_command("freeze", "--config", get_config_path(signer))[0] == 0, "no freeze")
        answer = describe_answer(
            send_long_request(cluster, "PUT", PATH, body, COORDINATOR_COUNT - 1)
        )
    require(answer != "signed", "the first attempt was recorded")
    check_promise("a:refused" in answer, f"{answer=}")
