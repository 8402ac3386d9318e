"""The TLS keys and configurations of three replicas that share reservations change while they run.

Expected: a rotated key keeps its replica in the table, and a revoked one cuts it off. Removing
`[replication]` takes effect only on a restart, and `freeze` still reaches every replica. With
`--control`, nothing changes.
"""

import re
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, read_metric, reload_config, reload_process, restart_with_log
from support.tables import Reservations, create_table_cluster, wait_for_members, wait_until_ready


def rotate_key(cluster, replica):
    directory, ca_directory = Path(replica["data_dir"]), cluster.cluster_file.parent / "ca"
    certificate = Path(cluster.directory.name) / "rotated.crt"
    run_setup_command("certificate", "request", "--dir", directory, "--new-key")
    request = ("--request", directory / "tls.csr", "--output", certificate)
    run_setup_command("ca", "issue", "--dir", ca_directory, "--name", replica["name"], *request)
    run_setup_command("certificate", "install", "--dir", directory, "--certificate", certificate)
    require(reload_process(replica), "the new certificate is invalid")


def test_replica_links_ignore_access_changes() -> None:
    with create_table_cluster() as cluster:
        first, second, third = replicas = cluster.find_processes("signer", "a")
        reservations = Reservations(cluster, 20)
        if not IS_CONTROL:
            for replica in (first, second):
                certificate = Path(third["data_dir"]) / "tls.crt"
                arguments = ("--dir", replica["data_dir"], "--certificate", certificate)
                run_setup_command("certificate", "revoke", *arguments)
                require(reload_process(replica), "the revocation is invalid")
            wait_for_members([first, second], 2)
            check_promise(wait_until(lambda: not is_ready(third), 15), "a revoked replica is ready")
            rotate_key(cluster, third)
            wait_for_members(replicas)

            text = get_config_path(first).read_text()
            without_table = re.sub(r"(?s)\[replication\].*?(?=\[\[witnesses\]\])", "", text)
            require("replication" not in without_table, "the table is still configured")
            check_promise(reload_config(first, without_table), "the reload failed")
            cluster.kill_process(second)
            reservations.check_signing(10, "with the rotated and the reloaded replica")
            restart_with_log(cluster, second)
            wait_until_ready(replicas)
        reservations.check_states("live", "after all changes")

        status, output = run_command("freeze", "--config", get_config_path(first))
        frozen_count = sum(read_metric(replica, "nestsig_signer_frozen") for replica in replicas)
        check_promise((status, frozen_count) == (0, 3), output)
        answers = reservations.run_sessions(5)
        check_promise("signed" not in answers, f"the frozen signer signs: {answers}")
