"""Fault: a setting names a state file in a directory that does not exist. A witness then exits at
its next start, and a coordinator loses what it writes there.

Expected: `config check` fails and names the setting. With `--control`, the directory exists, and
it succeeds.
"""

import pytest

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.processes import get_process


@pytest.mark.parametrize(
    ("node", "setting", "file_name"),
    [
        ("coordinator", "tree_history_file", "trees.jsonl"),
        ("store-witness-1", "checkpoint_file", "stores.checkpoints"),
    ],
)
def test_config_check_accepts_unusable_state_file(node, setting, file_name):
    with create_two_signer_cluster() as cluster:
        config_path = get_config_path(get_process(cluster, node))
        config_path.write_text(f'{setting} = "state/{file_name}"\n' + config_path.read_text())
        if IS_CONTROL:
            config_path.with_name("state").mkdir()
        status, output = run_command("config", "check", config_path)
    is_reported = status != 0 and setting in output
    check_promise(status == 0 if IS_CONTROL else is_reported, f"exit status {status}: {output}")
