"""Expected: `nonce list --state at_risk` prints every reservation that is at risk, or fails.

The only holder of 200 reservations is cordoned. The coordinator pauses after it has sent the page
of IDs, so the command's queries time out. `--control` omits the pause.
"""

import json

from support.api import create_uuid7
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import count_reserved_nonces, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import suspend_process
from support.tcp_proxy import TcpProxy, parse_port

RESERVATION_COUNT = 200
# Above a TLS handshake, and below the page of IDs.
MIN_PAGE_BYTES = 5_000


@known_issue
def test_nonce_list_hides_failed_queries():
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        for _ in range(RESERVATION_COUNT // 100):
            reserve_nonces(cluster, "t", [create_uuid7() for _ in range(100)])
        holder = max(cluster.find_processes("signer", "a"), key=count_reserved_nonces)
        held_count = count_reserved_nonces(holder)
        run_setup_command("cordon", "--config", get_config_path(holder))

        [urls] = cluster.info["coordinators"]
        proxy = TcpProxy(parse_port(urls["grpc_url"]))
        cluster_file = cluster.cluster_file.with_name("proxied.json")
        proxied_urls = urls | {"grpc_url": f"https://{proxy.address}"}
        cluster_file.write_text(json.dumps(cluster.info | {"coordinators": [proxied_urls]}))

        def list_at_risk():
            options = ["--cluster", cluster_file, "--tree", "t", "--state", "at_risk", "--json"]
            result = run_nestsig("nonce", "list", *options)
            return result.returncode, result.stdout.count('"nonce_id"'), result.stderr

        def pause_after_page(chunk):
            if len(chunk) >= MIN_PAGE_BYTES:
                suspend_process(cluster.find_processes("coordinator")[0])
            return False

        is_listed = wait_until(lambda: list_at_risk()[:2] == (0, held_count), 30)
        require(held_count and is_listed, "the holder's reservations are not at risk")
        if not IS_CONTROL:
            proxy.is_reply_dropped = pause_after_page
        exit_status, listed_count, stderr = list_at_risk()
        check_promise(
            exit_status != 0 or listed_count == held_count,
            f"exit status 0 with {listed_count} of {held_count:.0f} reservations: {stderr!r}",
        )
