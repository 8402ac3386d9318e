"""Expected: the failure of a coordinator loses no reservation whose holders keep running.

Each of two sites resolves the same host name to its own replica of the signer `a`. The first site's
coordinator reserves a nonce and stops, and a coordinator of the second site queries that nonce.

With `--control`, the sites have different names for their replicas.
"""

import re
import time
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import complete_session, create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import is_ready, restart_with_log, stop_process, wait_for_leader
from support.store_witnesses import start_processes
from support.tcp_proxy import parse_port

# A peer's status is forgotten after 10 s.
OUTAGE_DURATION_S = 14


def start_with_hosts_file(cluster, member):
    script = f'mount --bind {member["data_dir"]}/hosts /etc/hosts && exec "$@"'
    restart_with_log(cluster, member, ["unshare", "--mount", "sh", "-c", script, "sh"])


@known_issue
def test_equal_address_loses_reservation():
    options = "--allow-counterparty", "--coordinators", 3, "--signer-replicas", 2
    with create_two_signer_cluster(*options) as cluster:
        members = issuer, *others = cluster.find_processes("coordinator")
        first, second = cluster.find_processes("signer", "a")
        port = parse_port(get_listen_address(first))
        stop_process(second)
        replace_text(get_config_path(second), get_listen_address(second), f"127.0.0.2:{port}")
        start_processes(cluster, [second])
        for member in members:
            site = 1 if member is issuer else 2
            host = f"signer-{site}" if IS_CONTROL else "signer"
            Path(member["data_dir"], "hosts").write_text(f"127.0.0.{site} {host}\n")
            path = get_config_path(member)
            pattern = rf'addresses = \[.*:{port}".*\]'
            text, count = re.subn(pattern, f'addresses = ["{host}:{port}"]', path.read_text())
            require(count == 1, f"the signer has {count} lists of addresses")
            stop_process(member)
            path.write_text(text)
            start_with_hosts_file(cluster, member)
            wait_for_leader(members)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)

        cluster.kill_process(issuer)
        require(wait_until(lambda: all(map(is_ready, others)), 20), "a member is not ready")
        states = set()
        for _ in range(OUTAGE_DURATION_S * 4):
            states.add(describe_answer(cluster.send_request("GET", "/v1/nonces/n0", None, 1)))
            time.sleep(0.25)
        start_with_hosts_file(cluster, issuer)
        wait_for_leader(members)
        answer = describe_answer(complete_session(cluster, "s0", body))
    check_promise(
        answer == "signed",
        f"no signer has restarted since the reservation, but the second site answers {states}, "
        f"and the session then answers {answer!r}",
    )
