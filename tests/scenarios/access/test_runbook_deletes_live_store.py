"""Fault: the runbook's block that moves a store deletes `coordinator/store` once `/ready` answers,
without checking that its `sed` has changed the configuration. If `directory` names that store by
its absolute path, the coordinator restarts on it, the block deletes it and exits with status 0, and
every session that is confirmed afterwards is lost at the next restart.

Expected: a session that is signed after the block is still recorded after a restart, or the block
fails and deletes nothing. With `--control`, the setting is `directory = "store"`.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_command
from support.concurrency import wait_until
from support.config import replace_text
from support.deployment import Deployment, read_blocks

RESTART_SCRIPT = """kill "$(cat coordinator.pid)" || true
while ps -L -o stat= "$(cat coordinator.pid)" | grep -qv Z; do sleep 0.1; done
nestsig coordinator --config coordinator/config.toml >> coordinator.log 2>&1 &
echo $! > coordinator.pid"""


def test_runbook_deletes_live_store():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        directory = deployment.root / "operator/coordinator"
        if not IS_CONTROL:
            replace_text(
                directory / "config.toml",
                'directory = "store"',
                f'directory = "{directory / "store"}"',
            )
        statuses = [
            deployment.run_script("operator", script)[0]
            for _, script in read_blocks("runbook", "A full disk")
        ]
        if statuses[-1] and (directory / "store").exists():
            return
        require(
            wait_until(lambda: deployment.sign_message("--session-id payment")[0] == 0, 10),
            f"{deployment.sign_message('--session-id payment')}",
        )
        deployment.run_script("operator", RESTART_SCRIPT)
        is_recorded = wait_until(
            lambda: deployment.sign_message("--session-id payment --recorded-only")[0] == 0, 5
        )
        log_line = (deployment.root / "operator/coordinator.log").read_text().splitlines()[-1]
        copy_has_record = (
            '"payment"'
            in run_command(
                "store", "export", "--directory", deployment.root / "operator/large-volume/store"
            )[1]
        )
    check_promise(
        is_recorded,
        f"the block exited with {statuses[-1]}; a later confirmed session is in the copy: "
        f"{copy_has_record}; after a restart: {log_line!r}",
    )
