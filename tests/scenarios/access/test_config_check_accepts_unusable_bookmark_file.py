"""Fault: `config check` prints "valid" for a `bookmark_file` in a directory that does not exist,
and the coordinator then exits at its next start. The upgrade steps have the operator add this
setting and rely on `config check`, which does test `audit_log.file`.

Expected: `config check` fails or warns about a `bookmark_file` with which the coordinator does not
start. With `--control`, the directory exists.
"""

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process


def test_config_check_accepts_unusable_bookmark_file():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path = get_config_path(coordinator)
        config_path.write_text('bookmark_file = "state/store.bookmark"\n' + config_path.read_text())
        if IS_CONTROL:
            config_path.with_name("state").mkdir()
        status, output = run_command("config", "check", config_path)
        is_reported = status != 0 or any(
            "bookmark" in line and "checklist" not in line for line in output.splitlines()
        )
        stop_process(coordinator)
        restart_with_log(cluster, coordinator)
        check_promise(
            is_reported or wait_until(lambda: is_ready(coordinator), 8),
            f"config check exited with 0, but start-up says {read_log_tail(coordinator, 1)!r}",
        )
