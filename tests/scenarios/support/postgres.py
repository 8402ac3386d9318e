"""PostgreSQL servers, and coordinators that use them."""

import contextlib
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from support.assertions import require
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.concurrency import wait_until
from support.config import append_text, get_config_path
from support.processes import is_ready, read_log_tail, restart_with_log
from support.tcp_proxy import find_free_port

POSTGRES_PROGRAMS = sorted(Path("/usr/lib/postgresql").glob("*/bin"))[-1]


def start_server(cluster, stack, directory, primary_port=None, settings=""):
    """Start a primary, or a standby of `primary_port`. Return its port and process."""
    port = find_free_port()
    options = {"user": "postgres", "cwd": "/", "stdout": subprocess.DEVNULL}
    if primary_port:
        source = (
            f"host=127.0.0.1 port={primary_port} user=nestsig application_name={directory.name}"
        )
        arguments = ["-D", directory, "-R", "-N", "-c", "fast", "-d", source]
        subprocess.run([POSTGRES_PROGRAMS / "pg_basebackup", *arguments], check=True, **options)
    elif not directory.exists():
        arguments = ["-D", directory, "-N", "--auth=trust", "--username=nestsig"]
        subprocess.run([POSTGRES_PROGRAMS / "initdb", *arguments], check=True, **options)
    append_text(
        directory / "postgresql.conf",
        f"port = {port}\nlisten_addresses = '127.0.0.1'\n"
        f"unix_socket_directories = ''\n{settings}\n",
    )
    process = cluster.spawn([POSTGRES_PROGRAMS / "postgres", "-D", directory], **options)
    stack.callback(stop_postgres, process)
    require(
        wait_until(lambda: execute_sql(port, "SELECT 1") == "1", 15),
        f"postgres did not start in {directory}",
    )
    return port, process


def stop_postgres(process):
    process.send_signal(signal.SIGQUIT)
    process.wait()


def execute_sql(port, sql):
    command = [
        "psql",
        "-XAt",
        f"host=127.0.0.1 port={port} user=nestsig dbname=postgres",
        "-c",
        sql,
    ]
    return subprocess.run(command, capture_output=True, text=True, timeout=30).stdout.strip()


def wait_for_replay(primary_port, standby_port):
    position = execute_sql(primary_port, "SELECT pg_current_wal_flush_lsn()")
    query = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
    require(wait_until(lambda: execute_sql(standby_port, query) == "t", 10), "the standby lags")


def run_client_program(name, port, *arguments):
    command = [POSTGRES_PROGRAMS / name, "-h", "127.0.0.1", "-p", port, "-U", "nestsig", *arguments]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=60)
    require(result.returncode == 0, f"{name} failed: {result.stderr}")


@contextlib.contextmanager
def start_cluster(*options):
    """Yield a two-signer cluster, a directory for servers, and an ExitStack that unwinds first."""
    with (
        create_two_signer_cluster(*options) as cluster,
        tempfile.TemporaryDirectory() as root,
        contextlib.ExitStack() as stack,
    ):
        shutil.chown(root, "postgres")
        yield cluster, Path(root), stack


def write_url_file(coordinator, ports, database="postgres", user="nestsig", query=""):
    url_file = Path(coordinator["data_dir"]) / "postgres.url"
    url_file.write_text(
        f"postgresql://{user}@{','.join(f'127.0.0.1:{port}' for port in ports)}/{database}{query}"
    )
    url_file.chmod(0o600)
    return url_file


def configure_store(coordinator, ports, settings="", **url_fields):
    """Replace the [store] table of the stopped `coordinator`, except for its witnesses."""
    write_url_file(coordinator, ports, **url_fields)
    config = get_config_path(coordinator)
    store = f'[store]\nkind = "postgres"\nurl_file = "postgres.url"\n{settings}\n'
    text = re.sub(r"(?ms)^\[\[store\.members.*?(?=^\[|\Z)", "", config.read_text())
    config.write_text(re.sub(r"(?ms)^\[store\].*?(?=^\[|\Z)", lambda _: store, text))


def create_replacement_store(config):
    """Create an empty store, which replaces the previous one at the witnesses.

    Returns the prefix of the session IDs that it accepts.
    """
    id_prefix = "recovered-"
    for arguments in (["init"], ["recover", "--accept-data-loss", "--id-prefix", id_prefix]):
        status, output = run_command("store", *arguments, "--config", config)
        require(status == 0, f"store {arguments[0]} failed: {output}")
    return id_prefix


def start_on_new_store(cluster, port_lists, settings="", **url_fields):
    """Restart coordinator i on a new store at the ports `port_lists[i]`, and restart the
    children.
    """
    coordinators, children = (
        cluster.find_processes("coordinator"),
        cluster.find_processes("signer") + cluster.find_processes("group"),
    )
    for process in coordinators + children:
        cluster.kill_process(process)
    for child in children:
        restart_with_log(cluster, child)
    for coordinator, ports in zip(coordinators, port_lists, strict=False):
        # The witnesses know the cluster's first store under the default name.
        configure_store(coordinator, ports, f'name = "postgres"\n{settings}', **url_fields)
    run_setup_command("store", "init", "--config", get_config_path(coordinators[0]))
    for coordinator in coordinators:
        restart_with_log(cluster, coordinator)
    require(
        wait_until(lambda: all(map(is_ready, coordinators)), 20),
        f"not ready: {read_log_tail(coordinators[0], 2)}",
    )
    return coordinators


@contextlib.contextmanager
def create_postgres_cluster():
    """Yield a cluster on a new store, its coordinator, and the server's port and process."""
    with start_cluster() as (cluster, root, stack):
        port, server = start_server(cluster, stack, root / "primary")
        stack.callback(server.send_signal, signal.SIGCONT)
        [coordinator] = start_on_new_store(cluster, [[port]])
        cluster.wait_until_signing("t")
        yield cluster, coordinator, port, server
