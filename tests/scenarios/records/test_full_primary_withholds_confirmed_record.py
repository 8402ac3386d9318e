"""Expected: on a full PostgreSQL disk, every coordinator returns every confirmed record.

One coordinator finds the disk full. Its peer then signs a session, whose small rows still fit into
existing pages. An SQL trigger returns `disk_full`, because a real disk does not become full at a
chosen write. With `--control`, the peer signs before the first coordinator finds the disk full.
"""

from support.api import describe_answer, is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import is_ready

CREATE_TRIGGER = """
    CREATE TABLE free_space AS SELECT 1000000 AS byte_count;
    CREATE FUNCTION reject_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF length(NEW.key) + length(NEW.value) > (SELECT byte_count FROM free_space) THEN
            RAISE disk_full;
        END IF;
        RETURN NEW;
    END $$;
    CREATE TRIGGER reject_insert BEFORE INSERT ON nestsig_records FOR EACH ROW
        EXECUTE FUNCTION reject_insert()
"""


def test_full_primary_withholds_confirmed_record() -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        coordinators = start_on_new_store(cluster, [[port], [port]])
        require(execute_sql(port, CREATE_TRIGGER).endswith("TRIGGER"), "CREATE TRIGGER failed")

        def set_max_row_size(byte_count):
            output = execute_sql(port, f"UPDATE free_space SET byte_count = {byte_count}")
            require(output == "UPDATE 1", f"UPDATE failed: {output=}")

        def sign_payment():
            require(
                wait_until(lambda: "signature" in cluster.sign("payment", "t", b"m"), 10),
                "no signature",
            )

        def look_up_session(session_id, index):
            path = f"/v1/sessions/{session_id}"
            return describe_answer(cluster.send_request("GET", path, coordinator=index))

        def wait_until_read_only(index):
            def is_read_only():
                return not is_signed(cluster, coordinator=index) and not is_ready(
                    coordinators[index]
                )

            require(wait_until(is_read_only, 10), f"coordinator {index} stays ready")
            require(
                wait_until(lambda: look_up_session("earlier", index) == "signed", 10),
                f"coordinator {index} does not return the earlier record",
            )

        for index in range(2):
            require(wait_until(lambda i=index: is_signed(cluster, coordinator=i), 10), "no result")
        require(is_signed(cluster, session_id="earlier"), "no signature")
        if IS_CONTROL:
            sign_payment()
        set_max_row_size(0)
        wait_until_read_only(1)
        set_max_row_size(400)
        if not IS_CONTROL:
            sign_payment()
        set_max_row_size(0)
        wait_until_read_only(0)
        require(look_up_session("payment", 0) == "signed", "its writer withholds the record")
        check_promise(
            wait_until(lambda: look_up_session("payment", 1) == "signed", 10),
            f"the lookup of a confirmed session answers {look_up_session('payment', 1)}",
        )
