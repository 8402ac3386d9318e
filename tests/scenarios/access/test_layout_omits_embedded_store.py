"""Fault: with one coordinator, `dev layout --store-dir DIR` creates the store on the machine that
runs the command. On the coordinator's host, `start.sh --init-store` creates none and exits with 0,
and the coordinator exits.

Expected (docs/test-clusters.md): copying hosts/HOST/ and running its start.sh gives a cluster that
signs. With `--control`, there is no `--store-dir`.
"""

import os
import secrets
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import write_topology
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.processes import read_log_tail


def test_layout_omits_embedded_store():
    with tempfile.TemporaryDirectory() as directory:
        root, host = (
            Path(directory),
            f"127.{secrets.randbelow(200) + 20}.{secrets.randbelow(256)}.1",
        )
        status, output = run_command(
            "dev",
            "layout",
            "--topology",
            write_topology(["a", "b"], {}, {"t": ["a", "b"]}),
            "--output-dir",
            root / "layout",
            "--hosts",
            host,
            *([] if IS_CONTROL else ["--store-dir", root / "data"]),
        )
        require(status == 0, f"{output}")
        # The host receives only its directory, and has an empty volume.
        shutil.copytree(root / "layout/hosts" / host, root / "host")
        shutil.rmtree(root / "data", ignore_errors=True)
        (root / "data").mkdir()
        script = subprocess.Popen(
            [root / "host/start.sh", "--init-store"],
            env={**os.environ, "NESTSIG": str(BINARY)},
            start_new_session=True,
        )
        try:
            status = os.waitid(os.P_PID, script.pid, os.WEXITED | os.WNOWAIT).si_status
            arguments = [
                "sign",
                "--cluster",
                root / "layout/client/cluster.json",
                "--tree",
                "t",
                "--message",
                "00",
            ]
            is_signed = wait_until(lambda: run_command(*arguments)[0] == 0, 5)
            repeat = subprocess.run(script.args, env={**os.environ, "NESTSIG": str(BINARY)})
            log_tail = read_log_tail({"data_dir": root / "host/coordinator/coordinator.0"}, 1)
        finally:
            os.killpg(script.pid, signal.SIGKILL)
            script.wait()
            time.sleep(0.3)
    check_promise(
        is_signed, f"start.sh exited with {status}, and the coordinator logged: {log_tail}"
    )
    check_promise(repeat.returncode == 0, f"its repeat exited with {repeat.returncode}")
