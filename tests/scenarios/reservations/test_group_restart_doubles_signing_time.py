"""A group restarts in a tree whose round trip takes just over half of the default timeout.

Expected: a reservation that outlives the restart signs within a few repeats, as it would have
before. With --control the group does not restart.
"""

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.link_proxy import LinkProxy
from support.processes import get_process, restart_and_wait

ONE_WAY_DELAY_MS = 170
REPEAT_COUNT = 5


def test_group_restart_doubles_signing_time():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        proxy = LinkProxy(cluster)
        for names in (("coordinator", "outer"), ("outer", "inner"), ("inner", "d")):
            proxy.route_child(*(get_process(cluster, name) for name in names), ONE_WAY_DELAY_MS)
        cluster.wait_until_signing("t", 30)
        [body] = create_completions(cluster, 1)
        if not IS_CONTROL:
            restart_and_wait(cluster, get_process(cluster, "outer"))
            cluster.wait_until_signing("t", 30)
        path = "/v1/counterparty-sessions/s"
        answers = [
            describe_answer(cluster.send_request("PUT", path, body)) for _ in range(REPEAT_COUNT)
        ]
    check_promise(answers[-1] == "signed", f"the session answers {answers}")
