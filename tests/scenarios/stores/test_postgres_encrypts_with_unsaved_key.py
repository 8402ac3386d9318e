"""Expected: nothing encrypts a signature for PostgreSQL under a key that `record.keys` lacks, so
replacing the audit key loses none.

With `--control`, the audit key stays.
"""

import secrets

from support.assertions import IS_CONTROL, check_promise
from support.commands import run_setup_command
from support.config import get_config_path
from support.postgres import configure_store, start_cluster, start_server
from support.processes import stop_process
from support.recovery import create_backup, recover_store
from support.store_witnesses import start_processes


def test_new_audit_key_loses_restored_signature() -> None:
    with start_cluster() as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        [coordinator] = cluster.find_processes("coordinator")
        config_path = get_config_path(coordinator)
        signature = cluster.sign("imported", "t", b"m")["signature"]
        stop_process(coordinator)
        backup_path = create_backup(coordinator)
        configure_store(coordinator, [port])
        run_setup_command(
            *("store", "restore", "--input", backup_path, "--config", config_path),
            *("--postgres-url-file", config_path.with_name("postgres.url")),
        )
        if not IS_CONTROL:
            config_path.with_name("audit.key").write_text(secrets.token_hex(32))
        recover_store(coordinator)
        start_processes(cluster, [coordinator])
        answer = cluster.send_request("GET", "/v1/sessions/imported")
        check_promise(answer.get("signature") == signature, f"{answer=}")
