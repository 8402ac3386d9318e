"""Expected (CHANGELOG.md): on a full disk, lookups and repeats of recorded sessions work. The
server still answers every read.

Trigger: the volume of PostgreSQL's tables is full, and another client sends 300 new sessions per
second. The round-trip time to the server is 2 ms. With `--control` the volume has space.
"""

import collections
import subprocess
import time

from support.api import count_signatures, get_error_code, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import count_outcomes, finish_bench, start_bench
from support.postgres import (
    POSTGRES_PROGRAMS,
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
)
from support.tcp_proxy import TcpProxy


def test_full_postgres_disk_rejects_lookups():
    with start_cluster() as (cluster, root, stack):
        volume = root / "volume"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", volume], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", volume])
        subprocess.run(
            [
                POSTGRES_PROGRAMS / "initdb",
                "-D",
                volume / "primary",
                "--waldir",
                root / "wal",
                "-N",
                "--auth=trust",
                "--username=nestsig",
            ],
            user="postgres",
            cwd="/",
            stdout=subprocess.DEVNULL,
            check=True,
        )
        port, _ = start_server(cluster, stack, volume / "primary")
        link = TcpProxy(port)
        link.one_way_delay_s = 0.001
        start_on_new_store(cluster, [[link.port]])
        require(count_signatures(sign_sessions(cluster, ["payment"], b"pay alice")), "no signature")
        if not IS_CONTROL:
            subprocess.run(
                ["dd", "if=/dev/zero", f"of={volume}/filler", "bs=4k"], capture_output=True
            )
        bench = start_bench(cluster, "t", 300, 8)
        time.sleep(2)
        counts = collections.Counter()
        for _ in range(50):
            for answer in (
                cluster.send_request("GET", "/v1/sessions/payment"),
                cluster.sign("payment", "t", b"pay alice"),
            ):
                counts[get_error_code(answer) or "signature"] += 1
            time.sleep(0.05)
        require(
            execute_sql(port, "SELECT count(*) > 0 FROM nestsig_records") == "t",
            "the server does not answer reads",
        )
        check_promise(
            counts["signature"] >= 95,
            f"new sessions: {count_outcomes(finish_bench(bench))}; lookups and repeats of a "
            f"recorded session: {dict(counts)}",
        )
