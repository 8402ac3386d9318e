"""Expected: after `store recover`, an idle store gets no writes, and a closed ID answers `expired`.
A `store recover` that refuses to run beside a running coordinator is correct too.

PostgreSQL's primary crashes during the insertion of sessions with reserved nonces, and a standby
that lacks commits is promoted. With `--control`, the coordinator is stopped for the recovery.
"""

import time

from support.api import count_answers, send_long_request, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import create_completions
from support.concurrency import start_thread, wait_until
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
    wait_for_replay,
)
from support.processes import is_ready, read_metric, restart_with_log, stop_process
from support.recovery import recover_store, try_recover_store

SESSION_COUNT = 10
IDLE_S = 10
DELAY_SESSIONS = """
CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS
$$ BEGIN IF get_byte(NEW.key, 0) = ascii('s') THEN PERFORM pg_sleep(3); END IF; RETURN NEW; END $$;
CREATE TRIGGER delay BEFORE INSERT ON nestsig_records FOR EACH ROW EXECUTE FUNCTION delay_write();
"""


@known_issue
def test_closed_id_insertion_is_retried_forever():
    with start_cluster("--allow-counterparty") as (cluster, root, stack):
        port, primary = start_server(cluster, stack, root / "primary")
        standby_port, _ = start_server(cluster, stack, root / "standby", port)
        [coordinator] = start_on_new_store(cluster, [[port, standby_port]])
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, SESSION_COUNT)
        wait_for_replay(port, standby_port)
        execute_sql(standby_port, "ALTER SYSTEM SET primary_conninfo = ''")
        execute_sql(standby_port, "SELECT pg_reload_conf()")
        time.sleep(1)
        sign_until_recorded(cluster, "lost")
        require("CREATE TRIGGER" in execute_sql(port, DELAY_SESSIONS), "the trigger is missing")

        def send_sessions():
            path = "/v1/counterparty-sessions/"
            return [
                start_thread(send_long_request, cluster, "PUT", path + body["nonce_id"], body)
                for body in bodies
            ]

        calls = send_sessions()
        time.sleep(1)
        stop_postgres(primary)
        [wait_for_answer() for wait_for_answer in calls]
        require(execute_sql(standby_port, "SELECT pg_promote()") == "t", "the promotion failed")
        is_refused = wait_until(lambda: read_metric(coordinator, "nestsig_store_refused"), 20)
        require(is_refused, "the standby was not refused")

        if IS_CONTROL or try_recover_store(coordinator, "--id-prefix", "second-")[0]:
            print("the coordinator is stopped for the recovery")
            stop_process(coordinator)
            recover_store(coordinator, "--id-prefix", "second-")
            restart_with_log(cluster, coordinator)
        require(wait_until(lambda: is_ready(coordinator), 20), "the coordinator is not ready")
        sign_until_recorded(cluster, "second-1")
        time.sleep(3)

        def count_rows():
            return int(execute_sql(standby_port, "SELECT count(*) FROM nestsig_records"))

        row_count = count_rows()
        time.sleep(IDLE_S)
        added_count = count_rows() - row_count
        answers = count_answers(wait_for_answer() for wait_for_answer in send_sessions())
        check_promise(
            added_count < 5 and answers == {"expired": SESSION_COUNT},
            f"the idle store gained {added_count} rows in {IDLE_S} s; repeats answer {answers}",
        )
