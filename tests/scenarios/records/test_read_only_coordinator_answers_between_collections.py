"""Expected: of two coordinators on different copies of a store, at most one answers with a record.

The PostgreSQL primary is full, coordinator 0 has restarted, and coordinator 1 moves to a copy with
space. Coordinator 0 gets a lookup at once, while a proxy holds its new connections to the signers
and the witnesses. The open ones work. With `--control`, it first has 15 s to notice the move.
"""

import threading

from support.api import describe_answer, is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.processes import is_ready, restart_with_log, wait_for_link
from support.store_witnesses import find_store_witnesses, wait_for_witnesses
from support.tcp_proxy import TcpProxy, parse_port

# The port disables the trigger on the copy.
CREATE_TRIGGER = """
    CREATE FUNCTION reject_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        RAISE disk_full;
    END $$;
    CREATE TRIGGER reject_insert BEFORE INSERT ON nestsig_records FOR EACH ROW
        WHEN (inet_server_port() = {port}) EXECUTE FUNCTION reject_insert()
"""


class HoldingProxy(TcpProxy):
    """Forwards nothing on the connections that open while `is_accepting` is clear."""

    def __init__(self, server_port):
        self.is_accepting = threading.Event()
        self.is_accepting.set()
        super().__init__(server_port)

    def receive_chunks(self, source, chunks, is_server):
        self.is_accepting.wait()
        super().receive_chunks(source, chunks, is_server)


def test_read_only_coordinator_answers_between_collections() -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, _ = start_server(cluster, stack, root / "primary")
        route = TcpProxy(primary_port)
        coordinator, _ = start_on_new_store(cluster, [[primary_port], [route.port]])

        def look_up_session(session_id):
            return describe_answer(cluster.send_request("GET", f"/v1/sessions/{session_id}"))

        def wait_until_signed(session_id, index):
            require(
                wait_until(lambda: "signature" in cluster.sign(session_id, "t", b"m", index), 15),
                f"coordinator {index} does not return a signature for {session_id}",
            )

        wait_until_signed("earlier", 0)
        output = execute_sql(primary_port, CREATE_TRIGGER.format(port=primary_port))
        require(output.endswith("CREATE TRIGGER"), f"CREATE TRIGGER failed: {output=}")
        require(
            wait_until(lambda: not is_signed(cluster) and not is_ready(coordinator), 10),
            "the coordinator stays ready",
        )
        cluster.kill_process(coordinator)
        proxies = []
        signers = cluster.find_processes("signer")
        for address in map(get_listen_address, signers + find_store_witnesses(cluster)):
            proxies.append(HoldingProxy(parse_port(address)))
            replace_text(get_config_path(coordinator), f'"{address}"', f'"{proxies[-1].address}"')
        restart_with_log(cluster, coordinator)
        wait_until_signed("earlier", 0)
        _, standby = start_server(cluster, stack, root / "copy", primary_port)
        stop_postgres(standby)
        (root / "copy/standby.signal").unlink()
        copy_port, _ = start_server(cluster, stack, root / "copy")

        wait_for_witnesses(coordinator)
        for proxy in proxies[: len(signers)]:
            wait_for_link(coordinator, proxy.address)
        for proxy in proxies:
            proxy.is_accepting.clear()
        route.server_port = copy_port
        route.close_connections()
        wait_until_signed("payment", 1)
        if IS_CONTROL:
            for proxy in proxies:
                proxy.is_accepting.set()
            wait_until(lambda: look_up_session("payment") != "not_found", 15)
        check_promise(
            not wait_until(lambda: look_up_session("payment") == "not_found", 5),
            "a confirmed session answers not_found on coordinator 0",
        )
