"""While the synchronous standby is down, a coordinator must not use more and more of the server's
connections.

With `connection_count = 8`, it needs 8, and a few more for probes. The server allows 30, and after
50 s another role must still be able to connect. With --control the standby keeps running.
"""

import secrets
import subprocess
import time

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)


def test_standby_wait_exhausts_connections():
    with start_cluster() as (cluster, root, stack):
        port, _ = start_server(
            cluster,
            stack,
            root / "primary",
            settings="synchronous_standby_names = 'standby'\nmax_connections = 30",
        )
        _standby_port, standby = start_server(cluster, stack, root / "standby", port)
        execute_sql(
            port,
            "CREATE ROLE coordinator LOGIN; CREATE SCHEMA AUTHORIZATION coordinator; CREATE "
            "ROLE monitor LOGIN",
        )
        start_on_new_store(cluster, [[port]], user="coordinator")
        require(can_sign(cluster, 10), "no signature")
        if not IS_CONTROL:
            stop_postgres(standby)
        end_time = time.monotonic() + 50
        while time.monotonic() < end_time:
            cluster.sign(secrets.token_hex(16), "t", b"x", timeout_ms=300)
            cluster.send_request("GET", "/v1/sessions/payment?timeout_ms=100")
            time.sleep(0.1)
        counts = execute_sql(
            port,
            "SELECT count(*), count(*) FILTER (WHERE wait_event = 'SyncRep') FROM "
            "pg_stat_activity WHERE usename = 'coordinator'",
        )
        login = subprocess.run(
            [
                "psql",
                "-XAt",
                f"host=127.0.0.1 port={port} user=monitor dbname=postgres",
                "-c",
                "SELECT 'accepted'",
            ],
            capture_output=True,
            text=True,
        )
        total_count, waiting_count = map(int, counts.split("|"))
        check_promise(
            total_count <= 20 and login.returncode == 0,
            f"the coordinator has {total_count} backends, of which {waiting_count} wait for "
            "the standby; another role's login: "
            f"{(login.stdout + login.stderr).strip()[-100:]}",
        )
