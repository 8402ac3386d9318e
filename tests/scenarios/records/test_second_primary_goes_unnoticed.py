"""Expected: a session ID has one signature while two PostgreSQL servers accept writes.

Each scenario creates a second primary without fencing, and routes one of two coordinators to it.
With `--control`, both coordinators use the same server.
"""

import secrets
import time
from pathlib import Path

import pytest

from support.api import count_signatures, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.config import get_listen_address
from support.link_proxy import LinkProxy
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
    wait_for_replay,
)
from support.processes import get_process, is_ready, restart_with_log, stop_process
from support.store_witnesses import find_store_witnesses
from support.tcp_proxy import TcpProxy

NO_STANDBYS = "synchronous_standby_names = ''"


def promote_standby(port):
    require(execute_sql(port, "SELECT pg_promote()") == "t", "the promotion failed")


def check_single_signature(cluster):
    # Both coordinators must have accepted their servers before either signs.
    time.sleep(2)
    wait_until(lambda: all(map(is_ready, cluster.find_processes("coordinator"))), 10)
    session_ids = [f"payment-{index}" for index in range(5)]
    results = [
        sign_sessions(cluster, session_ids, b"pay bob", 1),
        sign_sessions(cluster, session_ids, b"pay alice", 0),
    ]
    duplicate_count = sum(count_signatures(pair) == 2 for pair in zip(*results, strict=True))
    check_promise(
        duplicate_count == 0,
        f"{duplicate_count} of 5 session IDs have two signatures, for different messages",
    )


def test_two_promoted_standbys_are_both_accepted() -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        settings = "synchronous_standby_names = 'FIRST 2 (east, west)'"
        primary_port, primary = start_server(cluster, stack, root / "primary", settings=settings)
        standby_ports = [
            start_server(cluster, stack, root / name, primary_port, NO_STANDBYS)[0]
            for name in ("east", "west")
        ]
        routes = [[TcpProxy(port) for port in standby_ports] for _ in range(2)]
        start_on_new_store(
            cluster, [[primary_port, *(proxy.port for proxy in proxies)] for proxies in routes]
        )
        cluster.wait_until_signing("t")
        for port in standby_ports:
            wait_for_replay(primary_port, port)
        stop_postgres(primary)
        for proxy in routes[0] + routes[1]:
            proxy.set_mode("drop")
        for port in standby_ports:
            promote_standby(port)
        routes[0][0].set_mode("forward")
        routes[1][0 if IS_CONTROL else 1].set_mode("forward")
        check_single_signature(cluster)


def check_copy_without_new_timeline(separates_sites, witness_count=4):
    options = ["--signer-replicas", 2] if separates_sites else []
    with start_cluster("--coordinators", 2, *options) as (cluster, root, stack):
        primary_port, _ = start_server(cluster, stack, root / "primary")
        route = TcpProxy(primary_port)
        if separates_sites:
            proxy = LinkProxy(cluster)
            remote_links = [
                proxy.route_child(coordinator, get_process(cluster, name, 1 - site))
                for site, coordinator in enumerate(cluster.find_processes("coordinator"))
                for name in "ab"
            ]
            witnesses = find_store_witnesses(cluster)
            for coordinator in cluster.find_processes("coordinator"):
                remote_links += [
                    proxy.route_link(coordinator, get_listen_address(witness))
                    for witness in witnesses[witness_count:]
                ]
                witnesses.reverse()
        start_on_new_store(cluster, [[primary_port], [route.port]])
        cluster.wait_until_signing("t")
        if separates_sites:
            proxy.set_mode(remote_links, "refuse")
        standby_port, standby = start_server(cluster, stack, root / "copy", primary_port)
        wait_for_replay(primary_port, standby_port)
        stop_postgres(standby)
        (root / "copy/standby.signal").unlink()
        copy_port, _ = start_server(cluster, stack, root / "copy")
        if not IS_CONTROL:
            route.server_port = copy_port
        route.close_connections()
        check_single_signature(cluster)


def test_copy_without_new_timeline_is_second_primary() -> None:
    check_copy_without_new_timeline(separates_sites=False)


@pytest.mark.parametrize("witness_count", [2, 3, 4])
def test_second_primary_of_separated_site_goes_unnoticed(witness_count) -> None:
    """Each coordinator reaches only its own replica of each signer, and the `witness_count`
    witnesses at its end of the list.
    """
    check_copy_without_new_timeline(separates_sites=True, witness_count=witness_count)


def test_second_primary_with_new_audit_key_goes_unnoticed() -> None:
    """The coordinator that moves to the copy has a key that the original store has never had."""
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, _ = start_server(cluster, stack, root / "primary")
        route = TcpProxy(primary_port)
        _, coordinator = start_on_new_store(cluster, [[primary_port], [route.port]])
        cluster.wait_until_signing("t")
        stop_process(coordinator)
        standby_port, standby = start_server(cluster, stack, root / "copy", primary_port)
        wait_for_replay(primary_port, standby_port)
        stop_postgres(standby)
        (root / "copy/standby.signal").unlink()
        if not IS_CONTROL:
            route.server_port, _ = start_server(cluster, stack, root / "copy")
        (Path(coordinator["data_dir"]) / "audit.key").write_text(secrets.token_hex(32))
        restart_with_log(cluster, coordinator)
        check_single_signature(cluster)


def test_cascading_standby_passes_as_synchronous_namesake() -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, _ = start_server(
            cluster, stack, root / "primary", settings="synchronous_standby_names = 'standby'"
        )
        standby_port, _ = start_server(cluster, stack, root / "standby", primary_port, NO_STANDBYS)
        # A standby's `application_name` is the name of its directory.
        cascading_port, _ = start_server(cluster, stack, root / "cascading/standby", standby_port)
        cascading_route, primary_route = TcpProxy(cascading_port), TcpProxy(primary_port)
        start_on_new_store(
            cluster, [[primary_port, cascading_route.port], [primary_route.port, cascading_port]]
        )
        cluster.wait_until_signing("t")
        wait_for_replay(primary_port, cascading_port)
        cascading_route.set_mode("drop")
        promote_standby(cascading_port)
        if not IS_CONTROL:
            primary_route.set_mode("drop")
        check_single_signature(cluster)
