"""Expected (`backup save --help`: "NAME.tar without the store"; S14: backups of records are
encrypted): the unencrypted `coordinator.tar` holds no signature.

Fault: none. The large volume of "A full disk" is mounted below the coordinator's directory, the
only one to which its systemd unit may write. `--control` has the volume beside that directory.
"""

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.config import get_config_path
from support.processes import stop_process
from support.store_witnesses import start_processes


def test_archive_contains_moved_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, root = get_config_path(coordinator), cluster.cluster_file.parent
        stop_process(coordinator)
        volume = (root if IS_CONTROL else config_path.parent) / "large-volume"
        status, _ = run_command("store", "move", "--config", config_path, "--to", volume)
        start_processes(cluster, [coordinator])
        signature = sign_until_recorded(cluster, "payment")
        run_setup_command("backup", "save", "--output-dir", root / "backup", config_path.parent)
        [archive_path] = (root / "backup").glob("*.tar")
        has_signature = bytes.fromhex(signature) in archive_path.read_bytes()
    check_promise(not has_signature, f"after a move with status {status}, the tar has a signature")
