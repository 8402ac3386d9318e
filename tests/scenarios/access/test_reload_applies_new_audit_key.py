"""Fault: after `audit.key` is replaced, SIGHUP logs "this change takes effect only on a restart",
but switches to the new key at once. The children still seal their reports to the old one, so
failures are recorded for good without their culprit and reason.

Expected (docs/operations.md, Reloading): the contents of a key file need a restart. A change that
the log defers has no effect. Trigger: a new key is written for the next restart, and SIGHUP
follows. With `--control` the file is rewritten with the same key.
"""

import re
import secrets
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.processes import read_log_tail, reload_process, set_policy


def test_reload_applies_new_audit_key():
    with Cluster(write_topology(["a", "b", "c"], {"g": ["b", "c"]}, {"t": ["a", "g"]})) as cluster:
        [coordinator], [signer] = (
            cluster.find_processes("coordinator"),
            cluster.find_processes("signer", "c"),
        )
        cluster.wait_until_signing("t")
        set_policy(signer, 'kind = "rules"\nchannels = [{ first = 0, last = 9 }]')
        expected = describe_answer(cluster.sign("before", "t", b"x", channel=777))
        require(expected == "failed g/c:refused", f"the first answer is {expected}")
        key_path = Path(coordinator["data_dir"]) / "audit.key"
        key_path.write_text(key_path.read_text() if IS_CONTROL else secrets.token_hex(32))
        reload_process(coordinator)
        is_deferred = wait_until(
            lambda: re.search(r"restart.*audit|audit.*restart", read_log_tail(coordinator, 10)), 2
        )
        actual = describe_answer(cluster.sign("after", "t", b"x", channel=777))
    check_promise(
        actual == expected or not is_deferred,
        f"the log defers the new audit key to a restart, but `{expected}` became `{actual}`",
    )
