"""A coordinator of 21bc6881 (in NESTSIG_RELEASED_DIR) has recorded a session in PostgreSQL.

Expected: `store upgrade` fails while it runs. Afterwards the record is returned, and 21bc6881
refuses the store. With `--control`, nothing differs.
"""

import os
import re
import subprocess
from pathlib import Path

import pytest

from support.api import sign_sessions, sign_until_recorded
from support.assertions import check_promise
from support.commands import run_command, run_setup_command
from support.config import get_config_path
from support.postgres import configure_store, start_cluster, start_server
from support.processes import restart_with_log, stop_process


@pytest.mark.skipif("NESTSIG_RELEASED_DIR" not in os.environ, reason="needs an earlier release")
def test_postgres_upgrade() -> None:
    released = Path(os.environ["NESTSIG_RELEASED_DIR"]) / "nestsig-21bc6881"
    with start_cluster() as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        [coordinator] = cluster.find_processes("coordinator")
        stop_process(coordinator)
        configure_store(coordinator, [port], 'name = "postgres"')
        config = get_config_path(coordinator)
        old_config = config.with_name("old.toml")
        new_settings = r'(?ms)^\[\[store\.witnesses.*?(?=^\[|\Z)|^(test_cluster|name = "post)[^\n]*'
        old_config.write_text(re.sub(new_settings, "", config.read_text()))
        subprocess.run([released, "store", "init", "--config", old_config], check=True)
        old_command = [released, "coordinator", "--config", old_config]
        old_process = cluster.spawn(old_command)
        expected = sign_until_recorded(cluster, "payment")

        status, output = run_command("store", "upgrade", "--config", config)
        check_promise(status != 0 and "stop it first" in output, f"{status=} {output=}")
        old_process.terminate()
        old_process.wait()
        status, output = run_command("coordinator", "--config", config)
        check_promise(status != 0 and "nestsig store upgrade" in output, f"{status=} {output=}")

        for _ in range(2):
            run_setup_command("store", "upgrade", "--config", config)
        result = subprocess.run(old_command, capture_output=True, text=True, timeout=30)
        check_promise("version 3" in result.stderr, f"21bc6881 ends with {result.stderr}")
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        actual = [sign_sessions(cluster, ["payment"], message)[0] for message in (b"m", b"other")]
        check_promise(actual == [expected, "conflict"], f"{actual=}")
