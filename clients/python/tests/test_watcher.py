"""`NonceWatcher` against a running cluster."""

import nestsig
from conftest import TIMEOUT_MS, DevCluster


def test_each_lost_reservation_is_reported_once(
    cluster: DevCluster, client: nestsig.Client
) -> None:
    watcher = nestsig.NonceWatcher(client, "main")
    for nonce_id in ("tracked", "untracked", "released"):
        watcher.reserve_nonce(nonce_id, channel=1, timeout_ms=TIMEOUT_MS)
    watcher.untrack_nonce("untracked")
    client.release_nonce("released", timeout_ms=TIMEOUT_MS)
    watcher.track_nonce("never-reserved")
    assert watcher.wait_for_losses(timeout_s=120) == ["never-reserved"]

    with cluster.restart_process("carol"):
        assert watcher.wait_for_losses(timeout_s=120) == ["tracked"]
        assert watcher.wait_for_losses(timeout_s=0.3) == []
