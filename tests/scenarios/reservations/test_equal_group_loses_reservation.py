"""Expected: the session is signed, or it is rejected and the nonce still signs in `t`. No healthy
signer is named for a loss.

Trigger: two groups have the same children, so the trees `t` and `alias` above them have one key. A
client reserves a nonce in `t`, and names `alias` in its session. No process fails. With `--control`
both trees have the same group.
"""

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.channels import complete_session, create_completions
from support.cluster import Cluster, write_topology


@known_issue
def test_equal_group_loses_reservation() -> None:
    groups = {name: ["b", "c"] for name in ("g" if IS_CONTROL else "gh")}
    trees = {"t": ["a", "g"], "alias": ["a", "g" if IS_CONTROL else "h"]}
    with Cluster(write_topology(list("abc"), groups, trees), "--allow-counterparty") as cluster:
        cluster.wait_until_signing("alias")
        [body] = create_completions(cluster, 1)
        answers = [describe_answer(complete_session(cluster, "first", body | {"tree": "alias"}))]
        if answers != ["signed"]:
            answers.append(describe_answer(complete_session(cluster, "second", body)))
        check_promise(answers[-1] == "signed", f"in `alias`, and then in `t`: {answers}")
