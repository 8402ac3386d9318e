"""Expected: a session that starts after a partition is not recorded against a healthy signer.

The link is reset, and the next dial's packets are dropped for 1.2 s. A session with a timeout of
500 ms then starts before TCP retransmits again. With `--control`, it starts after the reconnection.
"""

import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.processes import get_process
from support.tcp_proxy import drop_packets, insert_proxies


def partition_link(proxy, duration_s):
    with drop_packets([proxy.listener]):
        proxy.close_connections()
        time.sleep(duration_s)


def test_syn_retransmission_counts_as_silence():
    with create_two_signer_cluster() as cluster:
        [proxy] = insert_proxies(get_process(cluster, "coordinator"), "a")
        for session_id in (f"payment-{index}" for index in range(4)):
            time.sleep(1.5)
            partition_link(proxy, 1.2)
            if IS_CONTROL:
                cluster.wait_until_signing("t")
            cluster.sign(session_id, "t", b"m", timeout_ms=500)
            cluster.wait_until_signing("t")
            answer = describe_answer(cluster.sign(session_id, "t", b"m"))
            check_promise(answer == "signed", f"the repeat of {session_id} answers {answer}")
