"""Fault: while its audit log's directory is gone, a coordinator answers a repeat with
`outcome_unknown`, and still signs new sessions.

Expected: it returns the recorded signature, starts no session, and recovers with the log. With
`--control` the directory is created again at once.
"""

import time
from pathlib import Path

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, restart_and_wait


def test_failing_audit_log_hides_recorded_session():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config, log_directory = (
            get_config_path(coordinator),
            Path(coordinator["data_dir"]) / "audit",
        )
        log_directory.mkdir()
        config.write_text(config.read_text() + '\n[audit_log]\nfile = "audit/audit.jsonl"\n')
        restart_and_wait(cluster, coordinator)
        first = cluster.sign("recorded", "t", bytes(32))
        require("signature" in first, f"{first}")
        time.sleep(0.2)
        log_directory.rename(log_directory.with_name("rotated"))
        if IS_CONTROL:
            log_directory.mkdir()
        repeat = cluster.sign("recorded", "t", bytes(32))
        check_promise(repeat == first, f"the repeat answers {repeat}")
        if not IS_CONTROL:
            check_promise(wait_until(lambda: not is_ready(coordinator), 10), "it stays ready")
            answer = cluster.sign("new", "t", bytes(32))
            check_promise(get_error_code(answer) == "overloaded", f"a new session answers {answer}")
            check_promise(cluster.sign("recorded", "t", bytes(32)) == first, "a later repeat fails")
            log_directory.mkdir()
        check_promise(wait_until(lambda: is_ready(coordinator), 10), "it does not recover")
        check_promise(
            '"recorded"' in (log_directory / "audit.jsonl").read_text(), "the repeat has no line"
        )
