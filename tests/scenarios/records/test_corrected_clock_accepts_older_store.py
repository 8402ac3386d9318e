"""Fault: a coordinator starts with its system time 120 s behind, and the time is corrected right
afterwards. It signs a session, and an older copy then replaces its store (`retention_s` is 3).

Expected: that copy is refused, whatever the clock was. With `--control`, the time is always
correct.
"""

import shutil
import subprocess
import time
from pathlib import Path

from support.api import wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*read_clock)(clockid_t, struct timespec *);
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int status = read_clock(clock, time);
    if (clock == CLOCK_REALTIME && !access(getenv("CLOCK_OFFSET_FILE"), F_OK))
        time->tv_sec -= atoi(getenv("CLOCK_OFFSET_S"));
    return status;
}
"""
CLOCK_OFFSET_S, RETENTION_S = 120, 3


def test_corrected_clock_accepts_older_store():
    with create_two_signer_cluster("--retention-s", RETENTION_S) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        library, offset_file, copy = (
            Path(cluster.directory.name) / name for name in ("clock.so", "offset", "copy")
        )
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"],
            input=SOURCE,
            text=True,
            check=True,
        )
        store = get_store_directory(coordinator)
        cluster.wait_until_signing("t")
        wait_for_horizon(cluster, coordinator)
        time.sleep(1.5)
        stop_process(coordinator)
        shutil.copytree(store, copy)

        if not IS_CONTROL:
            offset_file.touch()
        restart_with_log(
            cluster,
            coordinator,
            [
                "env",
                f"LD_PRELOAD={library}",
                f"CLOCK_OFFSET_FILE={offset_file}",
                f"CLOCK_OFFSET_S={CLOCK_OFFSET_S}",
            ],
        )
        require(
            wait_until(lambda: is_ready(coordinator), 10),
            f"not ready: {read_log_tail(coordinator, 2)}",
        )
        offset_file.unlink(missing_ok=True)
        time.sleep(2)
        require("signature" in cluster.sign("payment", "t", b"first"), "no signature")
        time.sleep(0.5)
        stop_process(coordinator)

        shutil.rmtree(store)
        copy.rename(store)
        restart_with_log(cluster, coordinator)
        wait_until(lambda: is_ready(coordinator), 4)
        answer = cluster.sign("payment", "t", b"second")
    check_promise(
        "signature" not in answer, "the older copy signed the recorded ID for another message"
    )
