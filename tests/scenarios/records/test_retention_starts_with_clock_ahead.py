"""Fault: the coordinator's system time jumps two days ahead, and it is then restarted with
`retention_s` of one day. It deletes a record that is seconds old, and after the clock is corrected
it still answers `expired` for every new ID.

Expected: a jump of the system time deletes nothing early, and new IDs are signed once the clock is
right. With `--control` the clock does not jump.
"""

import subprocess
import time
from pathlib import Path

from support.api import create_uuid7, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import set_store_options
from support.processes import restart_with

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
    if (clock == CLOCK_REALTIME && !access(getenv("CLOCK_JUMP_FILE"), F_OK))
        time->tv_sec += 2 * 86400;
    return status;
}
"""


def test_retention_starts_with_clock_ahead():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        library, jump_file = (Path(cluster.directory.name) / name for name in ("clock.so", "jump"))
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"],
            input=SOURCE,
            text=True,
            check=True,
        )

        def restart_coordinator():
            restart_with(
                cluster,
                coordinator,
                subprocess.DEVNULL,
                environment={"LD_PRELOAD": str(library), "CLOCK_JUMP_FILE": str(jump_file)},
            )
            cluster.wait_until_signing("t")

        restart_coordinator()
        session_id = create_uuid7()
        require("signature" in cluster.sign(session_id, "t", b"m"), "no signature")
        if not IS_CONTROL:
            jump_file.touch()
        cluster.wait_until_signing("t")
        time.sleep(0.5)
        set_store_options(coordinator, retention_s=86400)
        restart_coordinator()
        time.sleep(3)
        jump_file.unlink(missing_ok=True)
        restart_coordinator()
        answers = [
            get_error_code(answer) or "a signature"
            for answer in (
                cluster.send_request("GET", f"/v1/sessions/{session_id}"),
                cluster.sign(create_uuid7(), "t", b"m"),
            )
        ]
        check_promise(
            answers == ["a signature"] * 2,
            f"with the clock corrected, the confirmed ID answers {answers[0]}, and a new ID "
            f"{answers[1]}",
        )
