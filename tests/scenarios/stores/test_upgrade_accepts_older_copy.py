"""The store of a stopped cluster of 21bc6881 is replaced by an older copy, and then upgraded.

Expected: the upgrade fails and changes nothing, or the lost ID gets no second signature.
It succeeds after each remedy that its error names. With `--control`, the store is not replaced.
"""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from stores.test_upgrade_under_load import create_store_witness, move_to_postgres, start_processes
from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, find_release, run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.postgres import execute_sql
from support.processes import (
    read_metric,
    restart_with_log,
    stop_process,
    suspend_process,
    wait_for_store_check,
)
from support.recovery import recover_store

OLD_BINARY = find_release("21bc6881")
pytestmark = pytest.mark.skipif(not OLD_BINARY, reason="needs an earlier release")


class StoreCopies:
    """Named copies of the store of stopped coordinators."""

    def __init__(self, coordinators, port):
        self.directories = [Path(process["data_dir"], "store") for process in coordinators]
        self.port = port

    def save_copy(self, name):
        if self.port:
            execute_sql(self.port, f"CREATE TABLE {name} AS TABLE nestsig_records")
        for directory in [] if self.port else self.directories:
            shutil.copytree(directory, directory.with_name(name))

    def restore_copy(self, name):
        if self.port:
            sql = f"TRUNCATE nestsig_records; INSERT INTO nestsig_records TABLE {name}"
            require("INSERT" in execute_sql(self.port, sql), f"cannot restore {name}")
        for directory in [] if self.port else self.directories:
            shutil.rmtree(directory)
            shutil.copytree(directory.with_name(name), directory)


@contextlib.contextmanager
def start_cluster_with_lost_id(store_kind, bookmark_file=None):
    """Yield a cluster with stopped coordinators whose store lacks the ID "lost", and its copies."""
    cluster = create_two_signer_cluster("--coordinators", 3 if store_kind == "replicated" else 1)
    cluster.command[0] = OLD_BINARY
    with cluster, contextlib.ExitStack() as stack:
        port = move_to_postgres(cluster, stack) if store_kind == "postgres" else None
        coordinators = cluster.find_processes("coordinator")
        copies = StoreCopies(coordinators, port)
        for session_id, copy_name in (("kept", "older"), ("lost", "latest")):
            sign_until_recorded(cluster, session_id)
            for coordinator in coordinators:
                stop_process(coordinator)
            copies.save_copy(copy_name)
            if copy_name == "older":
                if bookmark_file:
                    setting = f'bookmark_file = "{bookmark_file}"\ngrpc_listen'
                    replace_text(get_config_path(coordinators[0]), "grpc_listen", setting)
                start_processes(cluster, coordinators)
        if not IS_CONTROL:
            copies.restore_copy("older")
        yield cluster, copies


def build_upgrade_commands(cluster):
    options = ["--test-cluster", "--witness", create_store_witness(cluster, "store-witness")]
    paths = map(get_config_path, cluster.find_processes("coordinator"))
    return [["store", "upgrade", "--config", path, *options] for path in paths]


def check_refusal(config_path, run_upgrade):
    if not IS_CONTROL:
        expected = config_path.read_text()
        status, output = run_upgrade()
        check_promise(status and "older copy" in output, f"{status=} {output=}")
        check_promise("store recover" in output, f"no remedy in {output!r}")
        check_promise(config_path.read_text() == expected, "the configuration has changed")


@pytest.mark.parametrize("remedy", ["restore", "recover"])
@pytest.mark.parametrize(
    ("store_kind", "bookmark_file"), [("embedded", None), ("embedded", "mark"), ("postgres", None)]
)
def test_upgrade_refuses_older_copy(store_kind, bookmark_file, remedy):
    with start_cluster_with_lost_id(store_kind, bookmark_file) as (cluster, copies):
        [coordinator] = cluster.find_processes("coordinator")
        [command], config_path = build_upgrade_commands(cluster), get_config_path(coordinator)
        for _ in range(2):
            check_refusal(config_path, lambda: run_command(*command))
        if remedy == "restore":
            copies.restore_copy("latest")
        else:
            arguments = ["store", "recover", "--accept-data-loss", "--config", config_path]
            subprocess.run([OLD_BINARY, *arguments], check=True)
        for _ in range(2):
            run_setup_command(*command)
        coordinator["command"][0] = BINARY
        start_processes(cluster, [coordinator])
        answer = cluster.sign("lost" if remedy == "restore" else "kept", "t", b"other")
        check_promise(answer.get("error", {}).get("code") == "conflict", f"{answer=}")


def test_dev_up_refuses_older_copy():
    with start_cluster_with_lost_id("embedded") as (cluster, copies):
        config_path = get_config_path(cluster.find_processes("coordinator")[0])
        cluster.children[0].terminate()
        cluster.children[0].wait()
        cluster.command[0] = BINARY

        def run_dev_up():
            child = cluster.spawn(cluster.command, stderr=subprocess.PIPE, text=True)
            wait_until(lambda: cluster.cluster_file.exists() or child.poll() is not None, 60)
            child.terminate()
            output = child.communicate()[1]
            return child.returncode, output

        check_refusal(config_path, run_dev_up)
        copies.restore_copy("latest")
        answer = cluster.__enter__().sign("lost", "t", b"other")
        check_promise(answer.get("error", {}).get("code") == "conflict", f"{answer=}")


@pytest.mark.parametrize("store_kind", ["replicated", "embedded"])
def test_upgrade_accepts_older_copy(store_kind):
    """Only the children of the embedded store's coordinator still have a bookmark."""
    with start_cluster_with_lost_id(store_kind) as (cluster, _):
        coordinators = cluster.find_processes("coordinator")
        if store_kind == "embedded":
            Path(coordinators[0]["data_dir"], "store.bookmark").unlink()
        results = [run_command(*command) for command in build_upgrade_commands(cluster)]
        if any(status for status, _ in results):
            check_promise(all("older copy" in output for _, output in results), f"{results=}")
            return
        start_upgraded_coordinators(cluster)
        answer = cluster.sign("lost", "t", b"other")
        check_promise("signature" not in answer, "the lost ID has a second signature")


def start_upgraded_coordinators(cluster):
    """Return once each has accepted or refused the store."""
    coordinators = cluster.find_processes("coordinator")
    for coordinator in coordinators:
        coordinator["command"][0] = BINARY
        restart_with_log(cluster, coordinator)
    for coordinator in coordinators:
        wait_for_store_check(coordinator)


@pytest.mark.parametrize("remedy", ["restore", "recover"])
def test_first_start_refuses_older_copy(remedy):
    """Only the children have a bookmark, and they do not answer `store upgrade`."""
    with start_cluster_with_lost_id("embedded") as (cluster, copies):
        [coordinator], signers = map(cluster.find_processes, ("coordinator", "signer"))
        Path(coordinator["data_dir"], "store.bookmark").unlink()
        [command] = build_upgrade_commands(cluster)
        for signer in signers:
            suspend_process(signer)
        run_setup_command(*command)
        for signer in signers:
            os.kill(signer["pid"], signal.SIGCONT)
        start_upgraded_coordinators(cluster)
        is_refused = read_metric(coordinator, "nestsig_store_refused")
        check_promise(IS_CONTROL or is_refused, "the older copy is accepted")
        stop_process(coordinator)
        if remedy == "restore":
            copies.restore_copy("latest")
        else:
            recover_store(coordinator)
        start_processes(cluster, [coordinator])
        expected = "conflict" if remedy == "restore" or IS_CONTROL else "expired"
        answer = cluster.sign("lost", "t", b"other")
        check_promise(answer.get("error", {}).get("code") == expected, f"{answer=}")
