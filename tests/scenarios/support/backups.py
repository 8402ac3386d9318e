"""The content of store backups."""

import tempfile
from pathlib import Path

from support.assertions import require
from support.commands import run_command, run_setup_command


def export_restored_backup(backup_path, *restore_options):
    """Restore a full or partial backup, and return its export, which also names unreadable IDs."""
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent) / "store"
        restore = ("store", "restore", "--input", backup_path, "--directory", directory)
        run_setup_command(*restore, "--accept-data-loss", *restore_options)
        status, exported = run_command("store", "export", "--directory", directory)
    require(status == 0 or "unreadable records" in exported, exported[-300:])
    return exported
