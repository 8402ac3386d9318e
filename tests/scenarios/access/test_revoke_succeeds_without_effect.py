"""Fault: if a node's configuration is not the file `config.toml` in its directory, `certificate
revoke --dir` takes the directory for an approver's. It writes `revoked-keys.txt`, which no node
reads, prints the pin, and exits with status 0.

Expected: after status 0 without a warning, and SIGHUP, the node refuses the key. With `--control`,
the file is `config.toml`.
"""

import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_nestsig
from support.config import get_config_path
from support.processes import reload_process, restart_with_log, stop_process


def test_revoke_succeeds_without_effect():
    with create_two_signer_cluster() as cluster:
        [coordinator], [signer] = (
            cluster.find_processes("coordinator"),
            cluster.find_processes("signer", "a"),
        )
        if not IS_CONTROL:
            stop_process(signer)
            signer["command"] = [
                BINARY,
                "signer",
                "--config",
                get_config_path(signer).rename(Path(signer["data_dir"]) / "a.toml"),
            ]
            restart_with_log(cluster, signer)
            cluster.wait_until_signing("t")
        result = run_nestsig(
            "certificate",
            "revoke",
            "--dir",
            signer["data_dir"],
            "--certificate",
            Path(coordinator["data_dir"]) / "tls.crt",
        )
        reload_process(signer)
        time.sleep(1)
        answer = cluster.sign("after", "t", b"x")
    check_promise(
        result.returncode or result.stderr or "signature" not in answer,
        "revoke exited with 0 and no warning, but the revoked coordinator still gets signatures",
    )
