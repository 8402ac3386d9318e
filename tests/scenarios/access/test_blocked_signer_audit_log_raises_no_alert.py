"""Fault: while a signer's write to its audit log blocks, as on a hung volume, the signer signs
nothing, but stays ready and reports `nestsig_audit_log_failing` 0.

Expected (docs/runbook.md): `AuditLogFailing` or `NodeNotReady` fires, as for a coordinator. With
`--control`, the writes fail instead of blocking.
"""

import fcntl
import time
from pathlib import Path

from support.api import is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import append_text, get_config_path
from support.processes import get_process, is_ready, read_metric, restart_and_wait


def test_blocked_signer_audit_log_raises_no_alert():
    with create_two_signer_cluster() as cluster:
        signer = get_process(cluster, "a")
        directory = Path(signer["data_dir"]) / "logs"
        directory.mkdir()
        append_text(get_config_path(signer), '\n[audit_log]\nfile = "logs/audit.jsonl"\n')
        restart_and_wait(cluster, signer)
        cluster.wait_until_signing("t")
        with open(directory / "audit.jsonl") as log:
            if IS_CONTROL:
                directory.rename(directory.with_name("moved-logs"))
            else:
                fcntl.flock(log, fcntl.LOCK_EX)
            require(not is_signed(cluster), "the signer does not wait for its audit log")
            time.sleep(5)
            failing_value = read_metric(signer, "nestsig_audit_log_failing")
            has_ready_signer = is_ready(signer)
    check_promise(
        failing_value == 1 or not has_ready_signer,
        f"after 7 s without a write, the signer is ready and the metric is {failing_value}",
    )
