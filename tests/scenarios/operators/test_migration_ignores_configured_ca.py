"""Expected (S10, S15): the documented `store restore --postgres-url-file FILE --config FILE`
verifies the server with that configuration's `store.ca_certificate`, as the coordinator and `store
recover` do.

Fault: the URL has `sslmode=require`, and reaches a server whose certificate is not from the
configured CA. With `--control`, it is from that CA, and the restore must succeed.
"""

import shutil
import subprocess

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_command
from support.config import get_config_path
from support.postgres import configure_store, execute_sql, start_cluster, start_server
from support.processes import stop_process
from support.recovery import create_backup


def create_self_signed_certificate(directory, name):
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
    command += ["-nodes", "-subj", f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1"]
    command += ["-keyout", directory / f"{name}.key", "-out", directory / f"{name}.crt"]
    subprocess.run(command, check=True, capture_output=True)
    shutil.chown(directory / f"{name}.key", "postgres")


def test_migration_ignores_configured_ca():
    with start_cluster() as (cluster, root, stack):
        [coordinator] = cluster.find_processes("coordinator")
        for name in ("expected", "other"):
            create_self_signed_certificate(root, name)
        prefix = root / ("expected" if IS_CONTROL else "other")
        settings = f"ssl = on\nssl_cert_file = '{prefix}.crt'\nssl_key_file = '{prefix}.key'"
        port, _ = start_server(cluster, stack, root / "primary", settings=settings)
        sign_until_recorded(cluster, "recorded")
        stop_process(coordinator)
        backup_path, config_path = create_backup(coordinator), get_config_path(coordinator)
        ca_setting = f'ca_certificate = "{root}/expected.crt"'
        configure_store(coordinator, [port], ca_setting, query="?sslmode=require")

        status, output = run_command(
            *("store", "restore", "--input", backup_path, "--config", config_path),
            *("--postgres-url-file", config_path.with_name("postgres.url")),
        )
        row_count = execute_sql(port, "SELECT count(*) FROM nestsig_records")
        is_trusted = run_command("store", "coordinators", "--config", config_path)[0] == 0
        require(is_trusted == IS_CONTROL, f"the configuration trusts the server: {is_trusted}")
    check_promise(
        (status == 0) == IS_CONTROL,
        f"the restore exited with {status}, and the server has {row_count} rows: {output!r}",
    )
