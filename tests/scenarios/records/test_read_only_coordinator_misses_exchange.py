"""Expected: of two coordinators on different copies of a store, at most one answers with a record.

The PostgreSQL primary is full, so the operator moves one coordinator to a copy with space. The
other coordinator has restarted since the disk filled, or its signers or witnesses have. An SQL
trigger returns `disk_full`. With `--control`, nothing restarts.
"""

import pytest

from support.api import describe_answer, is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.processes import is_ready, restart_with_log
from support.store_witnesses import find_store_witnesses
from support.tcp_proxy import TcpProxy

# The port disables the trigger on the copy.
CREATE_TRIGGER = """
    CREATE FUNCTION reject_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        RAISE disk_full;
    END $$;
    CREATE TRIGGER reject_insert BEFORE INSERT ON nestsig_records FOR EACH ROW
        WHEN (inet_server_port() = {port}) EXECUTE FUNCTION reject_insert()
"""


@pytest.mark.parametrize("restarted_role", ["coordinator", "signer", "witness"])
def test_read_only_coordinator_misses_exchange(restarted_role) -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, _ = start_server(cluster, stack, root / "primary")
        route = TcpProxy(primary_port)
        coordinators = start_on_new_store(cluster, [[primary_port], [route.port]])

        def send_request(method, session_id, index):
            path = f"/v1/sessions/{session_id}"
            return describe_answer(cluster.send_request(method, path, coordinator=index))

        def wait_until_signed(session_id, index):
            require(
                wait_until(lambda: is_signed_as(session_id, index), 15),
                f"coordinator {index} does not return a signature for {session_id}",
            )

        def is_signed_as(session_id, index):
            return "signature" in cluster.sign(session_id, "t", b"m", index)

        wait_until_signed("revoked", 0)
        output = execute_sql(primary_port, CREATE_TRIGGER.format(port=primary_port))
        require(output.endswith("CREATE TRIGGER"), f"CREATE TRIGGER failed: {output=}")
        require(
            wait_until(lambda: not is_signed(cluster) and not is_ready(coordinators[0]), 10),
            "the coordinator stays ready",
        )
        if not IS_CONTROL:
            for process in {
                "coordinator": coordinators[:1],
                "signer": cluster.find_processes("signer"),
                "witness": find_store_witnesses(cluster),
            }[restarted_role]:
                cluster.kill_process(process)
                restart_with_log(cluster, process)
        wait_until_signed("revoked", 0)

        _, standby = start_server(cluster, stack, root / "copy", primary_port)
        stop_postgres(standby)
        (root / "copy/standby.signal").unlink()
        route.server_port, _ = start_server(cluster, stack, root / "copy")
        route.close_connections()
        wait_until_signed("payment", 1)
        require(wait_until(lambda: send_request("DELETE", "revoked", 1) == "ok", 10), "no erasure")

        def list_answers():
            return send_request("GET", "payment", 0), send_request("GET", "revoked", 0)

        check_promise(
            wait_until(lambda: not {"not_found", "signed"} & set(list_answers()), 10),
            f"the confirmed and the erased session answer {list_answers()} on coordinator 0",
        )
