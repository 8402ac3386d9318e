"""Expected: a confirmed release stays readable when the store's disk fills.

An SQL trigger returns `disk_full` for new rows, because a real disk does not become full at a
chosen write. Either a repeated release finds the disk full, or the reservation's record has not
shrunk. With `--control`, a new session finds the disk full, and the record has shrunk.
"""

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import count_states, reserve_nonces
from support.concurrency import wait_until
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import is_ready

NONCE_ID = "payment"
NONCE_PATH = f"/v1/nonces/{NONCE_ID}"
# A sequence keeps its state when the transaction fails. A repeat writes only until a background
# update has shrunk the reservation's record. Deferring that update removes the race.
CREATE_TRIGGER = """
    CREATE SEQUENCE full_disk;
    CREATE TABLE deferred AS SELECT key, value FROM nestsig_records LIMIT 0;
    CREATE FUNCTION reject_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF TG_OP = 'UPDATE' AND NEW.key LIKE '%payment%' THEN
            INSERT INTO deferred VALUES (NEW.key, NEW.value);
            RETURN NULL;
        END IF;
        IF NEW.key LIKE '%payment%'
            AND EXISTS (SELECT FROM nestsig_records WHERE key = NEW.key AND value = NEW.value) THEN
            PERFORM nextval('full_disk');
        END IF;
        IF (SELECT is_called FROM full_disk)
            AND NOT EXISTS (SELECT FROM nestsig_records WHERE key = NEW.key) THEN
            RAISE disk_full;
        END IF;
        RETURN NEW;
    END $$;
    CREATE TRIGGER reject_write BEFORE INSERT OR UPDATE ON nestsig_records FOR EACH ROW
        EXECUTE FUNCTION reject_write()
"""
APPLY_DEFERRED_UPDATE = """
    SET session_replication_role = replica;
    UPDATE nestsig_records SET value = deferred.value FROM deferred
        WHERE nestsig_records.key = deferred.key
"""


def check_lookup(*, repeat_finds_full_disk: bool, shrinks_record: bool) -> None:
    with start_cluster("--allow-counterparty") as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        [coordinator] = start_on_new_store(cluster, [[port]])
        cluster.wait_until_signing("t")
        output = execute_sql(port, CREATE_TRIGGER)
        require(output.endswith("CREATE TRIGGER"), f"CREATE TRIGGER failed: {output=}")
        reserve_nonces(cluster, "t", [NONCE_ID])
        release = cluster.send_request("DELETE", NONCE_PATH)
        require(release.get("state") == "released", f"{release=}")
        require(
            wait_until(lambda: execute_sql(port, "SELECT count(*) > 0 FROM deferred") == "t", 10),
            "the reservation's record is not updated",
        )
        # This confirms the deferred update too.
        cluster.wait_until_signing("t")
        if not repeat_finds_full_disk:
            execute_sql(port, "SELECT nextval('full_disk')")
            cluster.sign("other", "t", b"m")
            require(wait_until(lambda: not is_ready(coordinator), 10), "the disk is not full")
        repeat = cluster.send_request("DELETE", NONCE_PATH)
        require(wait_until(lambda: not is_ready(coordinator), 10), "the repeat did not write")
        if shrinks_record:
            output = execute_sql(port, APPLY_DEFERRED_UPDATE)
            require(output.endswith("UPDATE 1"), f"UPDATE failed: {output=}")
        check_promise(
            wait_until(lambda: count_states(cluster, [NONCE_ID]) == {"released": 1}, 5),
            f"the repeat answers {repeat}, and 5 s later a lookup answers "
            f"{count_states(cluster, [NONCE_ID])}",
        )


@known_issue
def test_repeated_release_on_full_disk_hides_record() -> None:
    check_lookup(repeat_finds_full_disk=not IS_CONTROL, shrinks_record=True)


@known_issue
def test_full_disk_before_shrink_hides_release() -> None:
    check_lookup(repeat_finds_full_disk=False, shrinks_record=IS_CONTROL)
