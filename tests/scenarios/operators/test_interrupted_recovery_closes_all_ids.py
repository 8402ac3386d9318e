"""Expected (`store recover --help`: "After an interruption, repeat it. If the store has every
commit that a client has seen, nothing else changes"; S15): the migration to PostgreSQL closes no
ID.

Fault: a signal ends the migration's `store recover` after the witnesses have received its new
branch. The operator repeats it, 40 ms from PostgreSQL and 10 ms from the witnesses. `--control`
leaves out the first run.
"""

import tomllib

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import BINARY, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.postgres import configure_store, start_cluster, start_server
from support.processes import stop_process
from support.recovery import create_backup, recover_store, try_recover_store
from support.store_witnesses import find_store_witnesses, get_state_path, start_processes
from support.tcp_proxy import TcpProxy, parse_port

POSTGRES_DELAY_S, WITNESS_DELAY_S = 0.02, 0.005
# This only widens the interval in which the signal must arrive.
FIRST_RUN_DELAY_S = 0.2


def insert_witness_proxies(config_path):
    witnesses = tomllib.loads(config_path.read_text())["store"]["witnesses"]
    proxies = [TcpProxy(parse_port(witness["address"])) for witness in witnesses]
    for witness, proxy in zip(witnesses, proxies, strict=True):
        replace_text(config_path, f'"{witness["address"]}"', f'"{proxy.address}"')
    return proxies


def set_delay(proxies, delay_s):
    for proxy in proxies:
        proxy.one_way_delay_s = delay_s


def interrupt_recovery(cluster, config_path):
    paths = list(map(get_state_path, find_store_witnesses(cluster)))
    initial_contents = [path.read_bytes() for path in paths]
    command = [BINARY, "store", "recover", "--config", config_path, "--accept-data-loss"]
    child = cluster.spawn(command)

    def has_new_branch():
        pairs = zip(paths, initial_contents, strict=True)
        return all(path.read_bytes() != contents for path, contents in pairs)

    require(wait_until(has_new_branch, 20, 0.005), "the witnesses have received no new branch")
    child.terminate()
    require(child.wait() != 0, "the first run was not interrupted")


def test_interrupted_recovery_closes_all_ids():
    with start_cluster() as (cluster, root, stack):
        [coordinator] = cluster.find_processes("coordinator")
        database_proxy = TcpProxy(start_server(cluster, stack, root / "primary")[0])
        sign_until_recorded(cluster, "recorded")
        stop_process(coordinator)
        backup_path, config_path = create_backup(coordinator), get_config_path(coordinator)
        proxies = insert_witness_proxies(config_path)
        configure_store(coordinator, [database_proxy.port])
        restore = ("store", "restore", "--input", backup_path, "--config", config_path)
        run_setup_command(*restore, "--postgres-url-file", config_path.with_name("postgres.url"))
        if not IS_CONTROL:
            set_delay(proxies, FIRST_RUN_DELAY_S)
            interrupt_recovery(cluster, config_path)

        set_delay(proxies, WITNESS_DELAY_S)
        set_delay([database_proxy], POSTGRES_DELAY_S)
        status, output = try_recover_store(coordinator)
        if status != 0:
            output = recover_store(coordinator)
        set_delay([*proxies, database_proxy], 0)
        start_processes(cluster, [coordinator])
        outcomes = {i: describe_answer(cluster.sign(i, "t", b"m")) for i in ("recorded", "new")}
    check_promise(
        set(outcomes.values()) == {"signed"},
        f"expected two signatures, got {outcomes} after: {output!r}",
    )
