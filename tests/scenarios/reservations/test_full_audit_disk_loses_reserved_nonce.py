"""The disk of an idle signer's audit log fills up, and stays full for longer than an attempt.

Expected: the session that first meets the fault is signed by a repeat once space is free. With
`--control`, the disk has space throughout.
"""

import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.processes import get_process, restart_and_wait


def test_full_audit_disk_loses_reserved_nonce():
    with contextlib.ExitStack() as stack:
        volume = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", volume], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", volume])
        cluster = stack.enter_context(create_two_signer_cluster("--allow-counterparty"))
        signer, audit_log = get_process(cluster, "a"), volume / "audit.jsonl"
        config = get_config_path(signer)
        config.write_text(config.read_text() + f'\n[audit_log]\nfile = "{audit_log}"\n')
        restart_and_wait(cluster, signer)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        time.sleep(1)
        # The previous file's last page has room for further lines.
        audit_log.rename(audit_log.with_suffix(".1"))
        with contextlib.suppress(OSError):
            (volume / "filler").write_bytes(bytes(0 if IS_CONTROL else 2 << 20))
        call = (cluster, "PUT", "/v1/counterparty-sessions/s0", body)
        print("on the full disk:", describe_answer(send_long_request(*call)))
        time.sleep(9)
        (volume / "filler").unlink()
        answer = describe_answer(send_long_request(*call))
    check_promise(answer == "signed", f"{answer=}")
