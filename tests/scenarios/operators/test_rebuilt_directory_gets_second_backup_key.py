"""Expected (S18): the copy of the first run's `backup.key` opens every later backup of `backup
save`.

Fault: the key is at its default path. The node's directory is lost and rebuilt as "A lost store"
says, with the key from its safe location, and the scheduled `backup save` runs again. `--control`
also copies the key back into the directory.
"""

import shutil
import subprocess

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.config import get_config_path
from support.processes import stop_process


def test_rebuilt_directory_gets_second_backup_key():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, root = get_config_path(coordinator), cluster.cluster_file.parent
        directory, key_copy = config_path.parent, root / "offline.key"
        save = ("backup", "save", "--output-dir", root / "backup", directory)
        inputs = ("--input", root / f"backup/{directory.name}.backup", "--identity-file", key_copy)
        sign_until_recorded(cluster, "payment")
        run_setup_command(*save)
        shutil.copy(directory / "backup.key", key_copy)

        stop_process(coordinator)
        shutil.rmtree(directory)
        archive_path = root / f"backup/{directory.name}.tar"
        subprocess.run(["tar", "-xf", archive_path, "-C", directory.parent], check=True)
        run_setup_command("store", "revert", "--config", config_path, "--accept-data-loss", *inputs)
        if IS_CONTROL:
            shutil.copy(key_copy, directory / "backup.key")
        save_status, save_output = run_command(*save)
        status, output = run_command("store", "verify", *inputs)
    check_promise(status == 0, f"after status {save_status} and {save_output!r}: {output!r}")
