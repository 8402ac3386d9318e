"""Fault: `certificate install` renames the new key into place before it writes the certificate. If
that write fails, it exits with 1 and leaves the old certificate beside the new key. The running
node keeps working, but does not start again, even once space is free.

Expected: after `certificate install`, whatever its exit status, the node's TLS files match.
Trigger: a key rotation while the signer's volume is full, as its audit log can make it. With
`--control` the volume has free space.
"""

import contextlib
import shutil
import subprocess
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process


def test_failed_install_leaves_mismatched_key():
    with create_two_signer_cluster() as cluster, contextlib.ExitStack() as stack:
        [signer], root = cluster.find_processes("signer", "a"), Path(cluster.directory.name)
        directory = Path(signer["data_dir"])
        shutil.copytree(directory, root / "original")
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs", directory], check=True
        )
        stack.callback(subprocess.run, ["umount", "--lazy", directory])
        shutil.copytree(root / "original", directory, dirs_exist_ok=True)
        run_command("certificate", "request", "--dir", directory, "--new-key")
        status, output = run_command(
            "ca",
            "issue",
            "--dir",
            root / "data/ca",
            "--name",
            "a",
            "--request",
            directory / "tls.csr",
            "--output",
            root / "new.crt",
        )
        require(status == 0, f"{output}")
        (directory / "filler").write_bytes(
            bytes(0 if IS_CONTROL else shutil.disk_usage(directory).free)
        )
        status, _ = run_command(
            "certificate", "install", "--dir", directory, "--certificate", root / "new.crt"
        )
        (directory / "filler").unlink()
        stop_process(signer)
        restart_with_log(cluster, signer)
        has_started, last_line = (
            wait_until(lambda: is_ready(signer), 8),
            read_log_tail(signer, 1).replace(f"{directory}/", ""),
        )
    check_promise(
        has_started,
        f"after `certificate install` exited with {status}, the signer does not start: {last_line}",
    )
