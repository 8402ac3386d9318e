"""Expected (S8, S18): a backup leaves nothing in the store that stops the coordinator's user from
moving it.

Fault: a scheduled `backup save` runs as root, as it must for a signer under systemd. The operator
later runs `store move` as the coordinator's user, as the runbook says. With `--control`, that user
also runs the backup.
"""

import subprocess
from pathlib import Path

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.config import get_config_path
from support.processes import stop_process

AS_SERVICE_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


@known_issue
def test_backup_as_root_blocks_move():
    with create_two_signer_cluster() as cluster:
        [coordinator], root = cluster.find_processes("coordinator"), Path(cluster.directory.name)
        config_path = get_config_path(coordinator)
        sign_until_recorded(cluster, "payment")
        stop_process(coordinator)
        subprocess.run(["chown", "-R", "65534:65534", root], check=True)
        save = [BINARY, "backup", "save", "--output-dir", root / "backup", config_path.parent]
        result = subprocess.run(AS_SERVICE_USER * IS_CONTROL + save, capture_output=True, text=True)
        require(result.returncode == 0 or not IS_CONTROL, result.stderr)
        move = [BINARY, "store", "move", "--config", config_path, "--to", root / "large-volume"]
        result = subprocess.run(AS_SERVICE_USER + move, capture_output=True, text=True)
    check_promise(result.returncode == 0, f"store move fails: {result.stderr}")
