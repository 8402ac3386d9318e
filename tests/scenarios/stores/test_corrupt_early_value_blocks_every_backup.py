"""Fault: in a running embedded store, one byte changes in the block of its oldest values, which the
last backup holds.

Expected (docs/storage.md, Corrupt blocks): a full backup writes `OUTPUT.partial`, and the last
backup with a new `backup --base` has every record. With `--control`, no byte changes.
"""

from pathlib import Path

from support.api import sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.config import get_config_path, get_store_directory
from support.processes import restart_and_wait


def test_corrupt_early_value_blocks_every_backup():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        root = Path(cluster.directory.name)

        def create_backup(name, *options):
            config_path = get_config_path(coordinator)
            return run_command(
                "store", "backup", "--config", config_path, "--output", root / name, *options
            )

        signatures = sign_sessions(cluster, [f"early-{index}" for index in range(300)], b"m")
        require(create_backup("base")[0] == 0, "no base")
        # The restart moves every value to a table file.
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        # Compression may encode the outermost bytes of a signature together with their neighbours.
        content = bytes.fromhex(signatures[150])[16:32]
        tables = get_store_directory(coordinator).glob("*.sst")
        [table_path] = [path for path in tables if content in path.read_bytes()]
        if not IS_CONTROL:
            with open(table_path, "r+b") as table:
                table.seek(table.read().index(content))
                table.write(bytes([content[0] ^ 1]))
        later_signature = cluster.sign("later", "t", b"m").get("signature")
        require(later_signature, "the coordinator does not sign beside the corrupt block")

        _, full_output = create_backup("full")
        has_full_backup = bool(list(root.glob("full*")))
        status, increment_output = create_backup("increment", "--base", root / "base")
        export = ""
        if status == 0:
            inputs = [root / "base", root / "increment"]
            run_setup_command("store", "restore", "--input", *inputs, "--directory", root / "new")
            export = run_setup_command("store", "export", "--directory", root / "new")
    check_promise(
        has_full_backup and later_signature in export and signatures[150] in export,
        f"no backup holds the session after the base.\nfull: {full_output}\n"
        f"incremental: {increment_output}",
    )
