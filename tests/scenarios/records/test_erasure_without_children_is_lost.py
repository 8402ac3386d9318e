"""A partition separates one coordinator and the primary from the children, the witnesses and the
standby. That coordinator receives an erasure, and a failover follows.

Expected: the erasure is unconfirmed, or the other coordinator refuses the lagging standby. With
`--control`, the children and the witnesses stay reachable.
"""

import time

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.config import get_config_path, get_listen_address, replace_text
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.store_witnesses import find_store_witnesses
from support.tcp_proxy import TcpProxy, parse_port


def test_erasure_without_children_is_lost():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        config, links = get_config_path(cluster.find_processes("coordinator")[0]), []
        processes = cluster.find_processes("signer") + find_store_witnesses(cluster)
        for address in map(get_listen_address, processes):
            links.append(TcpProxy(parse_port(address)))
            replace_text(config, f'"{address}"', f'"127.0.0.1:{links[-1].port}"')
        coordinators = start_on_new_store(cluster, [[primary_port, standby_port]] * 2)
        require(
            can_sign(cluster, 10) and "signature" in cluster.sign("payment", "t", b"revoked"),
            "no signature",
        )
        time.sleep(1.5)
        for proxy in [replication] + ([] if IS_CONTROL else links):
            proxy.is_forwarding.clear()
        time.sleep(5)
        is_erased = cluster.send_request("DELETE", "/v1/sessions/payment").get("erased", False)
        time.sleep(1)
        cluster.kill_process(coordinators[0])
        stop_postgres(primary)
        replication.close_connections()
        execute_sql(standby_port, "SELECT pg_promote()")
        time.sleep(3)
        answer = cluster.send_request("GET", "/v1/sessions/payment", coordinator=1)
    check_promise(
        not (is_erased and "signature" in answer),
        "the lagging standby serves a signature whose erasure was confirmed",
    )
