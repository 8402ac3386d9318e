"""Fault: the approver dates a transaction by its first approval. If that session fails and
the transaction is signed 23 hours later, it leaves the window an hour after its signature, and
twice the limit is signed within two hours.

Expected: with `daily_limit_sat = 50000`, at most 50,000 sat are approved in any 24 hours.
`--control` omits the failed session. A preload advances only the approver's monotonic clock.
"""

import struct
import subprocess
import time
from pathlib import Path

from support.approvers import read_wallet_usage, set_approver, start_wallet_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.psbt import build_version_0, encode_output, generate_outpoint, sign_psbt

LIMIT_SAT = 50_000
PRELOAD_SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    long offset_s = 0, status = syscall(SYS_clock_gettime, clock, time);
    if (clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME) return status;
    int file = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
    if (read(file, &offset_s, sizeof offset_s) > 0) time->tv_sec += offset_s;
    close(file);
    return status;
}
"""


def test_repeated_approval_leaves_limit_window():
    with create_two_signer_cluster() as cluster:
        preload, offset_path = (
            Path(cluster.directory.name) / name for name in ("clock.so", "offset")
        )
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", preload],
            input=PRELOAD_SOURCE,
            text=True,
            check=True,
        )

        def set_clock(hour_count):
            offset_path.with_suffix(".new").write_bytes(struct.pack("q", int(hour_count * 3600)))
            offset_path.with_suffix(".new").replace(offset_path)
            time.sleep(2.5)

        def sign_spend(outpoint):
            outputs = [
                encode_output(LIMIT_SAT - 100, b"\7" * 32),
                encode_output(1_000_000 - LIMIT_SAT, key),
            ]
            return sign_psbt(
                cluster, build_version_0([outpoint], [encode_output(1_000_000, key)], outputs)
            )

        key, first_outpoint = cluster.compute_public_key("t", 5, b""), generate_outpoint()
        [signer_a], [signer_b] = (
            cluster.find_processes("signer", "a"),
            cluster.find_processes("signer", "b"),
        )
        set_approver(
            signer_a,
            start_wallet_approver(
                cluster,
                LIMIT_SAT,
                {"LD_PRELOAD": str(preload), "CLOCK_OFFSET_FILE": str(offset_path)},
            ),
        )
        if not IS_CONTROL:
            require(
                run_command("freeze", "--config", get_config_path(signer_b))[0] == 0,
                "freeze failed",
            )
            require(not sign_spend(first_outpoint)[0], "a frozen signer signed")
            time.sleep(0.5)
            status, output = run_command("unfreeze", "--config", get_config_path(signer_b))
            require(status == 0, output)
        set_clock(23)
        signed, error = sign_spend(first_outpoint)
        require(signed, f"the first transaction is refused at hour 23: {error}")
        set_clock(24.1)
        signed, error = sign_spend(generate_outpoint())
        require(signed or "refused" in error, f"expected a signature or a refusal, got {error}")
        if not signed:
            # The idle approver saves the time that it has measured, so a restart loses none of it.
            approver = cluster.children[-1]
            set_clock(47.1)
            wait_until(lambda: read_wallet_usage(signer_b["data_dir"]) == 0, 15)
            approver.kill()
            approver.wait()
            set_approver(signer_a, start_wallet_approver(cluster, LIMIT_SAT))
            check_promise(sign_spend(generate_outpoint())[0], "the limit is not free at hour 47")
    check_promise(
        not signed,
        f"{2 * LIMIT_SAT} sat are approved and signed within 1.1 hours, with a limit of "
        f"{LIMIT_SAT} sat in any 24 hours",
    )
