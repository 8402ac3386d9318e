"""Expected (`store recover --help`: "If the store has every commit that a client has seen, nothing
else changes"): a complete chain of backups closes no ID, also after it is merged into one file.

Fault: none. `store restore` refuses a chain for PostgreSQL with "restore the files to a directory,
and back that up", and the operator does so. `--control` migrates a full backup of the same state.
"""

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.commands import run_setup_command
from support.config import get_config_path
from support.postgres import configure_store, start_cluster, start_server
from support.processes import stop_process
from support.recovery import create_backup, recover_store
from support.store_witnesses import start_processes


def test_merged_backup_closes_all_ids():
    with start_cluster() as (cluster, root, stack):
        [coordinator] = cluster.find_processes("coordinator")
        port, _ = start_server(cluster, stack, root / "primary")
        config_path, full_path = get_config_path(coordinator), create_backup(coordinator)
        increment_path, directory, path = map(config_path.with_name, ("later", "merged", "final"))
        sign_until_recorded(cluster, "recorded")
        stop_process(coordinator)
        backup = ("store", "backup", "--config", config_path)
        if IS_CONTROL:
            run_setup_command(*backup, "--output", path)
        else:
            run_setup_command(*backup, "--base", full_path, "--output", increment_path)
            inputs = ("--input", full_path, increment_path)
            run_setup_command("store", "restore", *inputs, "--directory", directory)
            run_setup_command("store", "backup", "--directory", directory, "--output", path)
        configure_store(coordinator, [port])
        restore = ("store", "restore", "--input", path, "--config", config_path)
        run_setup_command(*restore, "--postgres-url-file", config_path.with_name("postgres.url"))
        output = recover_store(coordinator)
        start_processes(cluster, [coordinator])
        outcomes = {i: describe_answer(cluster.sign(i, "t", b"m")) for i in ("recorded", "new")}
    check_promise(
        set(outcomes.values()) == {"signed"},
        f"expected two signatures, got {outcomes} after: {output!r}",
    )
