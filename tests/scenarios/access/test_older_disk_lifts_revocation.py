"""Fault: a group or coordinator revokes a peer's key, and restarts on its earlier configuration.

Expected: the key stays revoked. With `--control`, the node keeps its current files.
"""

from pathlib import Path

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import Cluster, write_topology
from support.commands import run_setup_command
from support.config import get_config_path
from support.processes import get_process, reload_process


@known_issue
@pytest.mark.parametrize(("name", "peer_name"), [("g", "b"), ("coordinator", "a")])
def test_older_disk_lifts_revocation(name, peer_name):
    with Cluster(write_topology(["a", "b"], {"g": ["b"]}, {"t": ["a", "g"]})) as cluster:
        node, peer = get_process(cluster, name), get_process(cluster, peer_name)
        cluster.wait_until_signing("t")
        earlier_text = get_config_path(node).read_text()
        certificate = Path(peer["data_dir"]) / "tls.crt"
        run_setup_command(
            "certificate", "revoke", "--dir", node["data_dir"], "--certificate", certificate
        )
        require(reload_process(node), "the reload failed")
        require(not can_sign(cluster, 2), "the revocation has no effect")
        cluster.kill_process(node)
        if not IS_CONTROL:
            get_config_path(node).write_text(earlier_text)
        cluster.restart_process(node)
        check_promise(not can_sign(cluster, 6), "the revoked key is accepted again")
