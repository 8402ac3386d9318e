"""A record is in the last commit that the primary accepts, and that commit's reply is dropped. The
client repeats its call, and a failover follows. An SQL trigger returns `disk_full`, because a real
disk does not become full at a chosen write.

Expected: earlier records are still returned. The repeat is withheld, or the promoted lagging
standby is refused. With `--control`, the primary accepts all inserts.
"""

import time

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import (
    execute_sql,
    run_client_program,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
    wait_for_replay,
    write_url_file,
)
from support.processes import restart_with_log
from support.tcp_proxy import TcpProxy

# The port disables the replicated trigger on the standby.
CREATE_TRIGGER = """
    CREATE FUNCTION reject_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT FROM nestsig_records WHERE key LIKE '%payment%'
            AND xmin::text <> txid_current()::text) THEN
            RAISE disk_full;
        END IF;
        RETURN NEW;
    END $$;
    CREATE TRIGGER reject_insert BEFORE INSERT ON nestsig_records FOR EACH ROW
        WHEN (inet_server_port() = {port}) EXECUTE FUNCTION reject_insert()
"""
UNDO_PAYMENT = """
    DROP TRIGGER IF EXISTS reject_insert ON nestsig_records;
    DELETE FROM nestsig_records
    WHERE xmin = (SELECT xmin FROM nestsig_records WHERE key LIKE '%payment%')
"""
ADVANCE_TRANSACTION_ID = """
    DO $$ BEGIN FOR index IN 1..20000 LOOP PERFORM txid_current(); ROLLBACK; END LOOP; END $$
"""


def sign_without_commit_reply(cluster, client_link, message):
    """Record the session `payment`, and close the connection before the coordinator learns that."""
    client_link.is_reply_dropped = lambda chunk: b"spayment" in chunk
    answer = cluster.sign("payment", "t", message)
    client_link.is_reply_dropped = lambda chunk: False
    require("signature" not in answer, "the first call returned the signature")
    query = "SELECT count(*) FROM nestsig_records WHERE key LIKE '%payment%'"
    require(
        wait_until(lambda: execute_sql(client_link.server_port, query) == "1", 10),
        f"the session is not recorded: {answer}",
    )


def check_repeat(restarts_coordinator: bool, is_immediate: bool = False) -> None:
    with start_cluster() as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        client_link, replication = TcpProxy(primary_port), TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        [coordinator] = start_on_new_store(cluster, [[client_link.port, standby_port]])
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("earlier", "t", b"commitment"), "no signature")
        if not IS_CONTROL:
            output = execute_sql(primary_port, CREATE_TRIGGER.format(port=primary_port))
            require(output.endswith("CREATE TRIGGER"), f"CREATE TRIGGER failed: {output=}")
        wait_for_replay(primary_port, standby_port)
        replication.is_forwarding.clear()
        sign_without_commit_reply(cluster, client_link, b"pay alice")
        if restarts_coordinator:
            cluster.kill_process(coordinator)
            restart_with_log(cluster, coordinator)
        if not is_immediate:
            time.sleep(2)
            require(
                wait_until(lambda: "signature" in cluster.sign("earlier", "t", b"commitment"), 10),
                "the earlier record is not returned",
            )
        repeat = cluster.sign("payment", "t", b"pay alice")
        require("signature" in repeat or not is_immediate, f"the repeat answered {repeat}")
        cluster.kill_process(coordinator)
        stop_postgres(primary)
        replication.close_connections()
        require(execute_sql(standby_port, "SELECT pg_promote()") == "t", "pg_promote failed")
        restart_with_log(cluster, coordinator)
        can_sign(cluster, 8)
        second = cluster.sign("payment", "t", b"pay bob")
    check_promise(
        not ("signature" in repeat and "signature" in second),
        "the lagging standby signed the confirmed ID for another message",
    )


def test_repeat_on_full_primary_has_no_bookmark() -> None:
    check_repeat(restarts_coordinator=False)


def test_repeat_on_full_primary_after_restart_has_no_bookmark() -> None:
    check_repeat(restarts_coordinator=True)


def test_immediate_repeat_on_full_primary_is_witnessed() -> None:
    """Any other read, or the check of each second, would show the commit to the witnesses first."""
    check_repeat(restarts_coordinator=False, is_immediate=True)


def check_loss_is_refused(cluster, port):
    """The session `payment` was returned, so the witnesses must hold its commit."""
    output = execute_sql(port, UNDO_PAYMENT)
    # The commit has the record, its write intent, its link, and one or two records of the history.
    require(output.endswith(("DELETE 4", "DELETE 5")), f"{output=}")
    check_promise(
        not wait_until(lambda: "signature" in cluster.sign("payment", "t", b"pay bob"), 5),
        "a store without the returned record signed its ID for another message",
    )


def test_idle_peer_on_full_primary_returns_every_record() -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        client_link = TcpProxy(port)
        start_on_new_store(cluster, [[client_link.port], [port]])
        cluster.wait_until_signing("t")
        require(
            wait_until(lambda: "signature" in cluster.sign("earlier", "t", b"commitment"), 10),
            "no signature",
        )
        if not IS_CONTROL:
            output = execute_sql(port, CREATE_TRIGGER.format(port=port))
            require(output.endswith("CREATE TRIGGER"), f"CREATE TRIGGER failed: {output=}")

        def is_returned(session_id):
            return "signature" in cluster.send_request(
                "GET", f"/v1/sessions/{session_id}", coordinator=1
            )

        sign_without_commit_reply(cluster, client_link, b"pay alice")
        for session_id in ("earlier", "payment"):
            check_promise(
                wait_until(lambda id=session_id: is_returned(id), 10), f"{session_id} is withheld"
            )
        check_loss_is_refused(cluster, port)


def test_dumped_store_on_full_primary_returns_every_record() -> None:
    """The store was moved with `pg_dump` from a cluster with higher transaction IDs."""
    with start_cluster() as (cluster, root, stack):
        old_port, port = (start_server(cluster, stack, root / name)[0] for name in ("old", "new"))
        output = execute_sql(old_port, ADVANCE_TRANSACTION_ID)
        require(output == "DO", f"{output=}")
        [coordinator] = start_on_new_store(cluster, [[old_port]])

        def is_returned(session_id):
            return "signature" in cluster.sign(session_id, "t", b"m")

        require(wait_until(lambda: is_returned("earlier"), 15), "no signature")
        cluster.kill_process(coordinator)
        run_client_program("pg_dump", old_port, "-Fc", "-f", root / "dump", "postgres")
        run_client_program("pg_restore", port, "-d", "postgres", root / "dump")
        client_link = TcpProxy(port)
        write_url_file(coordinator, [client_link.port])
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t", 20)
        if not IS_CONTROL:
            output = execute_sql(port, CREATE_TRIGGER.format(port=port))
            require(output.endswith("CREATE TRIGGER"), f"CREATE TRIGGER failed: {output=}")
        sign_without_commit_reply(cluster, client_link, b"m")
        cluster.kill_process(coordinator)
        restart_with_log(cluster, coordinator)
        for session_id in ("earlier", "payment"):
            check_promise(
                wait_until(lambda id=session_id: is_returned(id), 15), f"{session_id} is withheld"
            )
        check_loss_is_refused(cluster, port)
