"""Fault: a file of a group changes while "What to back up" archives its directory.

Expected: the block succeeds. With `--control`, no file changes.
"""

from support.assertions import IS_CONTROL, check_promise
from support.deployment import Deployment, read_blocks

# The file grows and shrinks until the block has ended.
FAULT_SCRIPT = """truncate -s 8M group/state
while truncate -s 16M group/state && truncate -s 8M group/state; do :; done &
trap "kill $!" EXIT
"""


def test_backup_block_fails_with_changed_file():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        [([owner], script)] = [
            block for block in read_blocks("runbook", "What to back up") if "group" in block[1]
        ]
        script = script if IS_CONTROL else FAULT_SCRIPT + script
        script += "tar -xOf backup/group.tar group/config.toml | cmp - group/config.toml"
        status, output = deployment.run_script(owner, script, "-e -o pipefail")
    check_promise(status == 0, f"the block or the archive's check exited with {status}: {output}")
