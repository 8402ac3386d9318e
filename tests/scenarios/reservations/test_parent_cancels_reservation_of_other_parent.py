"""Expected: a group cannot cancel another parent's reservations at a child that they share.

The group `outer` and the coordinator are both parents of the group `shared`, which has two
replicas. The owner of `outer` also runs the example device `a` in the coordinator's other tree, and
logs the attempt IDs of its Commits. A link with the certificate of `outer` sends both replicas a
Cancel for each. With `--control`, the Cancels have other attempt IDs.
"""

import itertools
import secrets
import time
import types
from pathlib import Path

from support import devices
from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import complete_session, count_states, create_completion, reserve_nonces
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.config import get_listen_address
from support.identities import load_tls_context
from support.parent_link import CANCEL, Link
from support.processes import get_process
from support.tcp_proxy import parse_port

RESERVATION_COUNT = 10
LOGGING_DEVICE = """
import pathlib, runpy, sys
script, log = sys.argv.pop(1), open(sys.argv.pop(1), "a", buffering=1)
sys.path.insert(0, str(pathlib.Path(script).parent))
import link
handle_commit = link.Link.handle_commit
def log_commit(self, header, **fields):
    if fields["is_reserved"]:
        print(header.attempt_id.hex(), file=log)
    handle_commit(self, header, **fields)
link.Link.handle_commit = log_commit
runpy.run_path(script, run_name="__main__")
"""


@known_issue
def test_parent_cancels_reservation_of_other_parent():
    groups = {"shared": ["c", "d"], "outer": ["e", "shared"]}
    topology = write_topology(list("abcde"), groups, {"t": ["a", "shared"], "u": ["b", "outer"]})
    with Cluster(topology, "--allow-counterparty", "--group-replicas", 2) as cluster:
        device, log_path = get_process(cluster, "a"), Path(cluster.directory.name) / "attempts"
        python, _, script = devices.DEVICE_COMMAND
        devices.DEVICE_COMMAND = [python, "-Bc", LOGGING_DEVICE, script, str(log_path)]
        devices.replace_with_device(cluster, device)
        cluster.wait_until_signing("t")
        nonce_ids = [f"n{index}" for index in range(RESERVATION_COUNT)]
        reservations = reserve_nonces(cluster, "t", nonce_ids)
        require(count_states(cluster, nonce_ids) == {"live": RESERVATION_COUNT}, "not all are live")
        attempt_ids = [
            secrets.token_bytes(16) if IS_CONTROL else bytes.fromhex(line)
            for line in log_path.read_text().split()
        ]
        require(len(attempt_ids) >= RESERVATION_COUNT, "the device has logged too few attempts")

        tls = load_tls_context(Path(get_process(cluster, "outer")["data_dir"]))
        tls.set_alpn_protocols(["nestsig-link/1"])
        parent = types.SimpleNamespace(
            name="shared",
            tls=tls,
            tree_key=cluster.compute_node_key("outer"),
            request_ids=itertools.count(1),
        )
        for replica in cluster.find_processes("group", "shared"):
            with Link(parent, parse_port(get_listen_address(replica)), 2) as link:
                link.unsent += b"".join(bytes([CANCEL]) + each for each in attempt_ids)
                link.exchange_records([], None)
                time.sleep(0.5)
        has_loss = wait_until(lambda: count_states(cluster, nonce_ids)["lost"], 3)
        states = count_states(cluster, nonce_ids)
        body = create_completion(reservations["n0"], "n0")
        answer = describe_answer(complete_session(cluster, "session", body))
        check_promise(not has_loss, f"the states are {states}, and a session answers {answer}")
