"""The scenarios that compare the kinds of store, and that copy a large one."""

from __future__ import annotations

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from channels import UPDATES
from cluster import ROOT, Cluster, Json, start_cluster, wait_until_ready
from measurement import LARGE, SETTINGS, measure_load, print_roles
from storage import ID_OPTIONS, fill_store
from tail import delay_leaves

CUSTODY = (ROOT / "topologies/custody.toml").read_text()
COPY_TIMEOUT_S = 3600


@contextmanager
def start_postgres() -> Iterator[str]:
    """Runs Debian's PostgreSQL with default settings, and yields its URL."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    # PostgreSQL refuses to run as root.
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as directory:

        def run_program(name: str, *arguments: str) -> None:
            command = [str(programs / name), f"--pgdata={directory}", *arguments]
            subprocess.check_call(command, user=user, cwd="/", stdout=subprocess.DEVNULL)

        if user:
            shutil.chown(directory, user)
        run_program("initdb", "--auth=trust", "--username=nestsig")
        run_program("pg_ctl", "start", f"--options=-p {port} -k {directory}")
        try:
            yield f"postgresql://nestsig@127.0.0.1:{port}/postgres"
        finally:
            run_program("pg_ctl", "stop", "--mode=immediate")


def get_config_path(process: Json) -> Path:
    """Returns the configuration file of `process`."""
    return Path(process["data_dir"], "config.toml")


def move_to_postgres(cluster: Cluster, url: str) -> None:
    """Restarts the only coordinator on a new store at `url`."""
    [coordinator] = cluster.list_processes("coordinator")
    cluster.stop_process(coordinator, signal.SIGTERM)
    config = get_config_path(coordinator)
    config.with_name("postgres.url").touch(0o600)
    config.with_name("postgres.url").write_text(url)
    # The witnesses know the embedded store under the default name.
    store = '[store]\nkind = "postgres"\nurl_file = "postgres.url"\nname = "postgres"\n'
    config.write_text(re.sub(r"(?ms)^\[store\].*?(?=^\[|\Z)", store, config.read_text()))
    cluster.run_command(f"store init --config {config}")
    cluster.start_process(coordinator)
    cluster.save_process_ids()


def measure_store(label: str, cluster: Cluster) -> None:
    """Measures ordinary sessions and channel updates at the peak load, with delayed replies."""
    with delay_leaves(cluster, "slow"):
        print_roles(measure_load(label, cluster))
        measure_load(f"{label} updates", cluster, options=UPDATES)


def run_stores() -> None:
    """The peak load on each kind of store. The CPU time omits the PostgreSQL server's."""
    for label, options in (("embedded", ""), ("replicated", "--coordinators 3")):
        with start_cluster(LARGE, f"--allow-counterparty {options}") as cluster:
            measure_store(label, cluster)
    run_postgres()


def run_postgres() -> None:
    """The last part of `stores`."""
    with start_postgres() as url, start_cluster(LARGE, "--allow-counterparty") as cluster:
        move_to_postgres(cluster, url)
        measure_store("PostgreSQL", cluster)


@contextmanager
def print_duration(label: str) -> Iterator[None]:
    """Prints the time that the block takes for `--record-count` records."""
    started_at = time.monotonic()
    yield
    duration_s = time.monotonic() - started_at
    print(f"  {label}: {duration_s:.1f} s, {SETTINGS.record_count / duration_s:.0f}/s", flush=True)


def start_members(cluster: Cluster, members: list[Json]) -> None:
    """Starts the stopped coordinators `members`, and waits until all are ready."""
    for member in members:
        cluster.spawn_process(member)
    for member in members:
        wait_until_ready(member, COPY_TIMEOUT_S)


def remove_store(cluster: Cluster, member: Json) -> Path:
    """Stops the coordinator `member`, and deletes and returns its store's directory."""
    cluster.stop_process(member, signal.SIGKILL)
    directory = Path(member["data_dir"], "store")
    shutil.rmtree(directory)
    return directory


def run_store_copy() -> None:
    """Backup, restore and catch-up. It needs the Cargo example `store_benchmark`."""
    for id_kind in ID_OPTIONS:
        with start_cluster(CUSTODY, "--coordinators 3") as cluster:
            members = cluster.list_processes("coordinator")
            directory, *_ = [remove_store(cluster, member) for member in members]
            filled, backup, restored = map(directory.with_name, (id_kind, "backup", "restored"))
            print(f"{SETTINGS.record_count} records, {id_kind} IDs", flush=True)
            fill_store(filled, SETTINGS.record_count)
            with print_duration("backup"):
                cluster.run_command(f"store backup --directory {filled} --output {backup}")
            with print_duration("restore"):
                cluster.run_command(f"store restore --input {backup} --directory {restored}")
            # A restore sorts the values by key, so the store that grew is slower to read.
            shutil.rmtree(restored)
            filled.rename(directory)
            config = get_config_path(members[0])
            cluster.run_command(f"store init --config {config}")
            cluster.run_command(f"store recover --config {config} --accept-data-loss")
            with print_duration("start with two empty members"):
                start_members(cluster, members)
            phases = json.loads(cluster.run_command(f"store members --json --config {config}"))
            follower = members[[entry["phase"] for entry in phases].index("follower")]
            remove_store(cluster, follower)
            with print_duration("one empty member"):
                start_members(cluster, [follower])


SCENARIOS = (run_stores, run_postgres, run_store_copy)
