"""Expected: a `Client` that is created after a `fork` connects, also if the parent had just created
a client of its own.

The cluster file names the coordinator by a host name. The parent creates a client and forks a
worker at once, as a pre-forking server does. The worker creates a new `Client`, and has 5 s to
sign. With `--control` the cluster file has the IP address.
"""

import os
import signal
import time

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster

FORK_COUNT = 200


def run_worker(settings):
    pid = os.fork()
    if pid:
        return os.waitpid(pid, 0)[1]
    exit_code = 1
    try:
        signal.alarm(20)
        with nestsig.Client(settings) as client:
            client.sign(nestsig.generate_id(), tree="t", message=b"hello", timeout_ms=5000)
        exit_code = 0
    except nestsig.NestsigError as error:
        print(repr(error), flush=True)
    finally:
        os._exit(exit_code)


def test_client_in_forked_child_never_connects():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        settings = nestsig.Cluster.load(cluster.cluster_file)
        urls = [
            url if IS_CONTROL else url.replace("127.0.0.1", "localhost")
            for url in settings.grpc_urls
        ]
        settings = nestsig.Cluster(
            urls, settings.ca, settings.certificate, settings.key, settings.trees
        )
        require(run_worker(settings) == 0, "a worker cannot sign even if its parent has no client")
        failures = {}
        for index in range(FORK_COUNT):
            with nestsig.Client(settings):
                time.sleep(index % 10 * 0.00005)
                if status := run_worker(settings):
                    failures[index] = status
        check_promise(not failures, f"a new client did not sign; wait status by worker: {failures}")
