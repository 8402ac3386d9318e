"""Clusters in which three replicas of each signer share their reservations."""

import contextlib
import secrets
import tomllib
import urllib.error
import urllib.request

from support.api import count_answers, send_long_request, verify_signature
from support.assertions import check_promise, require
from support.channels import build_completion, count_states, reserve_nonces
from support.cluster import Cluster, write_topology
from support.commands import run_command
from support.concurrency import start_thread, wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import get_process, is_ready, read_metric, reload_process
from support.tcp_proxy import TcpProxy, parse_port

TABLE_OPTIONS = ("--allow-counterparty", "--signer-replicas", 3)


def create_table_cluster(*options):
    """Return a cluster with the tree `t` of the signer `a` and the group `g` of `b` and `c`."""
    topology = write_topology(list("abc"), {"g": ["b", "c"]}, {"t": ["a", "g"]})
    return Cluster(topology, *TABLE_OPTIONS, "--group-replicas", 2, *options)


def get_first_witness(cluster, signer):
    witnesses = tomllib.loads(get_config_path(signer).read_text())["witnesses"]
    return get_process(cluster, witnesses[0]["name"])


def count_table_members(signer):
    """Return 0 for a process that does not answer."""
    with contextlib.suppress(OSError):
        return read_metric(signer, "nestsig_signer_table_members")
    return 0


def read_readiness(process):
    """Return the body of `/ready`, which is empty while the process does not answer."""
    try:
        url = process["metrics_url"].replace("/metrics", "/ready")
        return urllib.request.urlopen(url, timeout=1).read().decode()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError:
        return ""


def wait_until_ready(processes):
    """A process that does not become ready breaks a promise, since its peers are running."""

    def list_unready():
        return [f"{p['name']}.{p['replica']}" for p in processes if not is_ready(p)]

    check_promise(wait_until(lambda: not list_unready(), 20), f"not ready: {list_unready()}")


def wait_for_members(signers, count=3):
    def list_counts():
        return list(map(count_table_members, signers))

    is_reached = wait_until(lambda: set(list_counts()) == {count}, 20)
    check_promise(is_reached, f"expected {count} members at each replica, got {list_counts()}")


def run_cordon(*processes, command="cordon", options=()):
    return run_command(command, *options, "--config", *map(get_config_path, processes))


def insert_replica_proxies(replicas):
    """Route the links between `replicas` through proxies. Return them by (sender, receiver)."""
    proxies = {}
    for sender in replicas:
        for receiver in (replica for replica in replicas if replica is not sender):
            address = get_listen_address(receiver)
            proxy = proxies[sender["replica"], receiver["replica"]] = TcpProxy(parse_port(address))
            replace_text(get_config_path(sender), f'"{address}"', f'"{proxy.address}"')
        require(reload_process(sender), "the reload with the proxies' addresses failed")
    is_routed = wait_until(lambda: all(proxy.sockets for proxy in proxies.values()), 15)
    check_promise(is_routed, "a replica does not dial the address that it has reloaded")
    wait_for_members(replicas)
    return proxies


class Reservations:
    """Reservations in the tree `t`, which its methods use up."""

    def __init__(self, cluster, count):
        self.cluster, prefix = cluster, secrets.token_hex(4)
        self.unused = reserve_nonces(cluster, "t", [f"{prefix}-{index}" for index in range(count)])

    def start_session(self):
        """Send one call for the next reservation. Return a function that waits for its answer."""
        nonce_id, reservation = self.unused.popitem()
        body, output_key = build_completion("t", 1, nonce_id, reservation)

        def run_session():
            path = f"/v1/counterparty-sessions/{nonce_id}"
            answer = send_long_request(self.cluster, "PUT", path, body)
            is_valid = verify_signature(output_key, bytes.fromhex(body["message"]), answer)
            return answer if is_valid or "error" in answer else {"state": "invalid signature"}

        return start_thread(run_session)

    def run_sessions(self, count):
        return count_answers(join() for join in [self.start_session() for _ in range(count)])

    def check_signing(self, count, situation):
        """Each of `count` sessions is signed by its first call, within the default 2 s."""
        answers = self.run_sessions(count)
        check_promise(answers == {"signed": count}, f"{situation}: {answers}")

    def check_states(self, expected, situation):
        """All unused reservations reach the state `expected`, from no other than `unknown`."""
        states = {}

        def has_settled():
            nonlocal states
            states = count_states(self.cluster, list(self.unused))
            return not set(states) & {"unknown", "at_risk", "outcome_unknown"}

        wait_until(has_settled, 20)
        check_promise(states == {expected: len(self.unused)}, f"{situation}: {dict(states)}")
