"""Expected (`process start --help`: "Start each node that is not running"; runbook, `ProcessDown`):
after a reboot, `process start` starts a node, and `process stop` ends no other node.

Fault: a machine with two nodes whose directories have the same name reboots. The second one gets
the process ID in the first one's PID file, as is usual in a container. `--control` leaves out that
reuse.
"""

from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment
from support.processes import is_ready


def test_stale_pid_file_names_other_node():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        bob, carol = (deployment.get_process(owner, 9101) for owner in ("bob", "carol"))
        stale_pid = int((deployment.root / "bob/signer.pid").read_text())
        for owner in ("bob", "carol"):
            deployment.run_script(owner, "nestsig process stop --kill signer")
        require(wait_until(lambda: not Path(f"/proc/{stale_pid}").exists(), 5), "not reaped")
        # A reboot resets the counter of process IDs. The command itself takes the preceding one.
        reset = "" if IS_CONTROL else f"echo {stale_pid - 1} > /proc/sys/kernel/ns_last_pid; exec "
        deployment.run_script("carol", f"{reset}nestsig process start signer")
        carol_pid = int((deployment.root / "carol/signer.pid").read_text())
        require(IS_CONTROL or carol_pid == stale_pid, f"expected {stale_pid}, got {carol_pid}")
        require(wait_until(lambda: is_ready(carol), 15), "carol's signer is not ready")

        _, start_output = deployment.run_script("bob", "nestsig process start signer")
        is_bob_ready = wait_until(lambda: is_ready(bob), 5)
        _, stop_output = deployment.run_script("bob", "nestsig process stop --kill signer")
        is_carol_ready = is_ready(carol)
    check_promise(
        is_bob_ready and is_carol_ready,
        f"bob's signer is ready: {is_bob_ready} after {start_output!r}; "
        f"carol's is ready: {is_carol_ready} after bob's {stop_output!r}",
    )
