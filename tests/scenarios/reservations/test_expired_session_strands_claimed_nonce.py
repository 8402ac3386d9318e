"""The documented repeat and release must free a claimed nonce, also after its session's ID has
expired.

PostgreSQL delays writes for 2.5 s, as a `CREATE INDEX` does, so that 5 sessions claim their nonces
after their deadline, and answer `outcome_unknown`. The client returns after `retention_s`, repeats
each session and releases each nonce. No signer may then hold a reservation. With `--control`, the
session IDs are no UUIDv7s and do not expire.
"""

import contextlib
import secrets
import shutil
import tempfile
import time
import uuid
from pathlib import Path

from support.api import can_sign, count_answers, get_error_code, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread, wait_until
from support.postgres import execute_sql, start_on_new_store, start_server
from support.processes import read_metric


def generate_uuid7():
    return str(
        uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62))
    )


def test_expired_session_strands_claimed_nonce():
    def run_sessions():
        joiners = [
            start_thread(send_long_request, cluster, "PUT", f"/v1/counterparty-sessions/{id}", body)
            for id, body in sessions.items()
        ]
        return count_answers(join() for join in joiners)

    def count_held():
        return sum(
            read_metric(signer, r'nestsig_issued_nonces\{.*kind="reserved"')
            for signer in cluster.find_processes("signer")
        )

    topology = write_topology(["a", "b"], {}, {"t": ["a", "b"]})
    with (
        Cluster(topology, "--allow-counterparty") as cluster,
        tempfile.TemporaryDirectory() as root,
        contextlib.ExitStack() as stack,
    ):
        shutil.chown(root, "postgres")
        port, _ = start_server(cluster, stack, Path(root) / "primary")
        start_on_new_store(cluster, [[port]], "retention_s = 8")
        require(can_sign(cluster, 10), "no signature")
        sessions = {
            secrets.token_hex(8) if IS_CONTROL else generate_uuid7(): body
            for body in create_completions(cluster, 5)
        }
        probe_id = generate_uuid7()
        join_lock = start_thread(
            execute_sql,
            port,
            "BEGIN; LOCK nestsig_records IN SHARE MODE; SELECT pg_sleep(2.5); COMMIT",
        )
        require(
            wait_until(
                lambda: (
                    execute_sql(
                        port, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
                    )
                    == "1"
                ),
                2,
            ),
            "no lock",
        )
        first_counts = run_sessions()
        join_lock()
        require(
            wait_until(
                lambda: (
                    get_error_code(cluster.send_request("GET", f"/v1/sessions/{probe_id}"))
                    == "expired"
                ),
                60,
            ),
            "no expiry",
        )
        repeat_counts = run_sessions()
        release_counts = count_answers(
            cluster.send_request("DELETE", f"/v1/nonces/{body['nonce_id']}")
            for body in sessions.values()
        )
        is_freed = wait_until(lambda: count_held() == 0, 10)
        check_promise(
            is_freed,
            f"sessions {first_counts}, repeats {repeat_counts}, releases {release_counts}; "
            f"the signers hold {count_held():.0f} of 10 parts",
        )
