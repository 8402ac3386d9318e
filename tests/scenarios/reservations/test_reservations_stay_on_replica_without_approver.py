"""Fault: the first replica of `a` loses its link to the approver, which its sibling still reaches.

Expected: new reservations avoid that replica until the link returns, so their sessions are signed.
With `--control`, the link works.
"""

from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import read_metric, set_policy
from support.tcp_proxy import TcpProxy, parse_port


def test_reservations_stay_on_replica_without_approver():
    with create_two_signer_cluster("--signer-replicas", 2, "--allow-counterparty") as cluster:
        server, policy = start_approver(cluster, lambda _: True)
        port = parse_port(policy.strip('"'))
        proxy, (first, second) = TcpProxy(port), cluster.find_processes("signer", "a")
        set_policy(first, policy.replace(f":{port}", f":{proxy.port}"))
        set_policy(second, policy)

        def wait_for_gauge(expected):
            require(
                wait_until(
                    lambda: read_metric(first, "nestsig_signer_approver_up") == expected, 15
                ),
                f"nestsig_signer_approver_up is not {expected}",
            )

        def check_sessions(prefix):
            for nonce_id in (f"{prefix}-{index}" for index in range(20)):
                reservation = reserve_nonce(cluster, nonce_id)
                check_promise("public_nonce" in reservation, f"{nonce_id}: {reservation}")
                body = create_completion(reservation, nonce_id)
                answer = cluster.send_request("PUT", f"/v1/counterparty-sessions/{nonce_id}", body)
                check_promise("signature" in answer, f"{nonce_id}: {answer}")

        wait_for_gauge(1)
        if not IS_CONTROL:
            proxy.set_mode("drop")
            wait_for_gauge(0)
        check_sessions("down")
        proxy.set_mode("forward")
        wait_for_gauge(1)
        cluster.kill_process(second)
        check_sessions("up")
        server.stop(0)
