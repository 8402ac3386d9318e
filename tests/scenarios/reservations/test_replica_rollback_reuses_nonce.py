"""A parent sends different requests for the same reserved nonces to the three replicas of a signer.
In each round, one replica signs while a second is cut off. It is then killed, rolled back or
cloned, and its successor meets only the replica that has missed those bindings. The snapshots are
invisible to the process. Some rounds also restart a witness or another replica.

Expected: the captures show one partial signature per public nonce, over all processes. The same
check fails if the witness is rolled back too, which docs/security.md excludes. NESTSIG_FAULT_COUNT
and NESTSIG_FAULT_SEED replace the number of rounds and their seed. With `--control`, only the
requests conflict.
"""

import collections
import contextlib
import os
import random
import secrets
import signal
import sys
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import start_thread, wait_until
from support.config import get_listen_address
from support.parent_link import PARTIAL_SIGNATURE, Parent, read_captured_replies
from support.processes import get_process, is_ready, stop_process
from support.tables import (
    TABLE_OPTIONS,
    count_table_members,
    get_first_witness,
    insert_replica_proxies,
    wait_until_ready,
)
from support.tcp_proxy import parse_port

pytestmark = pytest.mark.under_load

FAULT_COUNT = int(os.environ.get("NESTSIG_FAULT_COUNT", 9))
FAULTS = ("kill", "rollback", "clone")
NONCES_PER_REPLICA = 4
CLONE_PORT_OFFSET = 5000
# For a request that must succeed, and for one that may get no answer.
LONG_TIMEOUT_S, SHORT_TIMEOUT_S = 5, 0.15


def get_port(process):
    return parse_port(get_listen_address(process))


def end_process(pid):
    os.kill(pid, signal.SIGKILL)
    with contextlib.suppress(ChildProcessError):
        os.waitpid(pid, 0)


def resume_copy(process, copy_pid):
    process["pid"] = copy_pid
    os.kill(copy_pid, signal.SIGRTMIN + 2)


class Experiment:
    def __init__(self, cluster):
        self.cluster, self.directory = cluster, Path(cluster.directory.name)
        self.random = random.Random(int(os.environ.get("NESTSIG_FAULT_SEED", 1)))
        self.parent, self.replicas = Parent(cluster, "a"), cluster.find_processes("signer", "a")
        self.witnesses = [get_first_witness(cluster, replica) for replica in self.replicas]
        self.environment = os.environ | {
            "LD_PRELOAD": str(compile_preload("machine_clone")),
            "WORKLOAD_SNAPSHOT_PID": str(self.directory / "snapshot.pid"),
            "NESTSIG_CAPTURE_DIR": str(self.directory / "captures"),
        }
        self.counts, self.earlier_reservations = collections.Counter(), []
        for process in [
            get_process(cluster, "coordinator"),
            *cluster.find_processes("signer", "b"),
        ]:
            cluster.kill_process(process)
        for process in self.witnesses + self.replicas:
            stop_process(process, signal.SIGKILL)
            self.start_process(process)
        wait_until_ready(self.replicas)
        self.proxies = insert_replica_proxies(self.replicas)

    def start_process(self, process):
        with open(Path(process["data_dir"]) / "process.log", "a") as log:
            process["pid"] = self.cluster.spawn(
                process["command"], log, log, env=self.environment
            ).pid

    def restart_process(self, process):
        end_process(process["pid"])
        self.start_process(process)

    def take_snapshot(self, process):
        """Return the process ID of a suspended copy."""
        path = self.directory / "snapshot.pid"
        path.unlink(missing_ok=True)
        os.kill(process["pid"], signal.SIGRTMIN + 1)
        is_taken = wait_until(lambda: path.exists() and path.stat().st_size, 10, 0.005)
        require(is_taken, "no snapshot was taken")
        pid = int.from_bytes(path.read_bytes(), sys.byteorder)
        status = Path(f"/proc/{pid}/wchan")
        wait_until(lambda: "sigtimedwait" in status.read_text(), 0.5, 0.005)
        return pid

    def isolate_replica(self, index, mode):
        """Apply `mode` to the links of the replica `index`, and restore all others."""
        for pair in sorted(self.proxies, key=lambda pair: index not in pair):
            proxy, new_mode = self.proxies[pair], mode if index in pair else "forward"
            # A stalled connection would deliver what its receiver is meant to miss.
            if proxy.mode == "stall" and index is not None:
                proxy.set_mode("drop")
            proxy.set_mode(new_mode)

    def create_requests(self, reservations):
        """Half of the requests differ from others only in their nonces."""
        messages = [bytes(32), secrets.token_bytes(32)]
        return {
            each: self.parent.create_request(each, self.random.choice(messages))
            for each in reservations
        }

    def send_everywhere(self, ports, reservations, requests=None):
        """Send `requests`, or else different ones, to each of `ports` at the same time."""
        joins = [
            start_thread(
                self.parent.request_signatures,
                port,
                requests or self.create_requests(reservations),
                SHORT_TIMEOUT_S,
            )
            for port in ports
        ]
        return sum(join() for join in joins)

    def run_round(self, fault, rolls_back_witness=False):
        victim, informed, uninformed = self.random.sample(self.replicas, 3)
        witness, ports = self.witnesses[victim["replica"]], list(map(get_port, self.replicas))
        reservations = [
            each
            for port in ports
            for each in self.parent.reserve_nonces(port, NONCES_PER_REPLICA, LONG_TIMEOUT_S)
        ]
        check_promise(len(reservations) == 3 * NONCES_PER_REPLICA, "a reservation failed")
        self.random.shuffle(reservations)
        first_requests = self.create_requests(reservations[:8])
        # Some replicas have the secret nonces in memory before the fault.
        for port in self.random.sample(ports, self.random.randrange(4)):
            self.parent.request_signatures(port, dict.fromkeys(reservations), SHORT_TIMEOUT_S)

        self.isolate_replica(uninformed["replica"], self.random.choice(["drop", "stall"]))
        copy_pid = self.take_snapshot(victim) if fault in ("rollback", "clone") else None
        witness_pid = self.take_snapshot(witness) if rolls_back_witness else None
        self.counts["signatures before a fault"] += self.parent.request_signatures(
            get_port(victim), first_requests, LONG_TIMEOUT_S
        )

        self.isolate_replica(informed["replica"], "drop")
        redirected = self.proxies[uninformed["replica"], victim["replica"]]
        extra_fault = self.random.choice(
            [None] * 5 + [witness, informed, self.random.choice(self.witnesses)]
        )
        if fault == "clone":
            os.kill(copy_pid, signal.SIGRTMIN + 2)
            ports.append(get_port(victim) - CLONE_PORT_OFFSET)
            redirected.server_port = ports[-1]
            redirected.close_connections()
        elif fault == "rollback":
            end_process(victim["pid"])
            if rolls_back_witness:
                end_process(witness["pid"])
                resume_copy(witness, witness_pid)
            resume_copy(victim, copy_pid)
        elif fault == "kill":
            self.restart_process(victim)
        if fault and extra_fault and not rolls_back_witness:
            self.restart_process(extra_fault)
            self.counts["further restarts"] += 1
        self.counts[fault] += 1
        for _ in range(20 if rolls_back_witness else 2):
            self.send_everywhere(ports, reservations)

        self.isolate_replica(None, "forward")
        self.send_everywhere(ports, reservations)
        if fault == "clone":
            end_process(copy_pid)
            redirected.server_port = get_port(victim)
        self.restore_table(victim)
        self.counts["repeated signatures"] += self.send_everywhere(ports[:3], None, first_requests)
        self.send_everywhere(ports[:3], reservations + self.earlier_reservations)
        # Later reservations reuse these slots.
        self.parent.cancel_reservations(ports[0], self.earlier_reservations, SHORT_TIMEOUT_S)
        self.earlier_reservations = reservations

    def restore_table(self, victim):
        def has_table():
            return all(is_ready(each) and count_table_members(each) == 3 for each in self.replicas)

        # A process that its clone has replaced stays out until it restarts.
        if not wait_until(has_table, 1.5, 0.02):
            self.restart_process(victim)
            self.counts["restarts to rejoin"] += 1
        check_promise(wait_until(has_table, 20, 0.02), "no common table forms")

    def find_reused_nonces(self):
        requests, signatures = collections.defaultdict(set), collections.defaultdict(set)
        for nonce, fields in self.parent.sign_requests.values():
            requests[nonce].add(fields)
        for path in (self.directory / "captures").glob("a.*.capture"):
            for record_type, request_id, signature in read_captured_replies(path):
                if record_type == PARTIAL_SIGNATURE:
                    signatures[self.parent.sign_requests[request_id][0]].add(signature)
                    self.counts["captured signatures"] += 1
        self.counts["requests"] = len(self.parent.sign_requests)
        self.counts["signed nonces"] = len(signatures)
        self.counts["signed nonces with other requests"] = sum(
            len(requests[nonce]) > 1 for nonce in signatures
        )
        print(dict(self.counts))
        require(self.counts["signed nonces with other requests"], "no request met a signed nonce")
        return [nonce for nonce, values in signatures.items() if len(values) > 1]


def test_replica_rollback_reuses_nonce() -> None:
    with create_two_signer_cluster(*TABLE_OPTIONS) as cluster:
        experiment = Experiment(cluster)
        for index in range(FAULT_COUNT):
            experiment.run_round(None if IS_CONTROL else FAULTS[index % len(FAULTS)])
        reused = experiment.find_reused_nonces()
        check_promise(not reused, f"{len(reused)} nonces have several partial signatures")


def test_check_finds_reuse_after_rollback_with_witness() -> None:
    with create_two_signer_cluster(*TABLE_OPTIONS) as cluster:
        experiment = Experiment(cluster)
        experiment.run_round("rollback", rolls_back_witness=True)
        require(experiment.find_reused_nonces(), "the check has missed the planted reuse")
