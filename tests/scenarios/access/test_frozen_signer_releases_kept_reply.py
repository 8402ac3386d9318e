"""A coordinator is killed during the attempt with a reserved nonce, and every signer is frozen
before it restarts. The client then repeats the session.

Expected: a frozen signer refuses everything, approved requests too, so the session gets no
signature until they resume. With `--control`, the signers are frozen before the attempt.
"""

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completions, watch_signatures
from support.cluster import Cluster, write_small_topology
from support.commands import run_setup_command
from support.concurrency import start_thread, wait_until
from support.config import get_config_path
from support.link_proxy import LinkProxy
from support.processes import get_process, restart_and_wait

PATH = "/v1/counterparty-sessions/s"


def test_frozen_signer_releases_kept_reply() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        coordinator, proxy = get_process(cluster, "coordinator"), LinkProxy(cluster)
        link = proxy.route_child(coordinator, get_process(cluster, "outer"))
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=4000)
        signers = cluster.find_processes("signer")
        if not IS_CONTROL:
            have_signed = watch_signatures(*signers)
            proxy.set_mode([link], "hold-down")
            start_thread(cluster.send_request, "PUT", PATH, body)
            require(wait_until(have_signed, 10), "a leaf has not signed")
        cluster.kill_process(coordinator)
        proxy.set_mode([link], "pass")
        for signer in signers:
            run_setup_command("freeze", "--config", get_config_path(signer))
        cluster.restart_process(coordinator)

        def get_session() -> str:
            return describe_answer(cluster.send_request("GET", "/v1/sessions/s"))

        require(wait_until(lambda: get_session() == "not_found", 15), "the session has a record")
        answer = describe_answer(send_long_request(cluster, "PUT", PATH, body))
        check_promise(answer != "signed", "the session was signed after the freeze of every signer")
        if IS_CONTROL:
            return

        for signer in signers:
            run_setup_command("unfreeze", "--config", get_config_path(signer))
        # The refusal is final for the session ID, and not for the request.
        answer = describe_answer(complete_session(cluster, "after-freeze", body))
    check_promise(answer == "signed", f"the freeze has discarded the kept replies: {answer=}")
