"""Expected: a session that starts after a partition is not recorded while TCP's retransmission on
the open link is still pending.

All packets to the signer `a` are dropped for 1.3 to 1.9 s, during which a session waits for it. Its
link stays open. A session with a timeout of 300 ms starts when the partition ends. With
`--control`, it starts after the link has recovered.
"""

import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.processes import get_process
from support.tcp_proxy import drop_packets, insert_proxies


def test_tcp_backoff_counts_as_silence():
    with create_two_signer_cluster() as cluster:
        [proxy] = insert_proxies(get_process(cluster, "coordinator"), "a")
        for duration_ms in (1300, 1500, 1700, 1900):
            cluster.wait_until_signing("t")
            with drop_packets([proxy.listener, *proxy.sockets[::2]]):
                end_time = time.monotonic() + duration_ms / 1000
                cluster.sign(f"during-{duration_ms}", "t", b"m", timeout_ms=1000)
                time.sleep(max(0, end_time - time.monotonic()))
            if IS_CONTROL:
                cluster.wait_until_signing("t")
            session_id = f"after-{duration_ms}"
            cluster.sign(session_id, "t", b"m", timeout_ms=300)
            cluster.wait_until_signing("t")
            answer = describe_answer(cluster.sign(session_id, "t", b"m"))
            check_promise(answer == "signed", f"the repeat of {session_id} answers {answer}")
