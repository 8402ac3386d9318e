"""Run the main job with installed programs only. `scripts/check-install` calls this.

Usage: installed_job.py BINARY_DIRECTORY CLUSTER_FILE
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import nestsig

TIMEOUT_MS = 60_000


def main() -> None:
    binary_directory, cluster_path = map(Path, sys.argv[1:])
    cluster = nestsig.Cluster.load(cluster_path)
    with contextlib.ExitStack() as cleanup, nestsig.Client(cluster) as client:
        # `dev up` starts every role from `nestsig`, so these are replaced with `nestsig-signer`.
        for process in json.loads(cluster_path.read_text())["processes"]:
            if process["role"] in ("signer", "witness"):
                os.kill(process["pid"], signal.SIGTERM)
                while Path(f"/proc/{process['pid']}").exists():
                    time.sleep(0.01)
                command = [binary_directory / "nestsig-signer", *process["command"][1:]]
                cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).terminate)

        session = client.sign(
            nestsig.generate_id(), tree="main", channel=7, message=b"", timeout_ms=TIMEOUT_MS
        )
        assert session.public_key == cluster.derive_key("main", channel=7).public_key
        options = f"bench --tree main --rate 200 --duration-s 2 --timeout-ms {TIMEOUT_MS} --json"
        command = [binary_directory / "nestsig", *options.split(), "--cluster", cluster_path]
        report = json.loads(subprocess.check_output(command))
        assert report["signed"] == report["sent"] > 0, report
        print(f"{binary_directory}: signed {report['signed']} sessions, and 1 through Python")


if __name__ == "__main__":
    main()
