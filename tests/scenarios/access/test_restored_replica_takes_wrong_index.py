"""The backup of replica 0 is restored as that replica, in place of another, and as a fourth one.

Expected: each copy gets the index of the replica that it replaces, and the fourth gets none. A
replacement at a new address joins without a loss. `config check` refuses two replicas with one
index, or with one witness under two names. With `--control`, nothing is restored.
"""

import tomllib
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_command, run_setup_command
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import reload_process, restart_with_log
from support.tables import Reservations, create_table_cluster, wait_until_ready
from support.tcp_proxy import find_free_port


def read_config(path):
    return tomllib.loads(path.read_text())


def test_restored_replica_takes_wrong_index() -> None:
    with create_table_cluster() as cluster:
        first, second, third = replicas = cluster.find_processes("signer", "a")
        directory, reservations = Path(cluster.directory.name), Reservations(cluster, 20)
        (directory / "passphrase").touch(0o600)
        (directory / "passphrase").write_text("a passphrase for one test\n")
        backup = (
            "--file",
            directory / "backup",
            "--backup-passphrase-file",
            directory / "passphrase",
        )
        run_setup_command("backup", "create", "--dir", first["data_dir"], *backup)
        witness = read_config(get_config_path(third))["witnesses"][0]
        descriptor = directory / "witness.toml"
        descriptor.write_text(
            "version = 1\n" + "".join(f'{k} = "{v}"\n' for k, v in witness.items())
        )

        def restore_backup(command, name, *options):
            paths = ("--dir", directory / name, "--identity-file", directory / f"{name}.key")
            status, output = run_command("backup", command, *paths, *backup, *options)
            require(status == 0, output)
            path = directory / name / "config.toml"
            return path, read_config(path).get("replication", {}).get("index"), output

        if IS_CONTROL:
            return reservations.check_signing(20, "without a restore")
        path, index, _ = restore_backup("restore", "same")
        status, output = run_command("config", "check", get_config_path(first), path)
        check_promise(index == 0 and status and "both have replication.index 0" in output, output)

        address = f"127.0.0.1:{find_free_port()}"
        options = ("--listen", address, "--address", address, "--witness", descriptor)
        _, index, output = restore_backup("replicate", "fourth", *options)
        check_promise(index is None and "shares no reservations" in output, output)

        lost_address, metrics = get_listen_address(third), third["metrics_url"].split("/")[2]
        options += ("--lost-address", lost_address, "--metrics-listen", metrics)
        path, index, output = restore_backup("restore", "moved", *options)
        check_promise(index == 2 and "copy the new replication.replicas" in output, output)
        status, output = run_command("config", "check", get_config_path(first), path)
        check_promise(status and "expected the same replication.replicas" in output, output)

        cluster.kill_process(third)
        third.update(command=[*third["command"][:-1], str(path)], data_dir=str(path.parent))
        restart_with_log(cluster, third)
        for process in (first, second, *cluster.find_processes("coordinator")):
            replace_text(get_config_path(process), lost_address, address)
            require(reload_process(process), "the reload with the new address failed")
        wait_until_ready(replicas)
        cluster.kill_process(first)
        reservations.check_signing(20, "with the restored replica")

        text = path.read_text()
        for other in read_config(get_config_path(second))["witnesses"]:
            path.write_text(text.replace(witness["pin"], other["pin"]))
            status, output = run_command("config", "check", get_config_path(second), path)
            check_promise(status and "expected no common witness" in output, output)
