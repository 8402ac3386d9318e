"""Expected: a commitment that `ChannelSigner` has confirmed outlasts SIGKILL of the node.

A Python node tries to back up the signer's file with the standard library's `sqlite3`, in its own
process. Whether that succeeds or is refused, ten later commitments must be durable. `--control`
leaves out the backup.
"""

import contextlib
import multiprocessing
import os
import signal
import sqlite3
from pathlib import Path

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import (
    build_request,
    is_valid_signature,
    open_channel,
    recover_signer,
    try_call,
)
from support.cluster import create_two_signer_cluster

UPDATE_COUNT = 10


def run_node(cluster, pipe):
    signer, directory = recover_signer(cluster), Path(cluster.directory.name)
    funding, first_sighash, nonce = open_channel(signer)
    if not IS_CONTROL:
        with (
            contextlib.suppress(sqlite3.OperationalError),
            contextlib.closing(sqlite3.connect(directory / "node.db", timeout=1)) as source,
            contextlib.closing(sqlite3.connect(directory / "backup.db")) as target,
        ):
            source.execute("SELECT count(*) FROM sqlite_master").fetchall()
            source.backup(target)
    for number in range(1, UPDATE_COUNT + 1):
        request = build_request(funding, nonce)
        nonce = signer.revoke(signer.accept_local_commitment(number, [request]))[0].next_nonce
    pipe.send((funding, first_sighash, request.sighash))
    os.kill(os.getpid(), signal.SIGKILL)


def test_sqlite_backup_in_node_process_loses_commitments():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        receiver, sender = multiprocessing.Pipe(duplex=False)
        node = multiprocessing.get_context("fork").Process(target=run_node, args=(cluster, sender))
        node.start()
        node.join(60)
        require(node.exitcode == -signal.SIGKILL, f"the node exited with {node.exitcode}")
        funding, first_sighash, latest_sighash = receiver.recv()

        refusal = None
        try:
            signer = recover_signer(cluster)
        except OSError as error:
            # The remedy that the error names.
            refusal = error
            with contextlib.closing(
                sqlite3.connect(Path(cluster.directory.name) / "node.db")
            ) as database:
                database.execute("DROP TABLE nestsig_is_open")
            signer = recover_signer(cluster)
        latest = try_call(signer.get_commitment_signature, funding.id, latest_sighash)
        revoked = try_call(signer.get_commitment_signature, funding.id, first_sighash)
        check_promise(
            not isinstance(latest, nestsig.NestsigError)
            and is_valid_signature(funding, latest_sighash, latest),
            f"commitment {UPDATE_COUNT}: {latest!r}; the revoked commitment 0 has a signature: "
            f"{isinstance(revoked, bytes)}; recover raised {refusal!r}",
        )
