"""Expected: `freeze` fails while a witness that was removed during its outage has not answered, and
that witness gets the freeze and its end once it returns. Deleting its line also ends the failure.
"""

import pytest

from support.assertions import check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import (
    get_process,
    is_ready,
    read_metric,
    reload_process,
    restart_with_log,
    stop_process,
)
from support.signer_replicas import read_witnesses, write_witnesses


@pytest.mark.parametrize("is_gone", [False, True])
def test_former_witness_follows_freeze(is_gone):
    with create_two_signer_cluster() as cluster:
        cluster.wait_until_signing("t")
        signer = get_process(cluster, "a")
        config_path, (removed, kept) = get_config_path(signer), read_witnesses(signer)
        [witness] = cluster.find_processes("witness", removed["name"])
        stop_process(witness)
        stop_process(signer)
        write_witnesses(signer, [kept])
        restart_with_log(cluster, signer)
        require(wait_until(lambda: is_ready(signer), 15), "the signer is not ready")
        status, output = run_command("freeze", "--config", config_path)
        check_promise(status != 0 and removed["address"] in output, f"status {status}: {output}")

        if is_gone:
            path = config_path.with_suffix(".witnesses")
            lines = path.read_text().splitlines(keepends=True)
            path.write_text("".join(line for line in lines if removed["address"] not in line))
            require(reload_process(signer), "the reload failed")
            run_setup_command("freeze", "--config", config_path)
            return
        restart_with_log(cluster, witness)
        require(wait_until(lambda: is_ready(witness), 15), "the witness is not ready")
        for command, expected in (("freeze", 1), ("unfreeze", 0)):
            run_setup_command(command, "--config", config_path)
            is_equal = wait_until(
                lambda count=expected: (
                    read_metric(witness, "nestsig_witness_frozen_signers") == count
                ),
                15,
            )
            check_promise(is_equal, f"the former witness has missed the {command}")
