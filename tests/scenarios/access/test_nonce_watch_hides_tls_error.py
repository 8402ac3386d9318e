"""Fault: `nonce watch` with the wrong CA prints nothing and never exits.

Expected: it prints the cause. With `--control` the CA is right, and it prints the lost reservation.
"""

import json
import subprocess
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.processes import restart_and_wait


def test_nonce_watch_hides_tls_error():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        root, info = Path(cluster.directory.name), json.loads(cluster.cluster_file.read_text())
        for arguments in (
            [
                "nonce",
                "reserve",
                "--cluster",
                cluster.cluster_file,
                "--tree",
                "t",
                "--channel",
                1,
                "nonce",
            ],
            ["ca", "create", "--dir", root / "other-ca"],
        ):
            status, output = run_command(*arguments)
            require(status == 0, output)
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        if not IS_CONTROL:
            info["client_tls"]["ca"] = str(root / "other-ca/ca.crt")
        (root / "client.json").write_text(json.dumps(info))
        try:
            _, output = run_command(
                "nonce",
                "watch",
                "--cluster",
                root / "client.json",
                "--tree",
                "t",
                "nonce",
                timeout=20,
            )
        except subprocess.TimeoutExpired as error:
            output = (error.stdout or b"") + (error.stderr or b"")
    check_promise(
        output,
        "the reservation is lost, and `nonce watch` neither printed anything nor exited in 20 s",
    )
