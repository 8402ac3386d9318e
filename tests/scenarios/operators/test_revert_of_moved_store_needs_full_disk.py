"""Expected (S20): "A lost store" puts a backup into service, also after "A full disk" has moved the
store because the node's own disk cannot hold it.

Fault: the moved store is lost, and its large volume is empty and writable again. The node's disk
has 512 KiB. `--control` gives it 512 MiB.
"""

import shutil
import subprocess

from support.assertions import IS_CONTROL, check_promise
from support.bench import sign_at_least
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.config import get_config_path
from support.processes import stop_process


def test_revert_of_moved_store_needs_full_disk():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, root = get_config_path(coordinator), cluster.cluster_file.parent
        directory, volume = config_path.parent, root / "large-volume"
        sign_at_least(cluster, 6000, 2000, 3)
        stop_process(coordinator)
        run_setup_command("store", "move", "--config", config_path, "--to", volume)
        shutil.move(directory, root / "files")
        directory.mkdir()
        size = "size=512m" if IS_CONTROL else "size=512k"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "tmpfs", directory], check=True)
        shutil.copytree(root / "files", directory, symlinks=True, dirs_exist_ok=True)

        backup_path, key = root / "records.backup", ("--identity-file", root / "backup.key")
        run_setup_command("store", "backup", "--config", config_path, "--output", backup_path, *key)
        shutil.rmtree(volume / "store")
        revert = ("store", "revert", "--config", config_path, "--accept-data-loss")
        status, output = run_command(*revert, "--input", backup_path, *key)
    check_promise(status == 0, f"store revert exits with {status}: {output}")
