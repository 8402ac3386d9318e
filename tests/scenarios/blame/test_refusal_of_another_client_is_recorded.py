"""A request that the signer's policy allows, and that only meets its rate limit, answers
`outcome_unknown` and is signed on a repeat (docs/policy.md, Refusals). Another client's request for
a forbidden channel must not change that.

Trigger: the client `other` asks for a channel outside `policy.channels` while the allowed session
is being retried.
"""

import collections
import threading
import time

from support.api import describe_answer, sign_as
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import append_text, get_config_path
from support.identities import create_client_tls
from support.processes import reload_process, set_policy


def test_refusal_of_another_client_is_recorded():
    with create_two_signer_cluster() as cluster:
        [coordinator], [signer] = (
            cluster.find_processes("coordinator"),
            cluster.find_processes("signer", "a"),
        )
        other_tls = create_client_tls(cluster, "other")
        append_text(
            get_config_path(coordinator),
            '\n[[clients]]\nname = "other"\ncalls = ["sign"]\nid_prefix = "other:"\n',
        )
        require(reload_process(coordinator), "the second client is invalid")
        set_policy(
            signer,
            'kind = "rules"\nchannels = [{ first = 0, last = 9 }]\nmax_signatures_per_second = 1',
        )
        outcomes = collections.Counter()
        for index in range(5):
            time.sleep(1.2)
            require(
                "signature" in sign_as(cluster, None, f"token-{index}", channel=1),
                "the first session was not signed",
            )
            forbidden_call = threading.Timer(
                0.15, sign_as, (cluster, other_tls, f"other:{index}"), {"channel": 500}
            )
            if not IS_CONTROL:
                forbidden_call.start()
            first_answer = sign_as(cluster, None, f"allowed-{index}", channel=2, timeout_ms=600)
            time.sleep(1.2)
            repeat_answer = sign_as(cluster, None, f"allowed-{index}", channel=2)
            outcomes[f"{describe_answer(first_answer)}, then {describe_answer(repeat_answer)}"] += 1
    failed_count = sum(
        count for outcome, count in outcomes.items() if not outcome.endswith("then signed")
    )
    check_promise(
        failed_count == 0,
        f"{failed_count} of 5 allowed sessions can never be signed: {dict(outcomes)}",
    )
