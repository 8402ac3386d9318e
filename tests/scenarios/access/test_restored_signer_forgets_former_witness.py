"""Expected: a `freeze` that has succeeded outlasts the restore of any backup, because the witnesses
"that the replica has used before" get it too.

Trigger: after a change of its witness, the signer is rebuilt from its current backup. It is then
frozen, and restored from the earlier backup. With `--control` it keeps its disk until the freeze.
"""

import shutil
from pathlib import Path

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import get_process, reload_process, restart_with_log, stop_process
from support.signer_replicas import read_witnesses, write_witnesses


def test_restored_signer_forgets_former_witness():
    with create_two_signer_cluster() as cluster:
        signer, root = get_process(cluster, "a"), Path(cluster.directory.name)
        passphrase_path = root / "passphrase"
        passphrase_path.write_text("passphrase\n")
        passphrase_path.chmod(0o600)

        def run_backup(command, name, *options):
            run_setup_command(
                *("backup", command, "--dir", signer["data_dir"], "--file", root / name),
                *("--backup-passphrase-file", passphrase_path, *options),
            )

        def restore_on_new_machine(name):
            stop_process(signer)
            shutil.rmtree(signer["data_dir"])
            signer["data_dir"] = str(root / f"restored-{name}")
            run_backup("restore", name, "--identity-file", root / "identity.key")
            signer["command"][-1] = get_config_path(signer)
            restart_with_log(cluster, signer)

        for name, witness in zip(("earlier", "current"), read_witnesses(signer), strict=True):
            write_witnesses(signer, [witness])
            require(reload_process(signer) and can_sign(cluster, 10), "the tree does not sign")
            run_backup("create", name)
        path = get_config_path(signer).with_suffix(".witnesses")
        is_notified = wait_until(lambda: '"is_notified":true' in path.read_text(), 15)
        require(is_notified, "the former witness has not saved its removal")
        if not IS_CONTROL:
            restore_on_new_machine("current")
            require(can_sign(cluster, 20), "the restored signer does not sign")
        run_setup_command("freeze", "--config", get_config_path(signer))
        restore_on_new_machine("earlier")
        check_promise(not can_sign(cluster, 8), "after a successful freeze, the signer signs")
