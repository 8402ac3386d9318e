"""After a signer has revoked its approver's key, no approval by that key may release a signature.

A session with a reserved nonce is approved for signer `a`. It then fails, because `b` is paused or
`a` cannot write its audit log. The owner of `a` revokes the approver's key, and the fault ends.
Expected: like a session with a pooled nonce, a new session with the same request is not signed.
With `--control`, the first call is omitted.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from support.api import describe_answer, is_signed, send_long_request
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions, watch_signatures
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import append_text, get_config_path
from support.processes import (
    get_process,
    read_metric,
    reload_process,
    restart_and_wait,
    set_policy,
    suspend_process,
)

AUDIT_LOG_REFUSALS = r'nestsig_signer_refusals_total.*rule="audit_log"'


@pytest.mark.parametrize("fault", ["paused_sibling", "audit_log"])
def test_revoked_approver_still_approves(fault: str) -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer, sibling = get_process(cluster, "a"), get_process(cluster, "b")
        audit_log = Path(signer["data_dir"]) / "audit.jsonl"
        append_text(get_config_path(signer), '\n[audit_log]\nfile = "audit.jsonl"\n')
        restart_and_wait(cluster, signer)
        server, policy = start_approver(cluster, lambda _: True)
        set_policy(signer, policy)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        if not IS_CONTROL and fault == "paused_sibling":
            has_signed = watch_signatures(signer)
            suspend_process(sibling)
            first = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s0", body)
            os.kill(sibling["pid"], signal.SIGCONT)
            require("error" in first, "the first session was signed")
            require(has_signed(), "`a` keeps no reply")
        elif not IS_CONTROL:
            audit_log.unlink()
            audit_log.mkdir()
            first = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s0", body)
            require("error" in first, "the first session was signed")
            require(read_metric(signer, AUDIT_LOG_REFUSALS), "`a` has withheld no signature")
        [certificate] = Path(cluster.directory.name).glob("tmp*/tls.crt")
        run_setup_command(
            "certificate", "revoke", "--dir", signer["data_dir"], "--certificate", certificate
        )
        require(reload_process(signer), "the reload has failed")
        if audit_log.is_dir():
            audit_log.rmdir()
        time.sleep(3)
        require(not is_signed(cluster), "the revoked approver is still asked")
        answer = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s1", body)
        server.stop(0)
    check_promise(describe_answer(answer) != "signed", "signed after the revocation")
