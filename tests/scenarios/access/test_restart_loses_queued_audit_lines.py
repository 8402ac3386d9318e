"""While its audit log's directory is missing, a coordinator gets a lookup of a signed session. It
is stopped by a signal, and started after the directory is created again. Unless `has_spool`, the
spool cannot be opened either.

Expected: with a spool, the lookup returns the signature, and the log has its line. Without one,
the signature is withheld until the log works. With `--control`, the log recovers before the lookup.
"""

import signal
from pathlib import Path

import pytest

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import append_text, get_config_path
from support.processes import is_ready, restart_and_wait, restart_with_log, stop_process


@pytest.mark.parametrize(
    ("signal_name", "has_spool"),
    [("SIGTERM", True), ("SIGKILL", True), ("SIGTERM", False)],
)
def test_restart_loses_queued_audit_lines(signal_name: str, has_spool: bool) -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        # The session precedes the log, so only the lookup can write its ID there.
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        log_directory = Path(coordinator["data_dir"]) / "audit"
        log_directory.mkdir()
        if not has_spool:
            log_directory.with_name("store.bookmark.audit").symlink_to("missing/spool")
        append_text(get_config_path(coordinator), '\n[audit_log]\nfile = "audit/audit.jsonl"\n')
        restart_and_wait(cluster, coordinator)
        log_directory.rename(log_directory.with_name("rotated"))

        def is_log_failing() -> bool:
            cluster.send_request("GET", "/v1/sessions/unused")
            return not is_ready(coordinator)

        require(wait_until(is_log_failing, 10), "the audit log does not fail")
        if IS_CONTROL:
            log_directory.mkdir()
            require(wait_until(lambda: is_ready(coordinator), 10), "the audit log does not recover")
        answer = cluster.send_request("GET", "/v1/sessions/payment")
        stop_process(coordinator, signal.Signals[signal_name])
        log_directory.mkdir(exist_ok=True)
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        if not has_spool and get_error_code(answer) == "outcome_unknown":
            answer = cluster.send_request("GET", "/v1/sessions/payment")
        log_text = (log_directory / "audit.jsonl").read_text()
    check_promise(
        "signature" in answer and log_text.count('"payment"') == 1,
        f"expected a signature and one line, got {answer} and {log_text[:400]!r}",
    )
