"""With `failover_is_fenced = true`, the primary stores a record but rejects the following position.
A failover follows. An SQL trigger returns `disk_full` for the positions after that record, because
a real disk does not become full at a chosen write.

Expected: the answer is withheld, or the promoted lagging standby is refused. With `--control`, the
primary accepts positions.
"""

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.processes import restart_with_log
from support.tcp_proxy import TcpProxy

# 0x0070 is the key prefix of positions. The port disables the replicated trigger on the standby.
CREATE_TRIGGER = """
    CREATE FUNCTION reject_position() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT FROM nestsig_records WHERE key LIKE '%payment%') THEN
            RAISE disk_full;
        END IF;
        RETURN NEW;
    END $$;
    CREATE TRIGGER reject_position BEFORE INSERT ON nestsig_records FOR EACH ROW
        WHEN (inet_server_port() = {port} AND substr(NEW.key, 1, 2) = decode('0070', 'hex'))
        EXECUTE FUNCTION reject_position()
"""


def test_full_primary_answers_without_bookmark() -> None:
    with start_cluster() as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        [coordinator] = start_on_new_store(
            cluster, [[primary_port, standby_port]], "failover_is_fenced = true"
        )
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            output = execute_sql(primary_port, CREATE_TRIGGER.format(port=primary_port))
            require(output.endswith("CREATE TRIGGER"), f"CREATE TRIGGER failed: {output=}")
        position = execute_sql(primary_port, "SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
        require(wait_until(lambda: execute_sql(standby_port, query) == "t", 10), "the standby lags")
        replication.is_forwarding.clear()
        first = cluster.sign("payment", "t", b"pay alice")
        cluster.kill_process(coordinator)
        stop_postgres(primary)
        replication.close_connections()
        require(execute_sql(standby_port, "SELECT pg_promote()") == "t", "pg_promote failed")
        restart_with_log(cluster, coordinator)
        can_sign(cluster, 8)
        second = cluster.sign("payment", "t", b"pay bob")
    check_promise(
        not ("signature" in first and "signature" in second),
        "the lagging standby signed the confirmed ID for another message",
    )
