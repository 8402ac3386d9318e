"""The package in an application: beside generated stubs, across forks and certificate renewals."""

import asyncio
import dataclasses
import os
import shutil
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import nestsig
from conftest import TIMEOUT_MS, DevCluster


def test_generated_stubs_are_importable_beside_the_package(tmp_path: Path) -> None:
    (tmp_path / "nestsig" / "v1").mkdir(parents=True)
    (tmp_path / "nestsig" / "v1" / "coordinator_pb2.py").touch()
    program = "from nestsig.v1 import coordinator_pb2; from nestsig import Client"
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)


def test_generated_id_is_a_uuid_v7() -> None:
    assert uuid.UUID(nestsig.generate_id()).version == 7


def test_missing_cluster_file_is_named(tmp_path: Path) -> None:
    with pytest.raises(FileNotFoundError, match="absent"):
        nestsig.Cluster.load(tmp_path / "absent")


def test_forked_child_gets_an_error_and_leaves_the_parent_connected(client: nestsig.Client) -> None:
    expected = client.get_key("main")
    if (pid := os.fork()) == 0:
        try:
            with client:
                client.get_key("main")
        finally:
            os._exit(0 if "another process" in str(sys.exception()) else 1)
    assert os.waitpid(pid, 0)[1] == 0
    assert client.get_key("main") == expected


def test_reconnection_reads_the_certificate_again(cluster: DevCluster, tmp_path: Path) -> None:
    witness = next(process for process in cluster.processes if process["role"] == "witness")
    certificate = shutil.copy(Path(witness["data_dir"], "tls.crt"), tmp_path)
    key = shutil.copy(Path(witness["data_dir"], "tls.key"), tmp_path)
    config = dataclasses.replace(cluster.config, certificate=certificate, key=key)

    def is_authorized() -> bool:
        try:
            client.sign("renewed", tree="main", message=b"", timeout_ms=TIMEOUT_MS)
        except nestsig.UnauthorizedError:
            return False
        return True

    with nestsig.Client(config) as client:
        assert not is_authorized()
        shutil.copy(cluster.config.certificate, certificate)
        with pytest.raises(ValueError, match="client_tls"):
            client.reload_credentials()
        shutil.copy(cluster.config.key, key)
        assert any(is_authorized() for _ in range(1500))


def test_reload_applies_a_revocation_in_the_cluster_file(
    cluster: DevCluster, tmp_path: Path
) -> None:
    assert cluster.config.path is not None
    cluster_path = shutil.copy(cluster.config.path, tmp_path)
    coordinator = next(entry for entry in cluster.processes if entry["role"] == "coordinator")
    command = [coordinator["command"][0], "certificate", "revoke", "--dir", tmp_path]
    with nestsig.Client(nestsig.Cluster.load(cluster_path)) as client:
        client.sign("trusted", tree="main", message=b"", timeout_ms=TIMEOUT_MS)
        subprocess.run([*command, f"--certificate={coordinator['data_dir']}/tls.crt"], check=True)
        client.reload_credentials()
        # The connection closes in the background, so one call may be in flight.
        with pytest.raises((nestsig.OutcomeUnknownError, nestsig.OverloadedError)):
            for _ in range(1000):
                client.sign("trusted", tree="main", message=b"")
        with pytest.raises(nestsig.OverloadedError, match="is revoked"):
            client.sign("trusted", tree="main", message=b"")


def test_async_client_serves_other_loops_while_one_is_stopped(cluster: DevCluster) -> None:
    client, first_loop = nestsig.AsyncClient(cluster.config), asyncio.new_event_loop()

    async def sign_message(session_id: str) -> nestsig.Session:
        call = client.sign(session_id, tree="main", message=b"", timeout_ms=TIMEOUT_MS)
        return await asyncio.wait_for(call, 2 * TIMEOUT_MS / 1000)

    first_call = first_loop.create_task(sign_message("loops"))
    first_loop.run_until_complete(asyncio.sleep(0))
    with ThreadPoolExecutor(4) as pool:
        sessions = set(pool.map(lambda _: asyncio.run(sign_message("loops")), range(20)))
    assert sessions == {first_loop.run_until_complete(first_call)}
    first_loop.run_until_complete(client.close())
    first_loop.close()
