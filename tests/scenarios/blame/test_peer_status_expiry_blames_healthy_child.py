"""On PostgreSQL, one of two coordinators must not record a healthy child as silent while its peer
does not report.

The first coordinator loses its link to signer `a`, and the second, which reaches `a`, loses its
link to PostgreSQL for 12 s. Sessions sent to the first must stay unrecorded, so that the second
signs them afterwards. With --control the second outage lasts 4 s. The arguments `--control
at-start` show a second trigger: a short outage just after start-up.
"""

import secrets
import time
import tomllib

import pytest

from support.api import can_sign, count_signatures, get_error_code, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.postgres import start_cluster, start_on_new_store, start_server
from support.tcp_proxy import TcpProxy, parse_port


@pytest.mark.parametrize("variant", ["default", "at-start"])
def test_peer_status_expiry_blames_healthy_child(variant):
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        config = get_config_path(cluster.find_processes("coordinator")[0])
        [[address]] = [
            child["addresses"]
            for child in tomllib.loads(config.read_text())["children"]
            if child["name"] == "a"
        ]
        child_link, store_link = TcpProxy(parse_port(address)), TcpProxy(port)
        replace_text(config, f'"{address}"', f'"127.0.0.1:{child_link.port}"')
        start_on_new_store(cluster, [[port], [store_link.port]])
        require(can_sign(cluster, 10), "no signature")
        time.sleep(
            0 if variant == "at-start" else 2
        )  # The coordinators exchange their first statuses.
        child_link.is_forwarding.clear()
        store_link.is_forwarding.clear()
        time.sleep(2 if IS_CONTROL else 10.5)
        first = cluster.sign("payment", "t", b"x")
        store_link.is_forwarding.set()
        require(
            wait_until(
                lambda: count_signatures(sign_sessions(cluster, [secrets.token_hex(8)], b"x", 1)),
                15,
            ),
            "the second coordinator does not sign",
        )
        [repeat] = sign_sessions(cluster, ["payment"], b"x", 1)
        check_promise(
            len(repeat) == 128,
            f"the isolated coordinator answered {get_error_code(first)} "
            f"{first['error'].get('culprits')}; the repeat on its peer: "
            f"{'signed' if len(repeat) == 128 else repeat}",
        )
