"""Fault: `init --dir /var/lib/nestsig/NAME` as root creates the missing `/var/lib/nestsig` with
mode 0700, as does `backup restore` on a new machine. The guide's systemd block changes only the
owner of NAME, so the unit's user cannot read its configuration.

Expected: after the guide's `chown -R`, the node's user can load its files. With `--control`, the
parent directory exists already. Run it as root from the project's root.
"""

import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process


def test_init_as_root_hides_state_directory():
    has_documented_parent = re.search(
        r"(?m)^(mkdir|install -d) .*/var/lib/nestsig\b", Path("docs/deployment.md").read_text()
    )
    with tempfile.TemporaryDirectory() as directory, create_two_signer_cluster() as cluster:
        root, [signer] = Path(directory), cluster.find_processes("signer", "a")
        root.chmod(0o755)
        node_directory, passphrase_path = root / "nestsig/a", root / "passphrase"
        if IS_CONTROL or has_documented_parent:
            node_directory.parent.mkdir(0o755)
        passphrase_path.write_text("passphrase\n")
        passphrase_path.chmod(0o600)
        for arguments in (
            ["create", "--dir", signer["data_dir"]],
            ["restore", "--dir", node_directory, "--identity-file", root / "identity.key"],
        ):
            status, output = run_command(
                "backup",
                *arguments,
                "--file",
                root / "backup",
                "--backup-passphrase-file",
                passphrase_path,
            )
            require(status == 0, f"{output}")
        subprocess.run(
            ["chown", "-R", "nobody:", node_directory, root / "identity.key"], check=True
        )
        stop_process(signer)
        signer["command"] = [
            shutil.copy(BINARY, root / "program"),
            "signer",
            "--config",
            node_directory / "config.toml",
        ]
        restart_with_log(
            cluster, signer, ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
        )
        check_promise(wait_until(lambda: is_ready(signer), 5), f"{read_log_tail(signer, 1)}")
