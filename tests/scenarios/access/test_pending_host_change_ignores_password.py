"""Expected: SIGHUP applies a new PostgreSQL password, although another change needs a restart.

The URL file gets a new password and a further host, and the server closes all connections. With
`--control`, only the password changes.
"""

import time

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    write_url_file,
)
from support.processes import reload_process
from support.tcp_proxy import TcpProxy, find_free_port


def test_pending_host_change_ignores_password():
    with start_cluster() as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        execute_sql(port, "CREATE ROLE coordinator LOGIN SUPERUSER PASSWORD 'new'")
        route = TcpProxy(port)
        [coordinator] = start_on_new_store(cluster, [[route.port]], user="coordinator")
        cluster.wait_until_signing("t")

        ports = [route.port] if IS_CONTROL else [route.port, find_free_port()]
        write_url_file(coordinator, ports, user="coordinator:new")
        require(reload_process(coordinator), "the reload failed")
        (root / "primary/pg_hba.conf").write_text(
            "host all coordinator 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n"
        )
        require(execute_sql(port, "SELECT pg_reload_conf()") == "t", "the server did not reload")
        time.sleep(0.5)
        route.close_connections()
        check_promise(can_sign(cluster, 10), "the store does not reconnect with the new password")
