"""Expected: with the guide's drop-in, a coordinator's unit can use a store or an audit log on
another volume. With `--control`, no path is moved.

A mount namespace stands in for systemd's `ProtectSystem=strict`: only the state directory is
writable, and the volume if the guide has `ReadWritePaths` for it.
"""

import shutil
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import REPOSITORY, run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, is_running, read_log_tail, restart_with_log, stop_process

MOUNT_SCRIPT = """set -e
mount --bind "$1" "$1"
mount --bind "$2" "$2"
mount --bind -o "$4" "$3" "$3"
mount -o remount,bind,ro "$1"
shift 4
exec "$@"
"""


def test_systemd_unit_blocks_other_volumes():
    mode = "rw" if "\nReadWritePaths=" in (REPOSITORY / "docs/deployment.md").read_text() else "ro"
    problems = []
    with create_two_signer_cluster() as cluster:
        [coordinator], root = cluster.find_processes("coordinator"), Path(cluster.directory.name)
        config_path, volume = get_config_path(coordinator), root / "volume"
        text = config_path.read_text()
        volume.mkdir()
        for setting, changed_text in (
            ("audit_log.file", f'{text}\n[audit_log]\nfile = "{volume}/audit.jsonl"\n'),
            (
                "store.directory",
                text.replace('directory = "store"', f'directory = "{volume}/store"'),
            ),
        ):
            if is_running(coordinator):
                stop_process(coordinator)
            if setting == "store.directory":
                shutil.copytree(config_path.parent / "store", volume / "store")
            config_path.write_text(text if IS_CONTROL else changed_text)
            require(
                run_command("config", "check", config_path)[0] == 0, "the configuration is invalid"
            )
            restart_with_log(
                cluster,
                coordinator,
                [
                    "unshare",
                    "-m",
                    "sh",
                    "-c",
                    MOUNT_SCRIPT,
                    "sh",
                    root,
                    coordinator["data_dir"],
                    volume,
                    mode,
                ],
            )
            if not wait_until(lambda: is_ready(coordinator), 5):
                problems.append(f"{setting}: {read_log_tail(coordinator, 1)}")
    check_promise(
        not problems, "the coordinator is not ready with another volume for\n" + "\n".join(problems)
    )
