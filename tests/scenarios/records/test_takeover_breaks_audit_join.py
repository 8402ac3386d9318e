"""A coordinator is killed after `a` has signed with a reserved nonce, and the repeat returns the
signature from the kept replies.

Expected: the audit logs join on the attempt ID, so the attempt that the coordinator logs for the
returned signature is in the signer's log. With `--control`, the coordinator keeps running.
"""

import json
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completions, watch_signatures
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.config import append_text, get_config_path
from support.link_proxy import LinkProxy
from support.processes import get_process, restart_and_wait


def read_attempt_ids(process, message) -> set[str]:
    lines = (Path(process["data_dir"]) / "audit.jsonl").read_text().split("\n")[:-1]
    entries = [json.loads(line) for line in lines if message in line]
    signer_ids = {entry["attempt_id"] for entry in entries if "attempt_id" in entry}
    return signer_ids.union(*(entry.get("attempt_ids", []) for entry in entries))


def test_takeover_breaks_audit_join() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        coordinator, signer = get_process(cluster, "coordinator"), get_process(cluster, "a")
        proxy = LinkProxy(cluster)
        link = proxy.route_child(coordinator, get_process(cluster, "outer"))
        for process in (signer, coordinator):
            append_text(get_config_path(process), '\n[audit_log]\nfile = "audit.jsonl"\n')
            restart_and_wait(cluster, process)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=4000)
        has_signed = watch_signatures(signer)

        proxy.set_mode([link], "pass", 300)
        start_thread(cluster.send_request, "PUT", "/v1/counterparty-sessions/s", body)
        require(wait_until(has_signed, 10), "no attempt was sent")
        if not IS_CONTROL:
            restart_and_wait(cluster, coordinator)
        proxy.set_mode([link], "pass")
        answer = describe_answer(complete_session(cluster, "s", body))
        require(answer == "signed", f"{answer=}")
        is_logged = wait_until(lambda: read_attempt_ids(coordinator, body["message"]), 5)
        require(is_logged, "the coordinator has logged no attempt")
        coordinator_ids = read_attempt_ids(coordinator, body["message"])
        signer_ids = read_attempt_ids(signer, body["message"])
    check_promise(bool(coordinator_ids & signer_ids), f"{coordinator_ids=}, {signer_ids=}")
