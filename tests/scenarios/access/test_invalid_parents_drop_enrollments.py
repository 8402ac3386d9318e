"""After SIGHUP with an invalid file, a signer keeps its previous settings, except those that are
valid by themselves (docs/operations.md, Reloading). An enrollment may omit `parent` while the node
has one parent (docs/configuration.md, Enrollments). An invalid `parents` must therefore not remove
such enrollments, which fails sessions permanently.

Trigger: `parents` gets a malformed second name. The control adds an unknown field instead.
"""

import collections
from pathlib import Path

from support.api import describe_answer, sign_as
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, replace_text
from support.processes import reload_process


def test_invalid_parents_drop_enrollments():
    with create_two_signer_cluster() as cluster:
        [signer] = cluster.find_processes("signer", "a")
        replace_text(Path(signer["data_dir"]) / "enrollments.jsonl", '"parent":"coordinator",', "")
        require(
            reload_process(signer) and "signature" in sign_as(cluster, None, "before"),
            "an enrollment without parent is refused",
        )
        invalid_text = (
            'parents = ["coordinator"]\nunknown_field = 1'
            if IS_CONTROL
            else 'parents = ["coordinator", "desk.eu"]'
        )
        replace_text(get_config_path(signer), 'parents = ["coordinator"]', invalid_text)
        require(not reload_process(signer), "the file is valid")
        outcomes = collections.Counter(
            describe_answer(sign_as(cluster, None, f"after-{index}")) for index in range(5)
        )
    check_promise(outcomes["signed"] == 5, f"sessions after the failed reload: {dict(outcomes)}")
