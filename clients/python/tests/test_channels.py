"""`ChannelSigner` against a running cluster, with another one as its peer."""

import asyncio
import dataclasses
import hashlib
import itertools
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from coincurve import PublicKeyXOnly

import nestsig
from conftest import TIMEOUT_MS, DevCluster
from nestsig import SigningRequest

MANUAL = Path(__file__).parents[3] / "docs/payment-channels.md"


def compute_sighash(number: int) -> bytes:
    return hashlib.sha256(f"commitment {number}".encode()).digest()


# Each file needs a range of its own. The manual's example has the first 2,000 indexes.
FIRST_INDEXES = itertools.count(2_000, 100)


def recover_signer(client: nestsig.Client, path: Path) -> nestsig.ChannelSigner:
    first_index = next(FIRST_INDEXES)
    indexes = range(first_index, first_index + 100)
    return nestsig.ChannelSigner.recover(
        client, path, tree="main", key_indexes=indexes, timeout_ms=TIMEOUT_MS
    )


@pytest.fixture
def peer(client: nestsig.Client, tmp_path: Path) -> Iterator[nestsig.ChannelSigner]:
    with recover_signer(client, tmp_path / "peer.db") as peer:
        yield peer


class Funding:
    """One output between `signer` and `peer`."""

    def __init__(
        self, signer: nestsig.ChannelSigner, ours: nestsig.NewFunding, peer: nestsig.ChannelSigner
    ) -> None:
        theirs = peer.open()
        self.id, self.peer, self.peer_id = ours.id, peer, theirs.id
        output_key = signer.set_counterparty_key(ours.id, theirs.funding_key)
        assert output_key == peer.set_counterparty_key(theirs.id, ours.funding_key)
        self.output_key = PublicKeyXOnly(output_key)

    def sign_as_peer(self, number: int, nonce: bytes) -> SigningRequest:
        sighash = compute_sighash(number)
        part = self.peer.sign_remote_commitment(SigningRequest(self.peer_id, sighash, nonce))
        return SigningRequest(self.id, sighash, part.nonce, part.partial_signature)


def test_example_of_the_manual(cluster: DevCluster, tmp_path: Path) -> None:
    language, code = re.findall(r"```(\w+)\n(.*?)```", MANUAL.read_text(), re.DOTALL)[0]
    assert language == "python"
    assert len(code.splitlines()) <= 40
    (tmp_path / "data").symlink_to(cluster.directory)
    command = [sys.executable, "-c", code.replace('"custody"', '"main"')]
    output_key, signature = subprocess.check_output(command, cwd=tmp_path, text=True).split()
    key = PublicKeyXOnly(bytes.fromhex(output_key))
    assert key.verify(bytes.fromhex(signature), compute_sighash(2))


def test_description_is_checked_against_the_sighash(
    client: nestsig.Client, peer: nestsig.ChannelSigner, tmp_path: Path
) -> None:
    with recover_signer(client, tmp_path / "node.db") as signer:
        new = signer.open()
        funding, point = Funding(signer, new, peer), new.funding_key
        names = ("revocation", "payment", "delayed_payment", "htlc")
        basepoints = {f"{name}_basepoint": point for name in names}
        party = nestsig.Party(**basepoints, to_self_delay=144, dust_limit_sat=354)
        channel = nestsig.ChannelParameters(
            funding_txid=bytes(32),
            funding_output_index=1,
            capacity_sat=50_000,
            is_opener=True,
            local=party,
            remote=party,
        )
        htlc = nestsig.Htlc(
            is_outgoing=True, amount_msat=10**7, payment_hash=bytes(32), cltv_expiry=9
        )
        commitment = nestsig.Commitment(
            is_local=True,
            number=0,
            per_commitment_point=point,
            feerate_per_kw=253,
            local_balance_msat=3 * 10**7,
            remote_balance_msat=10**7,
            htlcs=[htlc],
        )

        def accept_commitment(sighash: bytes, transaction: object) -> None:
            part = peer.sign_remote_commitment(SigningRequest(funding.peer_id, sighash, new.nonce))
            description = nestsig.Description(channel, transaction)  # type: ignore[arg-type]
            request = SigningRequest(
                new.id, sighash, part.nonce, part.partial_signature, description=description
            )
            signer.accept_local_commitment(0, [request])

        for transaction in (nestsig.Close(b""), nestsig.Splice(b"")):
            with pytest.raises(nestsig.InvalidRequestError, match="expected LocalCommitment"):
                accept_commitment(bytes(32), transaction)
        with pytest.raises(TypeError, match="expected Commitment"):
            accept_commitment(bytes(32), b"")
        with pytest.raises(nestsig.InvalidRequestError, match="sighash: expected") as error:
            accept_commitment(bytes(32), commitment)
        sighash = bytes.fromhex(re.findall(r"[0-9a-f]{64}", str(error.value))[0])
        accept_commitment(sighash, commitment)
        assert funding.output_key.verify(signer.get_commitment_signature(new.id, sighash), sighash)


def test_splice_and_close(
    client: nestsig.Client, peer: nestsig.ChannelSigner, tmp_path: Path
) -> None:
    with recover_signer(client, tmp_path / "node.db") as signer:
        new = signer.open()
        old = Funding(signer, new, peer)
        signer.revoke(signer.accept_local_commitment(0, [old.sign_as_peer(0, new.nonce)]))

        first_candidate = signer.splice(old.id.channel)
        new = signer.bump_splice(first_candidate.id)
        assert new.funding_key == first_candidate.funding_key
        splice = Funding(signer, new, peer)
        nonces = signer.reestablish(0, [old.id, splice.id])
        assert nonces[1] == nestsig.LocalNonces(splice.id, new.next_nonce, new.nonce)
        signer.accept_local_commitment(0, [splice.sign_as_peer(0, new.nonce)])
        request = old.sign_as_peer(7, signer.reserve_spend_nonce(old.id))
        signature = signer.sign_splice_input(splice.id, request).signature
        assert old.output_key.verify(signature, compute_sighash(7))
        signer.retain_fundings([splice.id])

        request = splice.sign_as_peer(8, signer.reserve_spend_nonce(splice.id))
        signature = signer.close(request, "announced").signature
        assert splice.output_key.verify(signature, compute_sighash(8))
        signer.remove_channel(splice.id.channel)
        assert signer.list_channels() == []


def test_errors(client: nestsig.Client, peer: nestsig.ChannelSigner, tmp_path: Path) -> None:
    with pytest.raises(OSError, match="in use by another signer"):
        recover_signer(client, tmp_path / "peer.db")
    with recover_signer(client, tmp_path / "node.db") as signer:
        new = signer.open()
        request = Funding(signer, new, peer).sign_as_peer(0, new.nonce)
        with pytest.raises(nestsig.InvalidRequestError, match="no signature for commitment 0"):
            signer.revoke(nestsig.AcceptedCommitment(new.id.channel, 0))
        with pytest.raises(nestsig.InvalidRequestError, match="sighash: expected 32 bytes, got 1"):
            signer.accept_local_commitment(0, [dataclasses.replace(request, sighash=b"x")])
        with pytest.raises(nestsig.InvalidSignatureError):
            signer.accept_local_commitment(0, [dataclasses.replace(request, sighash=bytes(32))])
        signer.accept_local_commitment(0, [request])
    with pytest.raises(RuntimeError, match="shut down"):
        signer.open()


def test_killed_process_keeps_both_commitments_until_the_node_decides(
    client: nestsig.Client, cluster: DevCluster, peer: nestsig.ChannelSigner, tmp_path: Path
) -> None:
    path = tmp_path / "node.db"
    with recover_signer(client, path) as signer:
        new = signer.open()
        funding = Funding(signer, new, peer)
        accepted = signer.accept_local_commitment(0, [funding.sign_as_peer(0, new.nonce)])
        request = funding.sign_as_peer(1, signer.revoke(accepted)[0].next_nonce)
    code = f"""
import os
from nestsig import *
client = Client(Cluster.load({os.fspath(cluster.directory / "cluster.json")!r}))
signer = ChannelSigner.recover(client, {os.fspath(path)!r}, tree="main", timeout_ms={TIMEOUT_MS})
signer.accept_local_commitment(1, [{request!r}])
os.kill(os.getpid(), {signal.SIGKILL:d})
"""
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == -signal.SIGKILL

    with recover_signer(client, path) as signer:
        for sighash in map(compute_sighash, (0, 1)):
            signature = signer.get_commitment_signature(new.id, sighash)
            assert funding.output_key.verify(signature, sighash)
        signer.reestablish(1, [new.id])
        with pytest.raises(nestsig.InvalidRequestError, match="no unrevoked commitment"):
            signer.get_commitment_signature(new.id, compute_sighash(0))


def test_forked_child_does_not_keep_the_file_of_a_killed_process_locked(
    client: nestsig.Client, cluster: DevCluster, tmp_path: Path
) -> None:
    path = tmp_path / "node.db"
    code = f"""
import os, sys
from nestsig import *
client = Client(Cluster.load({os.fspath(cluster.directory / "cluster.json")!r}))
signer = ChannelSigner.recover(client, {os.fspath(path)!r}, tree="main")
if os.fork():
    os.kill(os.getpid(), {signal.SIGKILL:d})
print("forked", flush=True)
sys.stdin.read()
os._exit(0)
"""
    command, pipe = [sys.executable, "-c", code], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe) as process:
        assert process.stdout.readline() == b"forked\n"
        assert process.wait() == -signal.SIGKILL
        recover_signer(client, path).shut_down()


def test_lost_nonce_is_reported_to_both_forms(
    client: nestsig.Client, cluster: DevCluster, peer: nestsig.ChannelSigner, tmp_path: Path
) -> None:
    path = tmp_path / "node.db"
    with recover_signer(client, path) as signer:
        new = signer.open()
        funding = Funding(signer, new, peer)
        request = funding.sign_as_peer(0, new.nonce)

    async def find_loss() -> None:
        async with (
            nestsig.AsyncClient(cluster.config) as async_client,
            await nestsig.AsyncChannelSigner.recover(async_client, path, tree="main") as signer,
        ):
            assert await asyncio.wait_for(signer.wait_for_lost_nonces(), 120) == [new.id.channel]
            with pytest.raises(nestsig.ReconnectRequiredError):
                await signer.accept_local_commitment(0, [request])

    assert peer.wait_for_lost_nonces(timeout_s=0.1) == []
    with cluster.restart_process("carol"):
        assert peer.wait_for_lost_nonces(timeout_s=120) == [funding.peer_id.channel]
        asyncio.run(find_loss())
