"""Expected: a `freeze` that has succeeded outlasts any restore. With `--control` the copy is made
after the change of the witness.

Fault: a freeze is saved only at the current witnesses. A disk from before a witness was replaced
asks the former one, which still serves other signers, and knows neither the freeze nor the change.
"""

import re
import shutil
from pathlib import Path

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path
from support.processes import get_process, reload_config, stop_process


@known_issue
def test_restore_with_former_witness_lifts_freeze():
    with create_two_signer_cluster() as cluster:
        signer = get_process(cluster, "a")
        directory, text = Path(signer["data_dir"]), get_config_path(signer).read_text()
        entries = re.findall(r"(?ms)^\[\[witnesses\]\].*?(?=^\[|\Z)", text)
        require(len(entries) == 2, f"expected 2 witnesses, got {entries}")
        copy = Path(cluster.directory.name) / "copy"
        for index, removed_entry in enumerate(entries):
            require(reload_config(signer, text.replace(removed_entry, "")), "the reload failed")
            require(can_sign(cluster, 10), "the tree does not sign")
            if index == IS_CONTROL:
                shutil.copytree(directory, copy)

        run_setup_command("freeze", "--config", get_config_path(signer))
        stop_process(signer)
        for path in directory.iterdir():
            path.unlink()
        shutil.copytree(copy, directory, dirs_exist_ok=True)
        cluster.restart_process(signer)
        check_promise(
            not can_sign(cluster, 6), "after a successful freeze, the restored signer signs"
        )
