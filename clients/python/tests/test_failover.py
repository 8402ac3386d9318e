"""Failover through the binding. The Rust client's tests cover each of its rules."""

import nestsig
from conftest import TIMEOUT_MS, DevCluster

CLUSTER_OPTIONS = ["--coordinators", "3"]


def test_sessions_continue_while_a_coordinator_is_paused(
    cluster: DevCluster, client: nestsig.Client
) -> None:
    def sign_message() -> bytes:
        session_id = nestsig.generate_id()
        return client.sign(session_id, tree="main", message=b"", timeout_ms=TIMEOUT_MS).signature

    sign_message()
    with cluster.pause_process("coordinator"):
        # These are more than one turn of each coordinator.
        assert len({sign_message() for _ in range(400)}) == 400
