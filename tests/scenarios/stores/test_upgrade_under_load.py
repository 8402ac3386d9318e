"""A cluster of 21bc6881 (from NESTSIG_RELEASED_DIR) follows the changelog's steps under load.

Expected: it signs after every step, every answered session keeps its signature, an erased one stays
erased, and a reservation outlives the coordinators' upgrade. The earlier release then refuses the
store. With `--control`, nothing is upgraded.
"""

import collections
import concurrent.futures
import contextlib
import re
import secrets
import shutil
import tempfile
import threading
from pathlib import Path

import pytest

from support.api import describe_answer, get_error_code, verify_signature
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completion, reserve_nonce
from support.cluster import Cluster, write_small_topology
from support.commands import BINARY, find_release, run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.postgres import start_server, write_url_file
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process
from support.store_witnesses import create_store_witness

pytestmark = pytest.mark.under_load

CLIENT_COUNT = 6
SESSIONS_PER_STEP = 30


class Load:
    """Clients that repeat each session until it has a final answer."""

    def __init__(self, cluster, stack):
        self.cluster, self.answers, self.stop = cluster, {}, threading.Event()
        self.pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT))
        stack.callback(self.stop.set)
        self.clients = [self.pool.submit(self.run_client, i) for i in range(CLIENT_COUNT)]

    def send_session(self, session_id, client_index):
        coordinator = client_index % len(self.cluster.info["coordinators"])
        return self.cluster.sign(session_id, "t", session_id.encode(), coordinator)

    def run_client(self, client_index):
        session_id = secrets.token_hex(16)
        while not self.stop.wait(0.01):
            answer = self.send_session(session_id, client_index)
            if get_error_code(answer) not in ("transport", "overloaded", "outcome_unknown"):
                self.answers[session_id] = answer
                session_id = secrets.token_hex(16)

    def count_signatures(self):
        return sum("signature" in answer for answer in list(self.answers.values()))

    def wait_for_signatures(self, step):
        expected = self.count_signatures() + SESSIONS_PER_STEP
        is_signing = wait_until(lambda: self.count_signatures() >= expected, 30)
        check_promise(is_signing, f"the cluster does not sign after {step}")

    def check_answers(self):
        self.stop.set()
        for client in self.clients:
            client.result()
        counts = collections.Counter(map(describe_answer, self.answers.values()))
        public_key = self.cluster.compute_public_key("t")
        check_promise(counts.keys() == {"signed"}, f"the final answers are {counts}")

        def check_answer(index, session_id):
            expected = self.answers[session_id]
            coordinator = index % len(self.cluster.info["coordinators"])
            actual = self.cluster.send_request(
                "GET", f"/v1/sessions/{session_id}", None, coordinator
            )
            check_promise(
                verify_signature(public_key, session_id.encode(), actual)
                and actual["signature"] == expected["signature"],
                f"{session_id} answered {expected}, and now {actual}",
            )

        list(self.pool.map(check_answer, range(len(self.answers)), self.answers))


def start_processes(cluster, processes):
    for process in processes:
        restart_with_log(cluster, process)
    is_started = wait_until(lambda: all(map(is_ready, processes)), 30)
    check_promise(is_started, f"not ready: {read_log_tail(processes[0])}")


def move_to_postgres(cluster, stack):
    """Restart the coordinators, as they are, on a new store. The children forget the first one."""
    root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    shutil.chown(root, "postgres")
    port, _ = start_server(cluster, stack, root / "primary")
    coordinators = cluster.find_processes("coordinator")
    children = cluster.find_processes("signer") + cluster.find_processes("group")
    for process in coordinators + children:
        stop_process(process)
        for name in ("store.bookmark", "config.bookmarks"):
            Path(process["data_dir"], name).unlink(missing_ok=True)
    store = '[store]\nkind = "postgres"\nurl_file = "postgres.url"\nfailover_is_fenced = true\n'
    for coordinator in coordinators:
        write_url_file(coordinator, [port])
        path = get_config_path(coordinator)
        text = re.sub(r"(?ms)^\[\[?store[].].*?(?=^\[|\Z)", "", path.read_text())
        path.write_text(f'bookmark_file = "store.bookmark"\n{text}\n{store}')
    command = [coordinators[0]["command"][0], "store", "init", "--config", path]
    require(cluster.spawn(command).wait() == 0, "store init failed")
    start_processes(cluster, children + coordinators)
    return port


def upgrade_one_at_a_time(cluster, load, role):
    for process in cluster.find_processes(role):
        stop_process(process)
        if not IS_CONTROL:
            process["command"][0] = BINARY
        if not IS_CONTROL and role == "signer":
            replace_text(get_config_path(process), "[node]", "[node]\ntest_cluster = true")
        start_processes(cluster, [process])
        load.wait_for_signatures(f"the upgrade of {process['name']}")


def upgrade_coordinators(cluster, witnesses):
    coordinators = cluster.find_processes("coordinator")
    commands = [
        ["store", "upgrade", "--config", path, "--test-cluster", "--witness", *witnesses]
        for path in map(get_config_path, coordinators)
    ]
    status, output = run_command("config", "check", get_config_path(coordinators[0]))
    check_promise(status and "store upgrade" in output, f"config check says {output!r}")
    check_promise(run_command(*commands[0])[0], "a running coordinator was upgraded")
    for coordinator in coordinators:
        stop_process(coordinator)
        coordinator["command"][0] = BINARY
    for command in 2 * commands:
        run_setup_command(*command)
    start_processes(cluster, coordinators)


def check_downgrade_is_refused(cluster, old_binary, old_config):
    coordinators = cluster.find_processes("coordinator")
    for coordinator in coordinators:
        stop_process(coordinator)
    coordinators[0]["command"][0] = old_binary
    get_config_path(coordinators[0]).write_text(old_config)
    child = restart_with_log(cluster, coordinators[0])
    has_exited = wait_until(lambda: child.poll() is not None, 15)
    log = read_log_tail(coordinators[0], 1)
    check_promise(has_exited and "version" in log, f"the earlier release says {log!r}")


@pytest.mark.skipif(not find_release("21bc6881"), reason="needs an earlier release")
@pytest.mark.parametrize(
    ("store_kind", "coordinator_count"), [("embedded", 1), ("replicated", 3), ("postgres", 2)]
)
def test_upgrade_under_load(store_kind, coordinator_count):
    old_binary = find_release("21bc6881")
    options = ("--allow-counterparty", "--signer-replicas", 2, "--group-replicas", 2)
    cluster = Cluster(write_small_topology(), *options, "--coordinators", coordinator_count)
    cluster.command[0] = old_binary
    with cluster, contextlib.ExitStack() as stack:
        if store_kind == "postgres":
            move_to_postgres(cluster, stack)
        old_config = get_config_path(cluster.find_processes("coordinator")[0]).read_text()
        load = Load(cluster, stack)
        load.wait_for_signatures("its start")
        require("signature" in cluster.sign("erased", "t", b"m"), "no session to erase")
        require("error" not in cluster.send_request("DELETE", "/v1/sessions/erased"), "no erasure")

        upgrade_one_at_a_time(cluster, load, "witness")
        completion = create_completion(reserve_nonce(cluster, "nonce"), "nonce")
        if not IS_CONTROL:
            names = (f"store-witness-{number}" for number in range(1, 5))
            upgrade_coordinators(cluster, [create_store_witness(cluster, name) for name in names])
        load.wait_for_signatures("the upgrade of the coordinators")
        answer = complete_session(cluster, "commitment", completion)
        check_promise(describe_answer(answer) == "signed", f"the reservation answers {answer}")
        # One store has new signers below old groups, and the others the reverse.
        upgrade_one_at_a_time(cluster, load, "signer" if store_kind == "embedded" else "group")
        upgrade_one_at_a_time(cluster, load, "group" if store_kind == "embedded" else "signer")

        load.check_answers()
        answer = cluster.sign("erased", "t", b"m")
        check_promise(get_error_code(answer) == "erased", f"the erased session answers {answer}")
        if not IS_CONTROL:
            check_downgrade_is_refused(cluster, old_binary, old_config)
