"""A repeat names another configured tree or channel than its record, and has the record's key as
`expected_public_key`. No tree is removed or renamed.

Expected: it is rejected, since it does not select that key. In particular, a client does not get a
signature of a tree that its `trees` lacks. With `--control`, the repeats omit the key.
"""

from support.api import describe_answer, sign_as
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import append_text, get_config_path
from support.identities import create_client_tls
from support.processes import reload_process

TOPOLOGY = write_topology(list("abcd"), {}, {"t": ["a", "b"], "vault": ["c", "d"]})


def sign_in_vault(cluster, tls):
    """Record a session of channel 1 in `vault`, and return the further fields of its repeats."""
    session = sign_as(cluster, tls, "sweep", "vault", channel=1)
    require("signature" in session, f"the session answers {session}")
    return {} if IS_CONTROL else {"expected_public_key": session["public_key"]}


def test_expected_key_bypasses_tree_access():
    with Cluster(TOPOLOGY) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        append_text(
            get_config_path(coordinator),
            '\n[[clients]]\nname = "treasury"\ncalls = ["sign"]\n'
            '\n[[clients]]\nname = "shop"\ncalls = ["sign", "get-session"]\n'
            'trees = ["t"]\nread_records_of = ["treasury"]\n',
        )
        require(reload_process(coordinator), "the reload failed")
        fields = sign_in_vault(cluster, create_client_tls(cluster, "treasury"))
        tls = create_client_tls(cluster, "shop")
        refusals = [
            describe_answer(cluster.send_request("GET", "/v1/sessions/sweep", tls=tls)),
            describe_answer(sign_as(cluster, tls, "sweep", "vault", channel=1, **fields)),
        ]
        require(refusals == ["unauthorized"] * 2, f"the lookup and the repeat answer {refusals}")
        answer = sign_as(cluster, tls, "sweep", "t", **fields)
    check_promise("error" in answer, f"a client without access to `vault` got {answer}")


def test_expected_key_replaces_selected_key():
    with Cluster(TOPOLOGY) as cluster:
        fields = sign_in_vault(cluster, cluster.tls)
        answers = [
            describe_answer(sign_as(cluster, cluster.tls, "sweep", tree, **selector, **fields))
            for tree, selector in (
                ("vault", {"channel": 2}),
                ("vault", {"channel": 1, "taproot": "bip86"}),
                ("t", {"channel": 1}),
            )
        ]
    check_promise("signed" not in answers, f"requests for three other keys answer {answers}")
