"""Fault: an embedded store has a corrupt block of values, and the operator runs the block "What to
back up" twice.

Expected (docs/storage.md, Corrupt blocks): each full backup saves the readable records. With
`--control`, no byte changes.
"""

import json

from support.assertions import IS_CONTROL, check_promise, require
from support.backups import export_restored_backup
from support.deployment import Deployment, read_blocks

BENCH_SCRIPT = (
    "nestsig bench --cluster client/cluster.json --tree custody --rate 100 --duration-s 1 "
    "--peer-signers 0 --history history.jsonl"
)


def test_partial_backup_blocks_later_backups():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        directory, signatures = deployment.root / "operator", []
        while not signatures:
            deployment.run_script("operator", BENCH_SCRIPT)
            history = map(json.loads, (directory / "history.jsonl").read_text().splitlines())
            signatures += [entry["signature"] for entry in history if entry.get("signature")]
        # A backup moves every value to a table file.
        deployment.run_section("runbook", "What to back up")
        content = bytes.fromhex(signatures[0])[16:32]
        tables = (directory / "coordinator/store").glob("*.sst")
        [table_path] = [path for path in tables if content in path.read_bytes()]
        if not IS_CONTROL:
            with open(table_path, "r+b") as table:
                table.seek(table.read().index(content))
                table.write(bytes([content[0] ^ 1]))

        [script] = [
            script
            for owners, script in read_blocks("runbook", "What to back up")
            if "operator" in owners
        ]
        for session_id in ("first-session", "second-session"):
            require(deployment.sign_message("--session-id", session_id)[0] == 0, "no signature")
            _, output = deployment.run_script("operator", script)
            paths = (directory / "backup").glob("coordinator.backup*")
            is_saved = any(session_id in export_restored_backup(path) for path in paths)
            check_promise(is_saved, f"no backup has {session_id}; the block printed:\n{output}")
