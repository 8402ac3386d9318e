"""Fault: a coordinator's audit key is outside its directory, behind a symbolic link or at a
configured path. Its machine is lost, and the directory is restored from `backup save`'s archive.

Expected (docs/runbook.md, What to back up): `backup save` writes the key, or reports that it has
not. With `--control`, the key is a regular file in the directory.
"""

import tarfile
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.config import get_config_path, replace_text


@pytest.mark.parametrize("location", ["link", "path"])
def test_archive_omits_linked_key(location: str) -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory, root = Path(coordinator["data_dir"]), cluster.cluster_file.parent
        key_path, external_path = directory / "audit.key", root / "secrets-audit.key"
        key = key_path.read_bytes()
        if not IS_CONTROL:
            key_path.rename(external_path)
            if location == "link":
                key_path.symlink_to(external_path)
            else:
                replace_text(get_config_path(coordinator), '"audit.key"', f'"{external_path}"')
        run_setup_command("config", "check", get_config_path(coordinator))

        status, output = run_command("backup", "save", "--output-dir", root / "backup", directory)
        is_reported = status != 0 or "audit" in output
        with tarfile.open(root / f"backup/{directory.name}.tar") as archive:
            contents = [archive.extractfile(entry).read() for entry in archive if entry.isfile()]
    check_promise(
        key in contents or is_reported,
        f"the archive lacks the audit key, and the command exited with 0: {output!r}",
    )
