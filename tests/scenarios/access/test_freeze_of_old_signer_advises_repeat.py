"""Expected: if upgraded witnesses cannot save the freeze of a signer of 21bc6881, `freeze` names
the step after which it succeeds.
"""

import pytest

from support.api import can_sign
from support.assertions import check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, find_release, run_command
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import get_process, restart_and_wait


@pytest.mark.skipif(not find_release("21bc6881"), reason="needs an earlier release")
def test_freeze_of_old_signer_advises_repeat() -> None:
    cluster = create_two_signer_cluster()
    cluster.command[0] = find_release("21bc6881")
    with cluster:
        for witness in cluster.find_processes("witness"):
            witness["command"][0] = BINARY
            restart_and_wait(cluster, witness)
        require(can_sign(cluster, 20), "the upgraded witnesses do not serve the signers")
        signer = get_process(cluster, "a")
        command = ("freeze", "--config", get_config_path(signer))
        status, output = run_command(*command)
        check_promise(status != 0 and "release 21bc6881" in output, output)

        cluster.kill_process(signer)
        replace_text(get_config_path(signer), "[node]\n", "[node]\ntest_cluster = true\n")
        signer["command"][0] = BINARY
        cluster.restart_process(signer)
        check_promise(wait_until(lambda: run_command(*command)[0] == 0, 20), "it still fails")
