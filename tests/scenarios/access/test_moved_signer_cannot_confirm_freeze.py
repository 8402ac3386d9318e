"""Fault: a signer that was restored at another address keeps the lost machine's address, so every
later `freeze` of the only replica fails.

Expected: `freeze` exits with 0 exactly if the owner has declared the old address lost, because a
replica that is only stopped would return unfrozen. With `--control`, the signer is restored at its
old address.
"""

import tomllib
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, restart_with_log, stop_process
from support.tcp_proxy import find_free_port


@pytest.mark.parametrize("old_replica", ["lost", "stopped"])
def test_moved_signer_cannot_confirm_freeze(old_replica):
    with create_two_signer_cluster() as cluster:
        root, [signer] = Path(cluster.directory.name), cluster.find_processes("signer", "a")
        old_address = tomllib.loads(get_config_path(signer).read_text())["listen"]
        address = old_address if IS_CONTROL else f"127.0.0.1:{find_free_port()}"
        (root / "passphrase").write_text("passphrase\n")
        (root / "passphrase").chmod(0o600)
        for arguments in (
            ["create", "--dir", signer["data_dir"]],
            [
                "restore",
                "--dir",
                root / "new",
                "--identity-file",
                root / "identity.key",
                "--listen",
                address,
                "--address",
                address,
                *(["--lost-address", old_address] if old_replica == "lost" else []),
            ],
        ):
            status, output = run_command(
                "backup",
                *arguments,
                "--file",
                root / "backup",
                "--backup-passphrase-file",
                root / "passphrase",
            )
            require(status == 0, f"{output}")
        stop_process(signer)
        signer["command"] = [BINARY, "signer", "--config", root / "new/config.toml"]
        restart_with_log(cluster, signer)
        require(wait_until(lambda: is_ready(signer), 10), "the restored signer is not ready")
        status, output = run_command("freeze", "--config", root / "new/config.toml")
    check_promise((status == 0) == (IS_CONTROL or old_replica == "lost"), f"{status}: {output}")
