"""`NonceWatcher` against a running cluster."""

import time

import pytest

import nestsig
from conftest import TIMEOUT_MS, DevCluster


def test_reservation_of_a_paused_signer_is_at_risk(
    cluster: DevCluster, client: nestsig.Client
) -> None:
    def list_nonces(state: str) -> dict[str, nestsig.NonceStatus]:
        page = client.list_nonces("main", state=state)
        assert page.next_page_token is None
        return page.nonces

    def wait_for_risks(expected_ids: list[str]) -> None:
        deadline = time.monotonic() + 120
        while watcher.list_at_risk_ids() != expected_ids:
            assert time.monotonic() < deadline
            assert watcher.wait_for_losses(timeout_s=0.1) == []

    watcher = nestsig.NonceWatcher(client, "main")
    watcher.reserve_nonce("at-risk", channel=1, timeout_ms=TIMEOUT_MS)
    assert not list_nonces(state="live")["at-risk"].at_risk
    with pytest.raises(nestsig.InvalidRequestError, match="state: expected one of"):
        list_nonces(state="consumed")

    with cluster.pause_process("bob"):
        wait_for_risks(["at-risk"])
        assert list_nonces(state="at_risk")["at-risk"].state == "unknown"
    wait_for_risks([])
    client.release_nonce("at-risk", timeout_ms=TIMEOUT_MS)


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
