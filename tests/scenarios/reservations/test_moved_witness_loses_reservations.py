"""Expected: a reservation survives a change of its running witness's address.

A reload gives each witness of the signer `a` another address that leads to the same process.
With `--control`, the reload changes nothing.
"""

import tomllib

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import get_process, reload_process
from support.tcp_proxy import TcpProxy, parse_port


def test_moved_witness_loses_reservations():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        body = create_completion(reserve_nonce(cluster, "n"), "n")
        signer = get_process(cluster, "a")
        config_path, proxies = get_config_path(signer), []
        for witness in [] if IS_CONTROL else tomllib.loads(config_path.read_text())["witnesses"]:
            proxies.append(TcpProxy(parse_port(witness["address"])))
            replace_text(config_path, witness["address"], proxies[-1].address)
        reload_process(signer)
        require(
            wait_until(lambda: all(proxy.sockets for proxy in proxies), 10),
            "the signer did not dial the new addresses",
        )
        cluster.wait_until_signing("t")
        answer = cluster.send_request("PUT", "/v1/counterparty-sessions/s", body)
    check_promise("signature" in answer, f"the session answers: {describe_answer(answer)}")
