"""Expected: after a pause of over 5 s, which may be a restore, a coordinator uses none of its TLS
connections to PostgreSQL again, and signs through new ones. With `--control` it is not paused.
"""

import os
import signal
import subprocess
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import suspend_process

LIST_BACKENDS = "SELECT pid FROM pg_stat_ssl WHERE ssl AND pid <> pg_backend_pid()"


def test_postgres_connection_outlasts_pause():
    with start_cluster() as (cluster, root, stack):
        command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=server -keyout key -out crt"
        subprocess.run(command.split(), cwd=root, user="postgres", check=True, capture_output=True)
        settings = f"ssl = on\nssl_key_file = '{root}/key'\nssl_cert_file = '{root}/crt'"
        port, _ = start_server(cluster, stack, root / "primary", settings=settings)
        [coordinator] = start_on_new_store(cluster, [[port]], query="?sslmode=require")
        cluster.wait_until_signing("t")
        backends = set(execute_sql(port, LIST_BACKENDS).split())
        require(backends, "no connection uses TLS")
        if not IS_CONTROL:
            suspend_process(coordinator)
            time.sleep(6)
            os.kill(coordinator["pid"], signal.SIGCONT)
            is_closed = wait_until(
                lambda: backends.isdisjoint(execute_sql(port, LIST_BACKENDS).split()), 5
            )
            check_promise(is_closed, "a connection from before the pause is still open")
        cluster.wait_until_signing("t", id_prefix="after-")
