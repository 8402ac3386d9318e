"""Expected: `process stop` succeeds only if the node has exited.

Trigger: the parent of a running node's directory is renamed, and a new one takes its name, as
before a reinstallation. With `--control` no new one is created.
"""

import subprocess
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.processes import get_process, is_ready, stop_process


def test_stop_misses_node_of_renamed_parent():
    with create_two_signer_cluster() as cluster:
        signer = get_process(cluster, "a")
        stop_process(signer)
        directory = Path(signer["data_dir"])
        parent = directory.parent
        subprocess.run([BINARY, "process", "start", directory.name], cwd=parent, check=True)
        require(wait_until(lambda: is_ready(signer), 15), "the signer is not ready")
        renamed = parent.rename(parent.with_suffix(".old"))
        if not IS_CONTROL:
            parent.mkdir()
        status, output = run_command("process", "stop", renamed / directory.name)
        check_promise(status != 0 or not is_ready(signer), f"it still serves after {output!r}")
