"""Fault: `store backup --config` and `store export --config` of an embedded store fail once the
coordinator's certificate has expired, because they load it to ask the store's witnesses.
Unreachable witnesses only cause a warning.

Expected (O6): `store backup` writes every durable record, as it does at 8f30687. With `--control`,
the certificate is valid.
"""

import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.identities import issue_certificate


def test_expired_certificate_blocks_backup():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config = get_config_path(coordinator)
        require("signature" in cluster.sign("payment", "t", b"first"), "no signature")
        issue_certificate(cluster, coordinator["name"], config.parent, 3600 if IS_CONTROL else 1)
        time.sleep(2.5)
        status, output = run_command(
            "store",
            "backup",
            "--config",
            config,
            "--output",
            Path(cluster.directory.name) / "records.backup",
        )
    check_promise(status == 0, f"store backup exited with {status}: {output}")
