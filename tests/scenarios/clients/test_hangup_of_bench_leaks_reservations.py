"""Expected: `nestsig bench` releases its reservations when its terminal closes, runs on under
`nohup`, and has named a file of its nonce IDs in case it is killed.

Reservations never expire. With `--control`, the run gets SIGTERM instead of SIGHUP.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import start_bench
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig
from support.concurrency import wait_until
from support.processes import get_process, read_metric


def count_reservations(cluster):
    return read_metric(get_process(cluster, "a"), r'nestsig_issued_nonces\{.*kind="reserved"')


def start_run(cluster, workload, hangup_handler):
    """Return a run with 300 reservations that has consumed some. It inherits `hangup_handler`."""
    signal.signal(signal.SIGHUP, hangup_handler)
    environment = os.environ | {"TMPDIR": cluster.directory.name}
    options = [*workload.split(), 300]
    bench, _ = start_bench(
        cluster, "t", 20, 20, *options, stderr=subprocess.PIPE, text=True, env=environment
    )
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    signer, metric = get_process(cluster, "a"), "nestsig_signer_partial_signatures_total"
    require(wait_until(lambda: read_metric(signer, metric) > 20, 15), "the run did not start")
    require(count_reservations(cluster) >= 250, "the run holds too few reservations")
    return bench


def list_id_files(cluster):
    return list(Path(cluster.directory.name).glob("nestsig-bench-nonces-*"))


def check_release(cluster):
    is_released = wait_until(lambda: count_reservations(cluster) == 0, 5)
    check_promise(is_released, f"{count_reservations(cluster):.0f} reservations remain")


def test_hangup_of_bench_leaks_reservations():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        bench = start_run(cluster, "--channel-updates --channels", signal.SIG_DFL)
        bench.stderr.close()
        for signal_number in [signal.SIGTERM] if IS_CONTROL else 2 * [signal.SIGHUP]:
            bench.send_signal(signal_number)
            time.sleep(0.005)
        bench.wait(25)
        check_release(cluster)
        check_promise(not list_id_files(cluster), "the file of nonce IDs remains")


@pytest.mark.parametrize(
    "workload", ["--channel-updates --channels", "--counterparty --reservations"]
)
def test_killed_bench_leaks_reservations(workload):
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        bench = start_run(cluster, workload, signal.SIG_IGN)
        bench.send_signal(signal.SIGHUP)
        time.sleep(2)
        check_promise(bench.poll() is None, "SIGHUP ended a run under nohup")
        bench.kill()
        output, paths = bench.stderr.read(), list_id_files(cluster)
        check_promise(paths and str(paths[0]) in output, f"no file of nonce IDs in {output!r}")
        nonce_ids = paths[0].read_text().split()
        run_nestsig("nonce", "release", "--cluster", cluster.cluster_file, *nonce_ids)
        check_release(cluster)
