"""Expected: disk snapshots of the coordinators that lack an answered write are refused.

The signers and one or all of the store's witnesses become unreachable after a write has started,
and before its commit. With `--control`, they are reachable again before the rollback.
"""

import shutil
import signal
import time
from pathlib import Path

import pytest

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import copy_live_directory, get_store_directory
from support.disk_faults import FaultyDisk
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import restart_with_log, stop_process
from support.store_witnesses import find_store_witnesses

# Holds each erasure before its commit.
CREATE_TRIGGER = """
    CREATE TABLE erasure_gate AS SELECT true AS is_closed;
    CREATE FUNCTION hold_erasure() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        WHILE (SELECT is_closed FROM erasure_gate) LOOP PERFORM pg_sleep(0.05); END LOOP;
        RETURN NEW;
    END $$;
    CREATE TRIGGER hold_erasure BEFORE UPDATE ON nestsig_records FOR EACH ROW
        WHEN (NEW.key LIKE '%payment%') EXECUTE FUNCTION hold_erasure()
"""
COPY_TABLE_AND_OPEN_GATE = """
    CREATE TABLE old_records AS SELECT key, value FROM nestsig_records;
    UPDATE erasure_gate SET is_closed = false
"""
RESTORE_TABLE = """
    TRUNCATE nestsig_records;
    INSERT INTO nestsig_records (key, value) SELECT key, value FROM old_records;
    DROP TABLE old_records
"""


def is_signed(cluster, message):
    return "signature" in cluster.sign("payment", "t", message)


def take_snapshot(coordinator):
    directory = Path(coordinator["data_dir"])
    copy_live_directory(directory, directory.with_name(f"{directory.name}-snapshot"))


def kill_processes(cluster, witness_count):
    """Kill and return the signers and `witness_count` witnesses."""
    processes = cluster.find_processes("signer") + find_store_witnesses(cluster)[:witness_count]
    for process in processes:
        stop_process(process, signal.SIGKILL)
    return processes


def restore_snapshots(cluster, stopped, restore_database=lambda: None):
    """Roll the coordinators back, and start them and the `stopped` processes."""
    coordinators = cluster.find_processes("coordinator")
    if IS_CONTROL:
        for process in stopped:
            restart_with_log(cluster, process)
        cluster.wait_until_signing("t")
    for coordinator in coordinators:
        stop_process(coordinator, signal.SIGKILL)
        directory = Path(coordinator["data_dir"])
        shutil.rmtree(directory)
        directory.with_name(f"{directory.name}-snapshot").rename(directory)
    restore_database()
    for process in coordinators if IS_CONTROL else stopped + coordinators:
        restart_with_log(cluster, process)


def wait_until_idle(read_state):
    def is_idle():
        state = read_state()
        time.sleep(1)
        return read_state() == state

    require(wait_until(is_idle, 15), "the store is not idle")


@pytest.mark.parametrize("witness_count", [1, 4])
def test_disk_snapshot_undoes_signature_of_lost_children(witness_count) -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk, store = FaultyDisk(cluster, coordinator), get_store_directory(coordinator)
        disk.stop_process()
        disk.start_process()
        cluster.wait_until_signing("t")

        def read_logs():
            return b"".join(path.read_bytes() for path in sorted(store.glob("*.log")))

        wait_until_idle(read_logs)
        take_snapshot(coordinator)
        disk.set_faults(sync_delay_ms=600_000, path_filter=".log")

        def start_session():
            require(not is_signed(cluster, b"pay alice"), "the call did not wait for its sync")
            return b"payment" in read_logs()

        require(wait_until(start_session, 10), "the record is not written")
        stopped = kill_processes(cluster, witness_count)
        disk.set_faults()
        was_confirmed = wait_until(lambda: is_signed(cluster, b"pay alice"), 15)

        restore_snapshots(cluster, stopped)
        check_promise(
            not (was_confirmed and wait_until(lambda: is_signed(cluster, b"pay bob"), 15)),
            "the confirmed ID got a second signature, for another message",
        )


@pytest.mark.parametrize("witness_count", [1, 4])
def test_disk_snapshot_undoes_erasure_that_a_peer_returned(witness_count) -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        coordinators = start_on_new_store(cluster, [[port], [port]])

        def run_statements(statements, expected_suffix):
            output = execute_sql(port, statements)
            require(output.endswith(expected_suffix), f"{output=}")

        def send_request(method, index):
            answer = cluster.send_request(method, "/v1/sessions/payment", None, index)
            return describe_answer(answer)

        require(wait_until(lambda: is_signed(cluster, b"m"), 15), "no signature")
        require(wait_until(lambda: send_request("GET", 1) == "signed", 15), "no lookup")
        run_statements(CREATE_TRIGGER, "CREATE TRIGGER")
        query = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"

        def start_erasure():
            send_request("DELETE", 0)
            return execute_sql(port, query) == "t"

        require(wait_until(start_erasure, 10), "no erasure has started")
        stopped = kill_processes(cluster, witness_count)
        for coordinator in coordinators:
            take_snapshot(coordinator)
        run_statements(COPY_TABLE_AND_OPEN_GATE, "UPDATE 1")
        was_confirmed = wait_until(lambda: send_request("GET", 1) == "erased", 15)

        restore_snapshots(cluster, stopped, lambda: run_statements(RESTORE_TABLE, "DROP TABLE"))
        check_promise(
            not (was_confirmed and wait_until(lambda: is_signed(cluster, b"m"), 15)),
            "a session that has answered erased returns its signature",
        )
