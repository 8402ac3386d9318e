"""Expected: a reservation survives a change of its running witness's address, also if one reload
adds the new address and a second one removes the old. The first may be refused.
With `--control`, one reload does both.
"""

import re
import time
import tomllib

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.processes import get_process, reload_config
from support.tcp_proxy import TcpProxy, parse_port


def format_witness(witness):
    return "\n[[witnesses]]\n" + "".join(f'{key} = "{value}"\n' for key, value in witness.items())


def test_witness_moved_in_two_steps_loses_reservations():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        body = create_completion(reserve_nonce(cluster, "n"), "n")
        signer = get_process(cluster, "a")
        text = get_config_path(signer).read_text()
        old = tomllib.loads(text)["witnesses"]
        new = [entry | {"address": TcpProxy(parse_port(entry["address"])).address} for entry in old]
        text = re.sub(r"(?ms)^\[\[witnesses\]\].*?(?=^\[|\Z)", "", text)
        for witnesses in [new] if IS_CONTROL else [old + new, new]:
            is_applied = reload_config(signer, text + "".join(map(format_witness, witnesses)))
            require(is_applied or witnesses != new, "the reload failed")
            time.sleep(1)
        cluster.wait_until_signing("t")
        answer = cluster.send_request("PUT", "/v1/counterparty-sessions/s", body)
    check_promise("signature" in answer, f"the session answers: {describe_answer(answer)}")
