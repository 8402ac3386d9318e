"""Fault: a signer's audit log has filled its disk, and its owner follows "A slow leaf".

Expected (docs/runbook.md): the block restarts the signer only if it does not answer, so its
reserved nonces survive. With `--control`, the disk has space.
"""

import contextlib
import json
import subprocess

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks

CLIENT_OPTIONS = "--cluster client/cluster.json --json"


def test_slow_leaf_block_kills_signer_on_full_disk():
    with Deployment() as deployment:

        def run_nonce_command(arguments):
            _, output = deployment.run_script(
                "operator", f"nestsig nonce {arguments} {CLIENT_OPTIONS} 2> /dev/null"
            )
            return json.loads(output or "{}")

        def read_state():
            return run_nonce_command("get funding").get("state")

        volume = deployment.root / "bob"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", volume], check=True)
        for owners, script in read_blocks("deployment", "The ceremony"):
            script = script.replace(
                "enroll --dir signer", "enroll --allow-counterparty --dir signer"
            )
            if "process start signer" in script:
                script = f"""printf '[audit_log]\\nfile = "audit.jsonl"\\n' >> signer/config.toml
                {script}"""
            if "process start coordinator" in script:
                script = f"""sed -i 's/^calls = \\[/&"counterparty", /' coordinator/config.toml
                {script}"""
            for owner in owners:
                status, output = deployment.run_script(owner, script)
                require(status == 0, output)
        reservation = run_nonce_command("reserve --tree custody --channel 1 funding")
        require(read_state() == "live", f"the reservation answers {reservation}")

        if not IS_CONTROL:
            with contextlib.suppress(OSError):
                (volume / "filler").write_bytes(bytes(5 << 20))
            require(
                wait_until(lambda: deployment.sign_message("--timeout-ms 300")[0] != 0, 20),
                "the signer signs with a full disk",
            )
            require(
                deployment.read_metric("bob", 9101, "nestsig_audit_log_failing") == 1,
                "the signer does not answer with its failing audit log",
            )
        process_id = (volume / "signer.pid").read_text()
        [script] = [
            script for owners, script in read_blocks("runbook", "A slow leaf") if "bob" in owners
        ]
        _, output = deployment.run_script("bob", script, "")
        (volume / "filler").unlink(missing_ok=True)
        wait_until(lambda: read_state() in ("live", "lost"), 20)
        state, is_restarted = read_state(), (volume / "signer.pid").read_text() != process_id
    check_promise(
        state == "live" and not is_restarted,
        f"restarted: {is_restarted}, and the reservation is {state}; the block printed:\n{output}",
    )
