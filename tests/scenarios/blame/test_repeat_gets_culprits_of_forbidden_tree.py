"""Expected: the error of a client that may use only tree `u` names no node of tree `t`.

S3: `trees` restricts every call. F4: culprits name the faulty node. Two clients use one session ID
at the same time, for different trees, and a leaf of `t` is slow. With `--control`, their IDs
differ.
"""

import threading
import time

from support.api import describe_answer, sign_as
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import append_text, get_config_path
from support.identities import create_client_tls
from support.processes import reload_process


def test_repeat_gets_culprits_of_forbidden_tree():
    with Cluster(
        write_topology(
            ["a", "b", "c", "d", "e"], {"vault": ["a", "b"]}, {"t": ["vault", "c"], "u": ["d", "e"]}
        )
    ) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        append_text(
            get_config_path(coordinator),
            '\n[[clients]]\nname = "other"\ntrees = ["u"]\ncalls = ["sign"]\n',
        )
        require(reload_process(coordinator), "the client is invalid")
        tls = create_client_tls(cluster, "other")
        cluster.inject_fault("a", "hold", "--probability", 1, "--delay-ms", 5000)
        cluster.inject_fault("d", "hold", "--probability", 1, "--delay-ms", 20)
        answers = []
        for index, timeout_ms in enumerate((1750, 1800, 1850)):
            thread = threading.Thread(target=cluster.sign, args=(f"payment-{index}", "t", b"first"))
            thread.start()
            time.sleep(0.1)
            answers.append(
                describe_answer(
                    sign_as(
                        cluster,
                        tls,
                        f"{'other' if IS_CONTROL else 'payment'}-{index}",
                        "u",
                        timeout_ms=timeout_ms,
                    )
                )
            )
            thread.join()
    check_promise(
        not any("vault" in answer for answer in answers),
        f"sessions of tree `u` (signers d, e) answered {answers}",
    )
