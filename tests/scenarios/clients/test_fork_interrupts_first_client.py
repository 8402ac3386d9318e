"""Expected: a `Client` that is created after a `fork` signs, also if the parent's first client was
still connecting.

Each parent is a new process that has never had a client, so its first connection runs the one-time
initializers of all libraries. It forks workers during that time, as a pre-forking server does. Each
worker creates a new `Client`, and has 5 s to sign. With `--control` the parent signs once before it
forks.
"""

import os
import signal
import time

import pytest

import nestsig
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster

pytestmark = pytest.mark.under_load

PARENT_COUNT, WORKER_COUNT = 300, 4


def sign_message(client):
    client.sign(nestsig.generate_id(), tree="t", message=b"hello", timeout_ms=5000)


def start_process(function, *arguments):
    if pid := os.fork():
        return pid
    exit_code = 1
    try:
        function(*arguments)
        exit_code = 0
    except Exception as error:
        print(repr(error), flush=True)
    finally:
        os._exit(exit_code)


def run_worker(settings):
    signal.alarm(20)
    with nestsig.Client(settings) as client:
        sign_message(client)


def run_parent(settings, delay_s):
    with nestsig.Client(settings) as client:
        if IS_CONTROL:
            sign_message(client)
        time.sleep(delay_s)
        pids = [start_process(run_worker, settings) for _ in range(WORKER_COUNT)]
        statuses = [os.waitpid(pid, 0)[1] for pid in pids]
    check_promise(not any(statuses), f"wait statuses of the workers: {statuses}")


def test_fork_interrupts_first_client():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        settings = nestsig.Cluster.load(cluster.cluster_file)
        for index in range(PARENT_COUNT):
            _, status = os.waitpid(start_process(run_parent, settings, index % 20 * 0.0001), 0)
            check_promise(status == 0, f"a worker of parent {index} did not sign")
