"""Fault: a freeze that arrives during an audit log write withholds the partial signatures, but
their lines say `signed`, and no later line says `refused`. The owner cannot tell from the log which
messages were signed before the freeze.

Expected: the attempts whose last line says `signed` are as many as the partial signatures that the
signer sent. With `--control`, the signer is not frozen.
"""

import json
import time

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import finish_bench, start_bench
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.processes import read_metric, restart_with_log, stop_process

pytestmark = pytest.mark.under_load


def test_audit_line_for_withheld_signature():
    with create_two_signer_cluster() as cluster:
        [signer] = cluster.find_processes("signer", "a")
        config_path = get_config_path(signer)
        config_path.write_text(config_path.read_text() + '\n[audit_log]\nfile = "audit.jsonl"\n')
        stop_process(signer)
        restart_with_log(cluster, signer)
        cluster.wait_until_signing("t")
        bench, freeze_count = start_bench(cluster, "t", 1500, 15), 0
        while bench[0].poll() is None and not IS_CONTROL:
            time.sleep(0.1)
            require(run_command("freeze", "--config", config_path)[0] == 0, "freeze failed")
            freeze_count += 1
            require(run_command("unfreeze", "--config", config_path)[0] == 0, "unfreeze failed")
        finish_bench(bench)
        time.sleep(1)
        decisions = {
            line["attempt_id"]: line["decision"]
            for line in map(
                json.loads, config_path.with_name("audit.jsonl").read_text().splitlines()
            )
        }
        logged_count, sent_count = (
            list(decisions.values()).count("signed"),
            int(read_metric(signer, "nestsig_signer_partial_signatures_total")),
        )
    check_promise(
        logged_count == sent_count,
        f"after {freeze_count} freezes, the log says `signed` for {logged_count} attempts, "
        f"but {sent_count} partial signatures were sent",
    )
