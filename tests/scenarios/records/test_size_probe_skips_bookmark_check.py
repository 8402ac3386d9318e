"""Expected: when its PostgreSQL server is replaced with an older copy, every coordinator checks
that copy against the witnesses, and refuses it.

Trigger: the database's address (a proxy here; equally a DNS name) is switched to a server that was
restored from an earlier base backup. Open connections stay on the original server until it stops 12
s later. No call arrives in between, and no coordinator or child stops. With `--control` the
original server stops before the switch.
"""

import subprocess
import time

from support.api import count_signatures, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import (
    run_client_program,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.processes import is_ready
from support.tcp_proxy import TcpProxy


def test_size_probe_skips_bookmark_check():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        original_port, original = start_server(cluster, stack, root / "original")
        address = TcpProxy(original_port)
        coordinators = start_on_new_store(cluster, [[address.port]] * 2)
        run_client_program("pg_basebackup", original_port, "-D", root / "copy", "-N", "-c", "fast")
        subprocess.run(["chown", "-R", "postgres", root / "copy"], check=True)
        require(count_signatures(sign_sessions(cluster, ["payment"], b"pay alice")), "no signature")
        copy_port, _ = start_server(cluster, stack, root / "copy")
        time.sleep(1)

        if IS_CONTROL:
            stop_postgres(original)
        address.server_port = copy_port
        time.sleep(12)
        stop_postgres(original)
        time.sleep(4)
        readiness = [is_ready(coordinator) for coordinator in coordinators]
        results = [sign_sessions(cluster, ["payment"], b"pay bob", index)[0] for index in range(2)]
        check_promise(
            count_signatures(results) == 0,
            f"ready: {readiness}; the confirmed ID with another message: "
            f"{['signed' if len(result) == 128 else result for result in results]}",
        )
