"""After a signer has revoked its approver's key, no approval by that key may release a signature.

A session with a reserved nonce is approved for signer `a`, which keeps its signature because it
cannot write its audit log. The owner of `a` revokes the approver's key, and repairs the log.
Expected: like a session with a pooled nonce, a new session with the same request is not signed.
With `--control`, the first call is omitted.
"""

import time
from pathlib import Path

from support.api import describe_answer, is_signed, send_long_request
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import append_text, get_config_path
from support.processes import get_process, read_metric, reload_process, restart_and_wait, set_policy

AUDIT_LOG_REFUSALS = r'nestsig_signer_refusals_total.*rule="audit_log"'


def test_revoked_approver_still_approves():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer = get_process(cluster, "a")
        audit_log = Path(signer["data_dir"]) / "audit.jsonl"
        append_text(get_config_path(signer), '\n[audit_log]\nfile = "audit.jsonl"\n')
        restart_and_wait(cluster, signer)
        server, policy = start_approver(cluster, lambda _: True)
        set_policy(signer, policy)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        if not IS_CONTROL:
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
        if not IS_CONTROL:
            audit_log.rmdir()
        time.sleep(3)
        require(not is_signed(cluster), "the revoked approver is still asked")
        answer = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s1", body)
        server.stop(0)
    check_promise(describe_answer(answer) != "signed", "signed after the revocation")
