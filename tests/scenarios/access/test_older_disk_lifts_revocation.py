"""Fault: a group or coordinator revokes a peer's key, and restarts on its earlier files.

Expected: the key stays revoked, even if every other process has restarted meanwhile, until a reload
removes it from the configuration. With `--control`, the node keeps its current files.
"""

import json
import shutil
from pathlib import Path

import pytest

from support.api import can_sign, get_error_code
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import Cluster, create_two_signer_cluster, write_topology
from support.commands import run_nestsig, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.identities import create_identity
from support.processes import get_process, is_ready, is_store_witness, reload_config, reload_process
from support.store_witnesses import find_store_witnesses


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
        paths = [get_revocation_path(process) for process in [node, *keepers]]
        require(wait_until(lambda: all(map(Path.exists, paths)), 10), "no peer has the revocation")

        for process in cluster.info["processes"]:
            cluster.kill_process(process)
        if not IS_CONTROL:
            get_config_path(node).write_text(earlier_text)
            get_revocation_path(node).unlink(missing_ok=True)
        for process in cluster.info["processes"]:
            cluster.restart_process(process)
        signers = cluster.find_processes("signer")
        require(wait_until(lambda: all(map(is_ready, signers)), 15), "a signer is not ready")
        check_promise(not can_sign(cluster, 6), "the revoked key is accepted again")

        require(reload_config(node, revoking_text), "the reload failed")
        require(reload_config(node, earlier_text), "the reload failed")
        check_promise(can_sign(cluster, 15), "the revocation cannot be lifted")


def test_isolated_older_disk_opens_store_to_revoked_key() -> None:
    """A store member revokes a coordinator's key, and restarts while all its peers are down."""
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        node, witnesses = cluster.find_processes("coordinator")[0], find_store_witnesses(cluster)
        cluster.wait_until_signing("t")
        earlier_text = get_config_path(node).read_text()
        revoked_directory = shutil.copytree(
            node["data_dir"],
            cluster.cluster_file.parent / "revoked",
            ignore=shutil.ignore_patterns("store"),
        )
        identity = create_identity(cluster, node["name"])
        for name in ("tls.crt", "tls.key"):
            shutil.copy(identity / name, revoked_directory)

        def is_answered(config_path: Path) -> bool:
            result = run_nestsig("store", "members", "--json", "--config", config_path)
            return any(member["phase"] for member in json.loads(result.stdout or "[]"))

        require(is_answered(revoked_directory / "config.toml"), "the key never had access")
        run_setup_command(
            *("certificate", "revoke", "--dir", node["data_dir"]),
            *("--certificate", identity / "tls.crt"),
        )
        require(reload_process(node), "the reload failed")
        require(
            wait_until(lambda: all(get_revocation_path(p).exists() for p in witnesses), 10),
            "the witnesses lack the revocation",
        )
        for process in cluster.info["processes"]:
            cluster.kill_process(process)
        if not IS_CONTROL:
            get_config_path(node).write_text(earlier_text)
            get_revocation_path(node).unlink(missing_ok=True)
        # One witness has lost the revocation too, and answers first.
        get_revocation_path(witnesses[0]).unlink()
        for process in (witnesses[0], node):
            cluster.restart_process(process)
        require(wait_until(lambda: is_ready(witnesses[0]), 10), "the witness is not ready")
        require(
            wait_until(
                lambda: get_error_code(cluster.send_request("GET", "/v1/ping")) != "transport", 10
            ),
            "the member has not started",
        )
        check_promise(
            not is_answered(revoked_directory / "config.toml"),
            "the isolated member answers the revoked key",
        )
        for process in witnesses[1:3]:
            cluster.restart_process(process)
        check_promise(
            wait_until(lambda: is_answered(get_config_path(node)), 20),
            "the member does not answer with a quorum of witnesses",
        )
        check_promise(
            not is_answered(revoked_directory / "config.toml"), "the member answers the revoked key"
        )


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
