"""Expected: a confirmed release stays readable when the store's disk fills.

An SQL trigger returns `disk_full` for new rows, because a real disk does not become full at a
chosen write. It fills at a repeat of the release, or before or just after the background update
that shrinks the reservation's record. With `--control`, it fills well after that update.
"""

import contextlib

from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonces
from support.concurrency import wait_until
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import is_ready

NONCE_ID = "payment"
NONCE_PATH = f"/v1/nonces/{NONCE_ID}"
# A sequence keeps its state when the transaction fails. Deferring the update decides whether the
# record has shrunk, without a race.
CREATE_TRIGGER = """
    CREATE SEQUENCE full_disk;
    CREATE TABLE deferred AS SELECT key, value FROM nestsig_records LIMIT 0;
    CREATE FUNCTION reject_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF TG_OP = 'UPDATE' AND NEW.key LIKE '%payment%' THEN
            INSERT INTO deferred VALUES (NEW.key, NEW.value);
            {after_update};
        END IF;
        IF NEW.key LIKE '%payment%'
            AND EXISTS (SELECT FROM nestsig_records WHERE key = NEW.key AND value = NEW.value) THEN
            PERFORM nextval('full_disk');
        END IF;
        IF (SELECT is_called FROM full_disk)
            AND current_setting('disk.has_space', true) IS DISTINCT FROM 'on'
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


@contextlib.contextmanager
def release_nonce(after_update="RETURN NULL"):
    """Yield a cluster and its server's port, once the released record's update has arrived."""
    with start_cluster("--allow-counterparty") as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        start_on_new_store(cluster, [[port]])
        cluster.wait_until_signing("t")
        output = execute_sql(port, CREATE_TRIGGER.format(after_update=after_update))
        require(output.endswith("CREATE TRIGGER"), f"CREATE TRIGGER failed: {output=}")
        reserve_nonces(cluster, "t", [NONCE_ID])
        release = cluster.send_request("DELETE", NONCE_PATH)
        require(release.get("state") == "released", f"{release=}")
        require(
            wait_until(lambda: execute_sql(port, "SELECT count(*) > 0 FROM deferred") == "t", 10),
            "the reservation's record is not updated",
        )
        yield cluster, port


def fill_disk(cluster, port):
    [coordinator] = cluster.find_processes("coordinator")
    execute_sql(port, "SELECT nextval('full_disk')")
    cluster.sign("other", "t", b"m")
    require(wait_until(lambda: not is_ready(coordinator), 10), "the disk is not full")


def apply_deferred_update(port):
    output = execute_sql(port, APPLY_DEFERRED_UPDATE)
    require(output.endswith("UPDATE 1"), f"UPDATE failed: {output=}")


def check_release(cluster):
    for method in ["GET", "DELETE", "GET"]:
        check_promise(
            wait_until(
                lambda method=method: (
                    cluster.send_request(method, NONCE_PATH).get("state") == "released"
                ),
                5,
            ),
            f"after 5 s, {method} answers {cluster.send_request(method, NONCE_PATH)}",
        )


def test_repeated_release_on_full_disk_hides_record() -> None:
    with release_nonce() as (cluster, port):
        # This confirms the deferred update too.
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            # The disk fills if this writes.
            cluster.send_request("DELETE", NONCE_PATH)
        fill_disk(cluster, port)
        apply_deferred_update(port)
        check_release(cluster)


def test_full_disk_before_shrink_hides_release() -> None:
    with release_nonce() as (cluster, port):
        cluster.wait_until_signing("t")
        fill_disk(cluster, port)
        if IS_CONTROL:
            apply_deferred_update(port)
        check_release(cluster)


def test_full_disk_after_shrink_hides_release() -> None:
    # The update's own link still fits.
    fill = "SET LOCAL disk.has_space = 'on'; PERFORM nextval('full_disk')"
    after_update = "RETURN NEW" if IS_CONTROL else f"{fill}; RETURN NEW"
    with release_nonce(after_update) as (cluster, port):
        if IS_CONTROL:
            cluster.wait_until_signing("t")
        fill_disk(cluster, port)
        check_release(cluster)
