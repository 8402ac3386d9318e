"""Fault: a file of a group changes while "What to back up" archives its directory.

Expected: the block succeeds. With `--control`, no file changes.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment, read_blocks

# tar runs the command after each block of 512 bytes, so also while it reads that file.
FAULT_SCRIPT = """echo >> group/state
export TAR_OPTIONS="-b 1 --checkpoint=1 --checkpoint-action='exec=sleep 0.01; touch group/state'"
"""


def test_backup_block_fails_with_changed_file():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        [(owners, script)] = [
            block for block in read_blocks("runbook", "What to back up") if "alice" in block[0]
        ]
        owners = [owner for owner in owners if (deployment.root / owner / "group").is_dir()]
        require(owners, "no owner has a group")
        script = script if IS_CONTROL else FAULT_SCRIPT + script
        status, output = deployment.run_script(owners[0], script)
        has_archive = (deployment.root / owners[0] / "backup/group.tar").exists()
    check_promise(status == 0 and has_archive, f"the block exited with {status}: {output}")
