"""Fault: a coordinator that is started with `kind = "replicated"` before `store init` refuses its
embedded store, but has already added a column family to it. With the former configuration the
coordinator then no longer starts.

Expected: a refused start leaves the embedded store usable. With `--control`, the replicated
configuration is never started.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process
from support.tcp_proxy import find_free_port


def test_refused_start_converts_embedded_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        expected = cluster.sign("first", "t", b"x")
        stop_process(coordinator)
        config_path, address = get_config_path(coordinator), f"127.0.0.1:{find_free_port()}"
        embedded_config = config_path.read_text()
        if not IS_CONTROL:
            replace_text(
                config_path,
                'kind = "embedded"',
                f'kind = "replicated"\nmember_id = 0\nlisten = "{address}"\nmembers = '
                f'[{{ id = 0, address = "{address}" }}]',
            )
            require(
                restart_with_log(cluster, coordinator).wait(15) != 0,
                "the coordinator did not refuse the embedded store",
            )
            config_path.write_text(embedded_config)
        restart_with_log(cluster, coordinator)
        check_promise(
            wait_until(lambda: is_ready(coordinator), 8),
            f"the former configuration no longer starts: {read_log_tail(coordinator, 1)}",
        )
        check_promise(
            cluster.sign("first", "t", b"x") == expected, "the recorded answer has changed"
        )
