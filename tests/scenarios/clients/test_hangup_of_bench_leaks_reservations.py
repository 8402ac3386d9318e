"""Expected: `nestsig bench` releases its reservations when its terminal closes.

They never expire, and their IDs are not printed. The run gets SIGHUP, or SIGTERM with `--control`.
"""

import signal

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.bench import start_bench
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import get_process, read_metric


@known_issue
def test_hangup_of_bench_leaks_reservations():
    # Under `nohup`, the run would inherit an ignored SIGHUP.
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer = get_process(cluster, "a")

        def count_reservations():
            return read_metric(signer, r'nestsig_issued_nonces\{.*kind="reserved"')

        bench, _ = start_bench(cluster, "t", 20, 20, "--channel-updates", "--channels", 300)
        require(wait_until(lambda: count_reservations() >= 250, 15), "the run did not start")
        bench.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGHUP)
        bench.wait(25)
        is_released = wait_until(lambda: count_reservations() == 0, 5)
        check_promise(is_released, f"{count_reservations():.0f} reservations remain")
