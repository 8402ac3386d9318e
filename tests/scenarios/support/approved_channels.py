"""A node on `ChannelSigner`, its peer, and `nestsig-approver` with `[channels]`."""

import contextlib
import json
import secrets
import struct
import subprocess
from pathlib import Path

from coincurve import PublicKeyXOnly

import nestsig
from nestsig import ChannelParameters, Commitment, Description, SigningRequest
from support import musig
from support.approvers import APPROVER_BINARY, set_approver
from support.assertions import check_promise, require
from support.bolt import OWNER, PEER, Transaction, build_commitment, encode_address
from support.cluster import create_two_signer_cluster
from support.config import append_text, replace_text
from support.identities import create_identity
from support.psbt import encode_psbt
from support.python_client import create_client

FEERATE_PER_KW = 2_500
CLOSE_KEY = musig.multiply_generator(0xC105E)[1:]
THIEF_KEY = musig.multiply_generator(0xBAD)[1:]
PEER_WALLET_KEY = musig.multiply_generator(0x9EE4)[1:]


def get_commitment_secret(is_local, number):
    return 10_000 + 2 * number + is_local


def is_refusal(error):
    return any(culprit.reason == "refused" for culprit in getattr(error, "culprits", ()))


class RefusalError(Exception):
    """A signer has refused the request."""


@contextlib.contextmanager
def convert_refusal():
    try:
        yield
    except nestsig.NestsigError as error:
        if is_refusal(error):
            raise RefusalError(str(error)) from error
        raise


class Funding:
    """One funding output of a channel. `counterparty` holds the other funding key."""

    def __init__(self, signer, new_funding, counterparty=musig.Counterparty):
        self.signer, self.id, self.counterparty = signer, new_funding.id, counterparty
        self.funding_key, self.nonce = new_funding.funding_key, new_funding.nonce
        self.next_nonce = new_funding.next_nonce
        self.output_key = signer.set_counterparty_key(self.id, counterparty.KEY)
        self.parameters = None

    def set_parameters(self, capacity_sat, txid=None, index=0, **fields):
        self.parameters = ChannelParameters(
            **{"is_opener": False, "local": OWNER, "remote": PEER, **fields},
            funding_txid=txid or secrets.token_bytes(32),
            funding_output_index=index,
            capacity_sat=capacity_sat,
        )

    def get_input(self):
        parameters = self.parameters
        outpoint = parameters.funding_txid + struct.pack("<I", parameters.funding_output_index)
        return outpoint, parameters.capacity_sat, self.output_key

    def describe_commitment(self, is_local, number, balance_sat, htlcs=()):
        pending_msat = sum(htlc.amount_msat for htlc in htlcs)
        commitment = Commitment(
            is_local=is_local,
            number=number,
            per_commitment_point=musig.multiply_generator(get_commitment_secret(is_local, number)),
            feerate_per_kw=FEERATE_PER_KW,
            local_balance_msat=balance_sat * 1000,
            remote_balance_msat=(self.parameters.capacity_sat - balance_sat) * 1000 - pending_msat,
            htlcs=tuple(htlcs),
        )
        return commitment, build_commitment(self.parameters, commitment, self.get_input())

    def create_request(self, described, transaction, nonce=None):
        """With our `nonce`, the request has the counterparty's partial signature."""
        input_index = transaction.inputs.index(self.get_input())
        sighash, peer = transaction.compute_sighash(input_index), self.counterparty()
        part = nonce and peer.compute_partial_signature(self.funding_key, nonce, sighash)
        description = Description(self.parameters, described)
        return SigningRequest(self.id, sighash, b"".join(peer.nonce), part, description=description)

    def sign_remote_commitment(self, number, balance_sat, htlcs=()):
        request = self.create_request(*self.describe_commitment(False, number, balance_sat, htlcs))
        with convert_refusal():
            return self.signer.sign_remote_commitment(request)

    def accept_local_commitment(self, number, balance_sat, htlcs=(), needs_revocation=True):
        """Return the commitment, after verifying its complete signature."""
        described, transaction = self.describe_commitment(True, number, balance_sat, htlcs)
        request = self.create_request(described, transaction, self.nonce)
        with convert_refusal():
            accepted = self.signer.accept_local_commitment(number, [request])
        if needs_revocation:
            self.nonce = self.signer.revoke(accepted)[0].next_nonce
        signature = self.signer.get_commitment_signature(self.id, request.sighash)
        self.verify_signature(signature, request.sighash)
        return transaction

    def exchange_commitments(self, number, balance_sat, htlcs=(), needs_revocation=True):
        self.sign_remote_commitment(number, balance_sat, htlcs)
        return self.accept_local_commitment(number, balance_sat, htlcs, needs_revocation)

    def verify_signature(self, signature, sighash):
        require(PublicKeyXOnly(self.output_key).verify(signature, sighash), "invalid signature")

    def sign_close(self, outputs):
        """Sign as the closee, and verify the complete signature."""
        transaction = Transaction([self.get_input()], outputs, 0xFFFFFFFD)
        nonce = self.signer.reserve_spend_nonce(self.id)
        request = self.create_request(nestsig.Close(transaction.serialize()), transaction, nonce)
        with convert_refusal():
            self.verify_signature(
                self.signer.close(request, "announced").signature, request.sighash
            )

    def sign_splice_input(self, new_funding, transaction, nonce):
        """Sign with the spend `nonce`, and verify the complete signature."""
        splice = nestsig.Splice(encode_psbt(*transaction.build_psbt_maps()))
        request = self.create_request(splice, transaction, nonce)
        with convert_refusal():
            result = self.signer.sign_splice_input(new_funding.id, request)
        self.verify_signature(result.signature, request.sighash)


class Approver:
    """`nestsig-approver` for all replicas of signer `a`."""

    def __init__(
        self, cluster, channel_limit_sat, funding_limit_sat=0, wallet_rules="", parties=(OWNER,)
    ):
        self.cluster, self.directory = cluster, create_identity(cluster, "approver")
        self.config_path, self.address = self.directory / "approver.toml", "127.0.0.1:7500"
        signers = cluster.find_processes("signer", "a")
        names = ("revocation", "payment", "delayed_payment", "htlc")
        rows = ([getattr(party, f"{name}_basepoint").hex() for name in names] for party in parties)
        (self.directory / "basepoints.txt").write_text(
            "".join(" ".join(row) + "\n" for row in rows)
        )
        self.config_path.write_text(
            f'listen = "{self.address}"\nsigners = ["a"]\n'
            f'enrollments = "{signers[0]["data_dir"]}/enrollments.jsonl"\n{wallet_rules}\n'
            '[channels]\nbasepoints_file = "basepoints.txt"\nmax_fee_rate = 100\n'
            "new_channels = [{ first = 0, last = 999_999 }]\n"
            f'close_destinations = ["{encode_address(CLOSE_KEY)}"]\n'
            f"daily_limit_sat = {channel_limit_sat}\n"
            f"daily_funding_limit_sat = {funding_limit_sat}\n"
        )

    def run_command(self, name):
        command = [APPROVER_BINARY, name, "--config", self.config_path]
        return subprocess.run(command, capture_output=True, text=True, timeout=30)

    def install(self):
        require(self.run_command("init").returncode == 0, "init failed")
        self.start_process()
        for signer in self.cluster.find_processes("signer", "a"):
            set_approver(signer, self.address, "approver")
        return self

    def start_process(self):
        command = [APPROVER_BINARY, "run", "--config", self.config_path]
        with (self.directory / "process.log").open("a") as log:
            self.process = self.cluster.spawn(command, subprocess.PIPE, log, text=True)
        require("listening" in self.process.stdout.readline(), "the approver did not start")

    def read_usage(self):
        return json.loads(self.run_command("status").stdout)

    def read_audit_log(self):
        lines = (self.directory / "audit.jsonl").read_text().splitlines()
        return [json.loads(line) for line in lines]

    def read_last_reason(self):
        reasons = [line["reason"] for line in self.read_audit_log() if "reason" in line]
        return reasons[-1] if reasons else None


@contextlib.contextmanager
def start_channel_cluster(*cluster_options, retry_timeout_s=10.0, **approver_options):
    """Yield a cluster of the signers `a` and `b`, the approver of `a`, and a `ChannelSigner`."""
    with create_two_signer_cluster("--allow-counterparty", *cluster_options) as cluster:
        approver = Approver(cluster, **approver_options).install()
        path = Path(cluster.directory.name) / "channels.db"
        signer = nestsig.ChannelSigner.recover(
            create_client(cluster),
            path,
            tree="t",
            key_indexes=range(100, 100_000),
            retry_timeout_s=retry_timeout_s,
        )
        yield cluster, approver, signer


def open_channel(signer, capacity_sat, balance_sat, **fields):
    funding = Funding(signer, signer.open())
    funding.set_parameters(capacity_sat, **fields)
    funding.exchange_commitments(0, balance_sat)
    return funding


def check_listed_balance(format_list):
    """Add an approver to a funded channel, with `existing_channels_file` `format_list(channel)`.

    `new_channels` starts at 0, as in the manual, and then excludes the channel's key index.
    """
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        path = Path(cluster.directory.name) / "node.db"
        signer = nestsig.ChannelSigner.recover(create_client(cluster), path, tree="t")
        channel, approver = open_channel(signer, 1_000_000, 600_000), Approver(cluster, 50_000)
        append_text(approver.config_path, 'existing_channels_file = "existing.txt"\n')
        (approver.directory / "existing.txt").write_bytes(format_list(channel).encode())
        if "existing" in approver.run_command("check").stderr:
            replace_text(approver.config_path, "first = 0", "first = 1")
        approver.install()
        with contextlib.suppress(RefusalError):
            channel.sign_remote_commitment(1, 0)
            check_promise(
                False,
                "a commitment that pays us 0 of 600,000 sat is signed, and the approver counts "
                f"{approver.read_usage()}",
            )
