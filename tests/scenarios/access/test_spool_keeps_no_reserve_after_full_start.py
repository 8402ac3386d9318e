"""Fault: a coordinator first starts with an audit log while the volume of its log
is full. Space is freed, and the volume fills again.

Expected (docs/operations.md, Audit logs): lookups work. With `--control`,
the volume is not full at the start.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, restart_with_log, stop_process


def test_spool_keeps_no_reserve_after_full_start():
    volume = Path(tempfile.mkdtemp())
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", volume], check=True)

    def fill_volume():
        subprocess.run(["dd", "if=/dev/zero", f"of={volume}/filler"], capture_output=True)
        require(shutil.disk_usage(volume).free == 0, "the volume is not full")

    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        require(wait_until(lambda: "signature" in cluster.sign("s", "t", b"m"), 10), "no signature")
        stop_process(coordinator)
        config_path = get_config_path(coordinator)
        text = config_path.read_text()
        config_path.write_text(f'{text}\n[audit_log]\nfile = "{volume}/audit.jsonl"\n')
        if not IS_CONTROL:
            fill_volume()
        restart_with_log(cluster, coordinator)
        require(wait_until(lambda: is_ready(coordinator), 15), "the coordinator is not ready")
        (volume / "filler").unlink(missing_ok=True)
        fill_volume()

        def look_up_session():
            return describe_answer(cluster.send_request("GET", "/v1/sessions/s"))

        check_promise(
            wait_until(lambda: look_up_session() == "signed", 10),
            f"a lookup answers {look_up_session()}",
        )
