"""Fault: an approver that decides any number of requests in 200 ms is paused for 0.7 s, during a
single session. 5 s later, the earlier 100 sessions/s resume.

Expected (docs/architecture.md, Overload): all are signed. With `--control`, there is no pause.
"""

import signal
import subprocess
import time

from support.approvers import set_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import count_outcomes, finish_bench, start_bench
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.concurrency import start_thread
from support.processes import get_process


def test_approver_timeout_rejects_later_load():
    with create_two_signer_cluster() as cluster:
        command = [BINARY, "dev", "approver", "--tls-dir", get_process(cluster, "b")["data_dir"]]
        command += ["--probability", "1", "--delay-ms", "200"]
        approver = cluster.spawn(command, subprocess.PIPE, text=True)
        set_approver(get_process(cluster, "a"), approver.stdout.readline().strip())
        outcomes = count_outcomes(finish_bench(start_bench(cluster, "t", 100, 4)))
        require(outcomes.keys() == {"signed"}, f"the first load got {outcomes}")
        if not IS_CONTROL:
            approver.send_signal(signal.SIGSTOP)
        get_answer = start_thread(cluster.sign, "delayed", "t", b"message")
        time.sleep(0.7)
        approver.send_signal(signal.SIGCONT)
        require("signature" in get_answer(), "the delayed session was not signed")
        time.sleep(5)
        outcomes = count_outcomes(finish_bench(start_bench(cluster, "t", 100, 6)))
    check_promise(outcomes.keys() == {"signed"}, f"5 s after the pause: {outcomes}")
