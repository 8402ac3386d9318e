"""Fault: each SIGHUP, even with an unchanged file, replaces the signer's connection to its approver
with one that opens on first use. The next requests pay for the handshake within `timeout_ms`. If
they exceed it, their reserved nonces are lost for good.

Expected (docs/policy.md): SIGHUP applies a policy without losing nonces. Trigger: the approver has
a round trip of 300 ms and the default timeout of 500 ms. SIGHUP arrives while no request is in
progress, and a session follows it. With `--control` no SIGHUP is sent.
"""

import collections
import time
import tomllib

from support.api import describe_answer
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import build_completion, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.link_proxy import LinkProxy
from support.processes import reload_process, set_policy

SESSION_COUNT, ROUND_TRIP_MS = 6, 300


def test_reload_reconnects_to_approver():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [signer] = cluster.find_processes("signer", "a")
        server, policy = start_approver(cluster, lambda _: True)
        address = tomllib.loads(policy)["address"]
        proxy_address = LinkProxy(cluster).add_delayed_link(address, ROUND_TRIP_MS)
        set_policy(signer, policy.replace(address, proxy_address))
        cluster.wait_until_signing("t")
        answers = collections.Counter()
        for nonce_id, reservation in reserve_nonces(
            cluster, "t", [f"nonce-{index}" for index in range(SESSION_COUNT)]
        ).items():
            body, _ = build_completion("t", 1, nonce_id, reservation)
            time.sleep(2.3)
            if not IS_CONTROL:
                require(reload_process(signer), "the reload failed")
            answers[
                describe_answer(
                    cluster.send_request("PUT", f"/v1/counterparty-sessions/{nonce_id}", body)
                )
            ] += 1
        server.stop(0)
    check_promise(
        answers == {"signed": SESSION_COUNT},
        f"sessions that started after a finished reload of an unchanged file: {dict(answers)}",
    )
