"""Expected: a healthy signer is not recorded as silent while its link's handshake makes progress.

The link's round trip takes 300 ms, which is below `heartbeat_timeout_ms`. After each reset, a
session with a timeout of 1 s starts. With `--control`, the link is not reset.
"""

import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.processes import get_process
from support.tcp_proxy import insert_proxies


def test_handshake_counts_as_silence():
    with create_two_signer_cluster() as cluster:
        [proxy] = insert_proxies(get_process(cluster, "coordinator"), "a")
        proxy.one_way_delay_s = 0.15
        time.sleep(3)
        cluster.wait_until_signing("t")
        for session_id in (f"payment-{index}" for index in range(5)):
            if not IS_CONTROL:
                proxy.close_connections()
            cluster.sign(session_id, "t", b"m", timeout_ms=1000)
            cluster.wait_until_signing("t")
            answer = describe_answer(cluster.sign(session_id, "t", b"m"))
            check_promise(answer == "signed", f"the repeat of {session_id} answers {answer}")
