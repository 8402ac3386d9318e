"""Expected: `sign(recorded_only=True)` and `nestsig sign --recorded-only` use the given timeout,
like every other call.

The coordinator is paused for 4 s. A lookup with a timeout of 10 s must return the recorded
signature, and one with 200 ms must end about 500 ms after that timeout. With `--control` the calls
are plain repeats.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nestsig
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.python_client import create_client


def time_call(client, timeout_ms):
    started_at = time.monotonic()
    try:
        client.sign(
            "s1", tree="t", message=b"hello", timeout_ms=timeout_ms, recorded_only=not IS_CONTROL
        )
        return "signed", round(time.monotonic() - started_at, 1)
    except nestsig.NestsigError as error:
        return error.code, round(time.monotonic() - started_at, 1)


def test_recorded_only_ignores_timeout():
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        create_client(cluster) as client,
        ThreadPoolExecutor() as pool,
    ):
        client.sign("s1", tree="t", message=b"hello")
        [coordinator] = cluster.find_processes("coordinator")
        os.kill(coordinator["pid"], signal.SIGSTOP)
        futures = [pool.submit(time_call, client, timeout_ms) for timeout_ms in (200, 10000)]
        time.sleep(4)
        os.kill(coordinator["pid"], signal.SIGCONT)
        short_result, long_result = (future.result() for future in futures)
    summary = (
        f"timeout_ms=200 gave {short_result[0]} after {short_result[1]} s, and timeout_ms=10000 "
        f"gave {long_result[0]} after {long_result[1]} s"
    )
    check_promise(short_result[1] < 1.5 and long_result[0] == "signed", f"{summary}")
