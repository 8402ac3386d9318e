"""After a signer has revoked its approver's key, no approval by that key may release a signature.

A session with a reserved nonce is approved for signer `a`, and then waits for the approver of `b`.
The owner of `a` revokes the approver's key, and reloads. Expected: like a session with a pooled
nonce, a new session with the same request is not signed. With `--control`, the first call is
omitted.
"""

import os
import signal
import time
from pathlib import Path

from support.api import describe_answer, is_signed, send_long_request
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.processes import get_process, reload_process, set_policy, suspend_process


def test_revoked_approver_still_approves():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer, sibling = get_process(cluster, "a"), get_process(cluster, "b")
        server, policy = start_approver(cluster, lambda _: True)
        set_policy(signer, policy)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        if not IS_CONTROL:
            suspend_process(sibling)
            first = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s0", body)
            os.kill(sibling["pid"], signal.SIGCONT)
            require("error" in first, "the first session was signed")
        [certificate] = Path(cluster.directory.name).glob("tmp*/tls.crt")
        run_setup_command(
            "certificate", "revoke", "--dir", signer["data_dir"], "--certificate", certificate
        )
        require(reload_process(signer), "the reload has failed")
        time.sleep(3)
        require(not is_signed(cluster), "the revoked approver is still asked")
        answer = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s1", body)
        server.stop(0)
    check_promise(describe_answer(answer) != "signed", "signed after the revocation")
