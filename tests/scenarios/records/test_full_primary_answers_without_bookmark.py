"""The primary stores a record but rejects the following link. A failover follows. An SQL trigger
returns `disk_full` for the links after that record, because a real disk does not become full at a
chosen write.

Expected: the answer is withheld, or the promoted lagging standby is refused. With `--control`, the
primary accepts links.
"""

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
    wait_for_replay,
)
from support.processes import restart_with_log
from support.tcp_proxy import TcpProxy

# 0x0073716c2f6c starts a link's key. The port disables the replicated trigger on the standby.
CREATE_TRIGGER = """
    CREATE FUNCTION reject_link() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT FROM nestsig_records WHERE key LIKE '%payment%') THEN
            RAISE disk_full;
        END IF;
        RETURN NEW;
    END $$;
    CREATE TRIGGER reject_link BEFORE INSERT ON nestsig_records FOR EACH ROW
        WHEN (inet_server_port() = {port} AND substr(NEW.key, 1, 6) = decode('0073716c2f6c', 'hex'))
        EXECUTE FUNCTION reject_link()
"""


def test_full_primary_answers_without_bookmark() -> None:
    with start_cluster() as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        [coordinator] = start_on_new_store(cluster, [[primary_port, standby_port]])
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            output = execute_sql(primary_port, CREATE_TRIGGER.format(port=primary_port))
            require(output.endswith("CREATE TRIGGER"), f"CREATE TRIGGER failed: {output=}")
        wait_for_replay(primary_port, standby_port)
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
