"""Fault: a PostgreSQL store is an older copy, which lacks a channel's reservation. Its witnesses
are running, and a coordinator would refuse it.

Expected (docs/runbook.md, Replacing a signer): `store channels --config` lists the open channel, or
fails as it does for an older embedded store. An empty list says that the tree can be retired.
With `--control`, the database is current.
"""

from support.api import create_uuid7, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import reserve_nonce
from support.commands import run_command
from support.config import get_config_path
from support.postgres import run_client_program, start_cluster, start_on_new_store, start_server
from support.processes import stop_process


@known_issue
def test_channel_list_trusts_older_postgres() -> None:
    with start_cluster("--allow-counterparty") as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        [coordinator] = start_on_new_store(cluster, [[port]])
        sign_until_recorded(cluster, "earlier")
        run_client_program("pg_dump", port, "--clean", "--file", root / "dump.sql", "postgres")
        reservation = reserve_nonce(cluster, create_uuid7())
        require("public_nonce" in reservation, f"the reservation answers {reservation}")
        stop_process(coordinator)
        if not IS_CONTROL:
            run_client_program("psql", port, "--file", root / "dump.sql", "postgres")

        config_path = get_config_path(coordinator)
        status, output = run_command("store", "channels", "--config", config_path, "--tree", "t")
    check_promise(
        status != 0 or '"channel":1' in output,
        f"expected channel 1 or an error, got exit status 0 and {output!r}",
    )
