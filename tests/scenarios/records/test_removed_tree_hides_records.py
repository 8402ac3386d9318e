"""Expected: a client's records outlive their tree, and only a repeat gets a recorded answer.

A reload removes the tree from `[trees]` and names it in the client's `removed_trees`, and a restart
follows. With `--control`, the tree stays.
"""

import re

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, record_trees
from support.processes import reload_config, restart_and_wait

CLIENT_TREES = 'trees = ["t"]\nremoved_trees = ["old"]\n'


def test_removed_tree_hides_records():
    topology = write_topology(["a", "b", "c"], {}, {"old": ["a", "b", "c"], "t": ["a", "b"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")

        def sign(session_id, **fields):
            body = {"tree": "old", "message": "00", "channel": 1, **fields}
            return cluster.send_request("PUT", f"/v1/sessions/{session_id}", body)

        def reserve(nonce_id, channel=1):
            body = {"tree": "old", "channel": channel}
            return cluster.send_request("PUT", f"/v1/nonces/{nonce_id}", body)

        def check_records(**fields):
            answers = [sign("kept", **fields), cluster.send_request("GET", "/v1/sessions/kept")]
            check_promise(answers == [session] * 2, f"the repeat and the lookup answer {answers}")
            check_promise(reserve("nonce") == reservation, f"the nonce is {reserve('nonce')}")
            answers = [sign("erased"), sign("kept", message="01"), reserve("nonce", 2)]
            codes = [get_error_code(answer) for answer in answers]
            check_promise(codes == ["erased", "conflict", "conflict"], f"the answers are {answers}")

        session, reservation = sign("kept"), reserve("nonce")
        require("signature" in session and "signature" in sign("erased"), "no signature")
        require("error" not in reservation, f"the reservation answers {reservation}")
        text = get_config_path(coordinator).read_text()
        if not IS_CONTROL:
            text = re.sub(r"(?m)^old = .*\n", "", text)
            text = text.replace("[[clients]]\n", "[[clients]]\n" + CLIENT_TREES)
        require(reload_config(coordinator, text), "the reload failed")
        answer = cluster.send_request("DELETE", "/v1/sessions/erased")
        check_promise("error" not in answer, f"the erasure answers {answer}")
        check_records()
        answer = sign("kept", channel=2)
        check_promise(get_error_code(answer) == "conflict", f"another channel gets {answer}")

        restart_and_wait(cluster, coordinator)
        check_records(expected_public_key=session["public_key"])
        codes = [get_error_code(answer) for answer in (sign("new"), reserve("new"))]
        check_promise(IS_CONTROL or codes == ["invalid_request"] * 2, f"new IDs answer {codes}")
        if not IS_CONTROL:
            text = re.sub(r"(?m)^t = .*\n", 't = ["a", "b"]\nold = ["a", "c"]\n', text)
            text = text.replace(CLIENT_TREES, "")
            record_trees(get_config_path(coordinator), text)
            require(reload_config(coordinator, text), "the second reload failed")
        answer = sign("kept", expected_public_key=session["public_key"])
        check_promise(answer == session, f"with other children, the repeat answers {answer}")
