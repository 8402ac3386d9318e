"""Expected: the files of a PostgreSQL server hold no erased signature in plaintext, whether a
coordinator has recorded it or a restore has. Other signatures outlast a new audit key.

With `--control`, the audit key stays.
"""

import secrets
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_setup_command
from support.config import get_config_path
from support.postgres import configure_store, execute_sql, start_cluster, start_server
from support.processes import stop_process
from support.recovery import create_backup, recover_store
from support.store_witnesses import start_processes


def find_files(directory: Path, content: bytes) -> list[Path]:
    paths = [*directory.glob("base/*/*"), *directory.glob("pg_wal/0*")]
    return [path for path in paths if content in path.read_bytes()]


def test_postgres_keeps_erased_signature() -> None:
    with start_cluster() as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        [coordinator] = cluster.find_processes("coordinator")
        config_path = get_config_path(coordinator)
        answers = {"imported": cluster.sign("imported", "t", b"m")}
        stop_process(coordinator)
        backup_path = create_backup(coordinator)
        configure_store(coordinator, [port])
        run_setup_command(
            *("store", "restore", "--input", backup_path, "--config", config_path),
            *("--postgres-url-file", config_path.with_name("postgres.url")),
        )
        recover_store(coordinator)
        start_processes(cluster, [coordinator])
        answers |= {name: cluster.sign(name, "t", b"m") for name in ("recorded", "kept")}
        for name in ("imported", "recorded"):
            erasure = cluster.send_request("DELETE", f"/v1/sessions/{name}")
            require(describe_answer(erasure) == "ok", f"{erasure=}")
            execute_sql(port, "CHECKPOINT")
            require(find_files(root / "primary", f"s{name}".encode()), "no file has the record")
            paths = find_files(root / "primary", bytes.fromhex(answers[name]["signature"]))
            check_promise(not paths, f"the signature of {name} is in {paths}")
        stop_process(coordinator)
        if not IS_CONTROL:
            config_path.with_name("audit.key").write_text(secrets.token_hex(32))
        start_processes(cluster, [coordinator])
        answer = cluster.send_request("GET", "/v1/sessions/kept")
        check_promise(answer.get("signature") == answers["kept"]["signature"], f"{answer=}")
        records = run_setup_command("store", "export", "--config", config_path)
        check_promise(answers["kept"]["signature"] in records, "the export lacks a signature")
