"""Fault: a coordinator revokes a client's key, and loses its machine. Its directory is restored
from an earlier archive, or another member replaces it. The lost machine's TLS key is then revoked,
as the runbook requires.

Expected (docs/operations.md, Certificates): the client's revocation reaches every replica, outlasts
the restore, and ends only by a reload that removes it. With `--control`, the lost machine's key is
not revoked.
"""

import shutil
import tarfile
from pathlib import Path

from support.api import can_sign, sign_as
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import Cluster, create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.identities import create_identity, load_tls_context
from support.processes import is_ready, reload_process, stop_process
from support.store_witnesses import find_store_witnesses, start_processes


def revoke_key(process: dict, certificate: Path) -> None:
    run_setup_command(
        "certificate", "revoke", "--dir", process["data_dir"], "--certificate", certificate
    )
    require(reload_process(process), "the reload failed")


def rotate_key(cluster: Cluster, coordinator: dict) -> Path:
    """Install a certificate for a new key, and return a copy of the previous certificate."""
    root, directory = cluster.cluster_file.parent, Path(coordinator["data_dir"])
    certificate = root / f"{directory.name}-new.crt"
    previous_certificate = shutil.copy(directory / "tls.crt", root / f"{directory.name}-old.crt")
    for command in (
        f"certificate request --dir {directory} --new-key",
        f"ca issue --dir {root}/ca --name coordinator --host 127.0.0.1 --host localhost "
        f"--request {directory}/tls.csr --output {certificate}",
        f"certificate install --dir {directory} --certificate {certificate}",
    ):
        run_setup_command(*command.split())
    require(reload_process(coordinator), "the reload failed")
    return previous_certificate


def revoke_client(cluster: Cluster, coordinator: dict):
    """Let `coordinator` revoke a second key of the client. Return whether that key gets a
    signature from the first coordinator, as a predicate.
    """
    identity = create_identity(cluster, "client")

    def is_accepted() -> bool:
        return "signature" in sign_as(cluster, load_tls_context(identity), "revoked-client")

    require(wait_until(is_accepted, 15), "the key never had access")
    revoke_key(coordinator, identity / "tls.crt")
    paths = [get_config_path(p).with_suffix(".revocations") for p in find_store_witnesses(cluster)]
    require(wait_until(lambda: all(map(Path.exists, paths)), 10), "a witness lacks the revocation")
    require(wait_until(lambda: not is_accepted(), 10), "the revocation has no effect")
    return is_accepted


@known_issue
def test_key_rotation_after_restore_lifts_revocation() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory, root = Path(coordinator["data_dir"]), cluster.cluster_file.parent
        run_setup_command("backup", "save", "--output-dir", root / "backup", directory)
        is_accepted = revoke_client(cluster, coordinator)

        stop_process(coordinator)
        lost_directory = directory.rename(root / "lost-coordinator")
        with tarfile.open(root / f"backup/{directory.name}.tar") as archive:
            archive.extractall(directory.parent, filter="tar")
        (lost_directory / "store").rename(directory / "store")
        start_processes(cluster, [coordinator])
        require(can_sign(cluster, 15), "the restored coordinator does not sign")
        require(not is_accepted(), "the restore itself has lifted the revocation")

        previous_certificate = rotate_key(cluster, coordinator)
        if not IS_CONTROL:
            revoke_key(coordinator, previous_certificate)
        require(can_sign(cluster, 15), "the coordinator does not sign with its new key")
        check_promise(not wait_until(is_accepted, 3), "the revoked client key gets a signature")


@known_issue
def test_revoking_lost_member_lifts_its_revocations() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        *survivors, lost_member = cluster.find_processes("coordinator")
        rotate_key(cluster, lost_member)
        is_accepted = revoke_client(cluster, lost_member)

        cluster.kill_process(lost_member)
        require(wait_until(lambda: all(map(is_ready, survivors)), 15), "a survivor is not ready")
        require(can_sign(cluster, 15), "the survivors do not sign")
        require(not is_accepted(), "the member's loss itself has lifted the revocation")

        if not IS_CONTROL:
            for survivor in survivors:
                revoke_key(survivor, Path(lost_member["data_dir"]) / "tls.crt")
        require(can_sign(cluster, 15), "the survivors do not sign")
        check_promise(not wait_until(is_accepted, 3), "the revoked client key gets a signature")
