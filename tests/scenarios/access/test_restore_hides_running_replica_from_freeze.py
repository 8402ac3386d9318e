"""Fault: `backup restore --address` drops the address of a running replica from the descriptor, so
`freeze` exits with 0 while that replica signs.

Expected: `freeze` stops both replicas or fails. With `--control` the backup has both addresses.
"""

import tomllib
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import is_ready
from support.tcp_proxy import find_free_port


def test_restore_hides_running_replica_from_freeze():
    with create_two_signer_cluster() as cluster:
        root, [signer] = Path(cluster.directory.name), cluster.find_processes("signer", "a")
        first_address = tomllib.loads(get_config_path(signer).read_text())["listen"]
        address, metrics_address = (f"127.0.0.1:{find_free_port()}" for _ in range(2))
        if IS_CONTROL:
            replace_text(
                Path(signer["data_dir"]) / "descriptor.toml",
                f'"{first_address}"',
                f'"{first_address}", "{address}"',
            )
        (root / "passphrase").write_text("passphrase\n")
        (root / "passphrase").chmod(0o600)
        for arguments in (
            ["create", "--dir", signer["data_dir"]],
            [
                "restore",
                "--dir",
                root / "second",
                "--identity-file",
                root / "identity.key",
                "--listen",
                address,
                "--address",
                address,
                "--metrics-listen",
                metrics_address,
            ],
        ):
            status, restore_output = run_command(
                "backup",
                *arguments,
                "--file",
                root / "backup",
                "--backup-passphrase-file",
                root / "passphrase",
            )
            require(status == 0, f"{restore_output}")
        cluster.spawn([BINARY, "signer", "--config", root / "second/config.toml"])
        require(
            wait_until(lambda: is_ready({"metrics_url": f"http://{metrics_address}/metrics"}), 10),
            "the restored replica is not ready",
        )
        status, output = run_command("freeze", "--config", root / "second/config.toml")
        is_signed = "signature" in cluster.sign("after", "t", bytes(32))
    check_promise(
        status != 0 or not is_signed, f"freeze exited with 0 ({output}), and the tree still signs"
    )
