"""Fault: a reload that changes the approver's address refuses the finished signatures that wait for
the witness, which loses their reserved nonces.

Expected: every session is signed. With `--control` the reloads change `policy.timeout_ms` instead.
"""

import collections
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api import describe_answer
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import build_completion, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, replace_text
from support.processes import reload_process, set_policy
from support.tcp_proxy import TcpProxy

pytestmark = pytest.mark.under_load


def create_proxy(address: str) -> TcpProxy:
    return TcpProxy(int(address.rpartition(":")[2]))


def test_changed_approver_loses_reserved_nonces():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [signer] = cluster.find_processes("signer", "a")
        config = get_config_path(signer)
        addresses = [
            witness["address"] for witness in tomllib.loads(config.read_text())["witnesses"]
        ]
        for address in addresses:
            proxy = create_proxy(address)
            proxy.one_way_delay_s = 0.02
            replace_text(config, address, proxy.address)
        server, policy = start_approver(cluster, lambda _: True)
        set_policy(signer, policy + "\ntimeout_ms = 1000")
        cluster.wait_until_signing("t")
        address = tomllib.loads(policy)["address"]
        values = (
            ["timeout_ms = 1000", "timeout_ms = 1100"]
            if IS_CONTROL
            else [address, create_proxy(address).address]
        )
        reservations = reserve_nonces(cluster, "t", [f"nonce-{index}" for index in range(600)])
        bodies = [build_completion("t", 1, *item)[0] for item in reservations.items()]
        answers = ThreadPoolExecutor(8).map(
            lambda body: cluster.send_request(
                "PUT", f"/v1/counterparty-sessions/{body['nonce_id']}", body
            ),
            bodies,
        )
        for _ in range(4):
            time.sleep(0.3)
            replace_text(config, *values)
            values.reverse()
            require(reload_process(signer), "the reload failed")
        outcomes = collections.Counter(map(describe_answer, answers))
        server.stop(0)
    check_promise(outcomes == {"signed": 600}, f"{dict(outcomes)}")
