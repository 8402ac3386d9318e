"""Fault: a group or coordinator revokes a peer's key, and restarts on its earlier files.

Expected: the key stays revoked, even if every other process has restarted meanwhile, until a reload
removes it from the configuration. With `--control`, the node keeps its current files.
"""

from pathlib import Path

import pytest

from support.api import can_sign, get_error_code
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import Cluster, write_topology
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import get_process, is_store_witness, reload_config, reload_process


def get_revocation_path(process: dict) -> Path:
    return get_config_path(process).with_suffix(".revocations")


@pytest.mark.parametrize(
    ("name", "peer_name", "keeper_name"),
    [
        ("g", "b", "coordinator"),
        ("g", "coordinator", "b"),
        ("coordinator", "a", "g"),
        ("coordinator", "client", "store-witness-1"),
    ],
)
def test_older_disk_lifts_revocation(name: str, peer_name: str, keeper_name: str) -> None:
    with Cluster(write_topology(["a", "b"], {"g": ["b"]}, {"t": ["a", "g"]})) as cluster:
        node, keeper = get_process(cluster, name), get_process(cluster, keeper_name)
        cluster.wait_until_signing("t")
        earlier_text = get_config_path(node).read_text()
        if peer_name == "client":
            certificate = cluster.info["client_tls"]["certificate"]
        else:
            certificate = Path(get_process(cluster, peer_name)["data_dir"]) / "tls.crt"
        run_setup_command(
            "certificate", "revoke", "--dir", node["data_dir"], "--certificate", certificate
        )
        revoking_text = get_config_path(node).read_text()
        require(reload_process(node), "the reload failed")
        require(not can_sign(cluster, 1), "the revocation has no effect")
        keepers = [keeper]
        if is_store_witness(keeper):
            keepers = [p for p in cluster.info["processes"] if is_store_witness(p)]
        wait_until(lambda: all(get_revocation_path(p).exists() for p in [node, *keepers]), 10)

        for process in cluster.info["processes"]:
            cluster.kill_process(process)
        if not IS_CONTROL:
            get_config_path(node).write_text(earlier_text)
            get_revocation_path(node).unlink(missing_ok=True)
        for process in cluster.info["processes"]:
            cluster.restart_process(process)
        check_promise(not can_sign(cluster, 4), "the revoked key is accepted again")

        require(reload_config(node, revoking_text), "the reload failed")
        require(reload_config(node, earlier_text), "the reload failed")
        check_promise(can_sign(cluster, 15), "the revocation cannot be lifted")


@known_issue
def test_isolated_older_disk_accepts_revoked_key() -> None:
    """The coordinator revokes a client, and restarts while its children and witnesses are down."""
    with Cluster(write_topology(["a", "b"], {}, {"t": ["a", "b"]})) as cluster:
        node = get_process(cluster, "coordinator")
        earlier_text = get_config_path(node).read_text()
        certificate = cluster.info["client_tls"]["certificate"]
        run_setup_command(
            "certificate", "revoke", "--dir", node["data_dir"], "--certificate", certificate
        )
        require(reload_process(node), "the reload failed")
        for process in cluster.info["processes"]:
            cluster.kill_process(process)
        if not IS_CONTROL:
            get_config_path(node).write_text(earlier_text)
            get_revocation_path(node).unlink(missing_ok=True)
        cluster.restart_process(node)

        def is_answered() -> bool:
            return get_error_code(cluster.send_request("GET", "/v1/ping")) != "transport"

        check_promise(not wait_until(is_answered, 10), "the revoked key gets a connection")
