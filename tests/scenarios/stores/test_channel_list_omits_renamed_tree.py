"""A channel holds a reservation. Its tree gets another name in `[trees]`, with the same children
and so the same key, and the operator later prepares to retire it.

Expected (docs/runbook.md, Replacing a signer): `store channels` lists the open channel, since an
empty list says that the tree can be retired. With `--control`, the tree keeps its name.
"""

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import build_completion, complete_session, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path, replace_text
from support.processes import reload_process


@known_issue
def test_channel_list_omits_renamed_tree() -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, tree = get_config_path(coordinator), "t" if IS_CONTROL else "renamed"
        reservation = reserve_nonce(cluster, "idle")
        require("public_nonce" in reservation, f"the reservation answers {reservation}")
        replace_text(config_path, "\nt = [", f"\n{tree} = [")
        require(reload_process(coordinator), "the reload failed")

        status, output = run_command("store", "channels", "--config", config_path, "--tree", tree)
        body, _ = build_completion(tree, 1, "idle", reservation)
        outcome = describe_answer(complete_session(cluster, "update", body))
        require(outcome == "signed", f"the channel's next update answers {outcome}")
    check_promise(
        status != 0 or '"channel":1' in output,
        f"expected channel 1 or an error, got exit status 0 and {output!r}",
    )
