"""Expected: a wrong `counterparty_partial_signature` is `invalid_request`, also in a repeat.

The session's first call has the valid part. With `--control` only its second call has it.
"""

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import complete_session, create_completions
from support.cluster import create_two_signer_cluster

PART_FIELD = "counterparty_partial_signature"


@known_issue
def test_repeat_accepts_invalid_counterparty_part():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [body] = create_completions(cluster, 1)
        if IS_CONTROL:
            complete_session(cluster, "s1", body | {PART_FIELD: None})
        require("signature" in complete_session(cluster, "s1", body), "s1 is not complete")
        answer = describe_answer(complete_session(cluster, "s1", body | {PART_FIELD: "01" * 32}))
        check_promise(answer.startswith("invalid_request"), f"the repeat answers {answer}")
