"""Expected (S15; `store recover --help`: "If the store has every commit that a client has seen,
nothing else changes"): the migration to PostgreSQL closes no ID, also if its two commands are
repeated.

Fault: the operator runs `store restore` and `store recover` a second time, as after a lost
terminal, before any coordinator has started. `--control` runs them once.
"""

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_command
from support.config import get_config_path
from support.postgres import configure_store, start_cluster, start_server
from support.processes import stop_process
from support.recovery import create_backup, recover_store
from support.store_witnesses import start_processes


def test_repeated_migration_closes_all_ids():
    with start_cluster() as (cluster, root, stack):
        [coordinator] = cluster.find_processes("coordinator")
        port, _ = start_server(cluster, stack, root / "primary")
        sign_until_recorded(cluster, "recorded")
        stop_process(coordinator)
        backup_path, config_path = create_backup(coordinator), get_config_path(coordinator)
        configure_store(coordinator, [port])
        restore = ("store", "restore", "--input", backup_path, "--config", config_path)
        restore += ("--postgres-url-file", config_path.with_name("postgres.url"))
        for run_index in range(1 if IS_CONTROL else 2):
            status, output = run_command(*restore)
            require(status == 0 or run_index > 0, output)
            output = recover_store(coordinator)
        start_processes(cluster, [coordinator])
        outcomes = {i: describe_answer(cluster.sign(i, "t", b"m")) for i in ("recorded", "new")}
    check_promise(
        set(outcomes.values()) == {"signed"},
        f"expected two signatures, got {outcomes} after: {output!r}",
    )
