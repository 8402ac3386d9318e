"""A signer has two witnesses with one name and different keys. The first is killed, and
`reload_count` reloads change the signer's files. The next one removes that witness, and gives the
second a new address.

Expected (docs/protocol.md, Failover): a new address erases no reservation, and a signer that was
never restored does not freeze itself. With `--control`, the witnesses have different names.
"""

import re
import tomllib
from pathlib import Path

import pytest

from support.api import can_sign, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.identities import issue_certificate
from support.processes import (
    get_process,
    read_metric,
    reload_config,
    reload_process,
    restart_and_wait,
)
from support.tcp_proxy import TcpProxy, parse_port

WRITE_COUNT = "nestsig_signer_witness_settings_writes_total.*"


@pytest.mark.parametrize("reload_count", [0, 2])
def test_witnesses_with_one_name_are_confused(reload_count):
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer = get_process(cluster, "a")
        config_path = get_config_path(signer)
        entries = tomllib.loads(config_path.read_text())["witnesses"]
        processes = {get_listen_address(p): p for p in cluster.find_processes("witness")}
        first, second = (processes[entry["address"]] for entry in entries)
        if not IS_CONTROL:
            issue_certificate(cluster, first["name"], Path(second["data_dir"]), 3600)
            for process in (second, *cluster.find_processes("signer")):
                replace_text(get_config_path(process), f'"{second["name"]}"', f'"{first["name"]}"')
        for process in (second, *cluster.find_processes("signer")):
            restart_and_wait(cluster, process)

        def wait_for_writes(count):
            require(
                wait_until(lambda: read_metric(signer, WRITE_COUNT) >= count, 15),
                f"the witnesses have not recorded {count} settings",
            )

        wait_for_writes(2)
        cluster.kill_process(first)
        cluster.wait_until_signing("t")
        for index in range(reload_count):
            replace_text(config_path, "parents = [", f'parents = ["unused-{index}", ')
            require(reload_process(signer), "the reload failed")
            wait_for_writes(3 + index)
        body = create_completion(reserve_nonce(cluster, "n"), "n")

        proxy = TcpProxy(parse_port(entries[1]["address"]))
        text = re.sub(r"\[\[witnesses\]\]\n(\w+ = .*\n)+", "", config_path.read_text(), count=1)
        text = text.replace(entries[1]["address"], proxy.address)
        require(reload_config(signer, text), "the reload failed")
        marker_path = config_path.with_name("frozen")
        require(
            wait_until(lambda: marker_path.exists() or can_sign(cluster, 1), 20),
            "the signer neither signs nor freezes itself",
        )
        check_promise(not marker_path.exists(), "the signer has frozen itself")
        answer = complete_session(cluster, "s", body)
    check_promise("signature" in answer, f"the session answers: {describe_answer(answer)}")
