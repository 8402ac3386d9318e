"""Expected: a session with a timeout of 100 ms that starts after a partition is not recorded.

All packets from the group `g` to the signer `b` are dropped for about 2 s, and a session waits for
`b` during the first second. The link stays open, and its round trip is below 1 ms. With
`--control`, the short session starts after the link has recovered.
"""

import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.processes import get_process
from support.tcp_proxy import drop_packets, insert_proxies


def test_short_call_after_partition_is_recorded():
    with Cluster(write_topology(list("abc"), {"g": ["b", "c"]}, {"t": ["a", "g"]})) as cluster:
        [proxy] = insert_proxies(get_process(cluster, "g"), "b")
        for index in range(12):
            cluster.wait_until_signing("t")
            with drop_packets([proxy.listener, *proxy.sockets]):
                cluster.sign(f"during-{index}", "t", b"m", timeout_ms=1000)
                time.sleep(0.8 + 0.033 * index)
            if IS_CONTROL:
                cluster.wait_until_signing("t")
            cluster.sign(f"after-{index}", "t", b"m", timeout_ms=100)
            cluster.wait_until_signing("t")
            answer = describe_answer(cluster.sign(f"after-{index}", "t", b"m"))
            check_promise(answer == "signed", f"the repeat of after-{index} answers {answer}")
