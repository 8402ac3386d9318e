"""A Lightning node on `ChannelSigner` with a scripted peer, and `nestsig-approver` for channels."""

import json
import re
import secrets
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

from coincurve import PublicKeyXOnly

import nestsig
from support import musig
from support.approvers import APPROVER_BINARY, set_approver
from support.assertions import require
from support.psbt import encode_output, encode_transaction

CLOSE_KEY, PEER_CLOSE_KEY = (musig.multiply_generator(scalar)[1:] for scalar in (901, 902))


def create_party(first_scalar):
    names = ("revocation", "payment", "delayed_payment", "htlc")
    basepoints = {
        f"{name}_basepoint": musig.multiply_generator(first_scalar + index)
        for index, name in enumerate(names)
    }
    return nestsig.Party(**basepoints, to_self_delay=144, dust_limit_sat=354)


LOCAL, REMOTE = create_party(100), create_party(200)


class ChannelApprover:
    """`nestsig-approver` for the signer `a`, with the identity `b`."""

    def __init__(self, cluster, limit_sat=10_000_000, extra_lines=""):
        identity, self.signer = (cluster.find_processes("signer", name)[0] for name in "ba")
        self.cluster, self.directory = cluster, Path(identity["data_dir"])
        self.config_path = self.directory / "approver.toml"
        points = [musig.multiply_generator(100 + index).hex() for index in range(4)]
        (self.directory / "basepoints.txt").write_text(" ".join(points) + "\n")
        close_descriptor = f"tr({CLOSE_KEY.hex()})"
        self.config_path.write_text(
            f'listen = "127.0.0.1:7500"\nsigners = ["a"]\n'
            f'enrollments = "{self.signer["data_dir"]}/enrollments.jsonl"\n'
            f'[channels]\nbasepoints_file = "basepoints.txt"\n'
            f"new_channels = [{{ first = 0, last = 999 }}]\n"
            f'close_destinations = ["{close_descriptor}"]\n'
            f"daily_limit_sat = {limit_sat}\nmax_fee_rate = 100\n{extra_lines}"
        )

    def run_command(self, name):
        command = [APPROVER_BINARY, name, "--config", self.config_path]
        return subprocess.run(command, capture_output=True, text=True, timeout=30)

    def start_process(self):
        command = [APPROVER_BINARY, "run", "--config", self.config_path]
        self.process = self.cluster.spawn(command, subprocess.PIPE, text=True)
        require("listening" in self.process.stdout.readline(), "the approver did not start")

    def install(self):
        require(self.run_command("init").returncode == 0, "init failed")
        self.start_process()
        set_approver(self.signer, "127.0.0.1:7500")
        return self

    def read_channel_usage(self):
        return json.loads(self.run_command("status").stdout)["channels_sat"]

    def read_last_reason(self):
        lines = (self.directory / "audit.jsonl").read_text().splitlines()
        return json.loads(lines[-1]).get("reason")


@dataclass
class Funding:
    """One funding output, whose other participant is `musig.Counterparty`."""

    signer: nestsig.ChannelSigner
    id: nestsig.FundingId
    funding_key: bytes
    output_key: bytes
    nonce: bytes
    parameters: nestsig.ChannelParameters

    @classmethod
    def create(cls, signer, new_funding, capacity_sat=1_000_000, is_opener=True):
        output_key = signer.set_counterparty_key(new_funding.id, musig.Counterparty.KEY)
        parameters = nestsig.ChannelParameters(
            funding_txid=secrets.token_bytes(32),
            funding_output_index=0,
            capacity_sat=capacity_sat,
            is_opener=is_opener,
            local=LOCAL,
            remote=REMOTE,
        )
        key, nonce = new_funding.funding_key, new_funding.nonce
        return cls(signer, new_funding.id, key, output_key, nonce, parameters)

    def get_outpoint(self):
        return self.parameters.funding_txid + bytes(4)

    def build_request(self, transaction, call, own_nonce=None):
        """Return a described request, with the peer's partial signature for `own_nonce`.

        `call` rejects a wrong sighash before it signs, and its error names the right one.
        """
        peer, description = musig.Counterparty(), nestsig.Description(self.parameters, transaction)
        request = nestsig.SigningRequest(
            self.id, bytes(32), b"".join(peer.nonce), description=description
        )
        try:
            call(request)
        except Exception as error:
            match = re.search("[0-9a-f]{64}", str(error))
            require(match, error)
        sighash = bytes.fromhex(match[0])
        part = own_nonce and peer.compute_partial_signature(self.funding_key, own_nonce, sighash)
        return replace(request, sighash=sighash, counterparty_signature=part)

    def describe_commitment(self, is_local, number, balance_sat, htlcs=(), feerate_per_kw=1000):
        other_msat = (self.parameters.capacity_sat - balance_sat) * 1000
        return nestsig.Commitment(
            is_local=is_local,
            number=number,
            per_commitment_point=musig.multiply_generator(1000 + 2 * number + is_local),
            feerate_per_kw=feerate_per_kw,
            local_balance_msat=balance_sat * 1000,
            remote_balance_msat=other_msat - sum(htlc.amount_msat for htlc in htlcs),
            htlcs=htlcs,
        )

    def sign_remote_commitment(self, number, *arguments, **options):
        commitment = self.describe_commitment(False, number, *arguments, **options)
        call = self.signer.sign_remote_commitment
        return call(self.build_request(commitment, call))

    def build_local_request(self, number, *arguments, **options):
        return self.build_request(
            self.describe_commitment(True, number, *arguments, **options),
            lambda request: self.signer.accept_local_commitment(number, [request]),
            self.nonce,
        )

    def exchange_commitments(self, number, *arguments, **options):
        """Sign both sides' commitment `number`, revoke the previous, and return our sighash."""
        self.sign_remote_commitment(number, *arguments, **options)
        request = self.build_local_request(number, *arguments, **options)
        accepted = self.signer.accept_local_commitment(number, [request])
        self.nonce = self.signer.revoke(accepted)[0].next_nonce
        return request.sighash

    def sign_close(self, own_sat, peer_sat, is_closer=True, outputs=None):
        own_key = musig.derive_taproot_key(b"\2" + CLOSE_KEY)[1:]
        amounts = ((own_sat, own_key), (peer_sat, PEER_CLOSE_KEY))
        outputs = outputs or [encode_output(*output) for output in amounts if output[0]]
        close = nestsig.Close(encode_transaction([self.get_outpoint()], outputs))
        source = "fresh" if is_closer else "announced"
        nonce = None if is_closer else self.signer.reserve_spend_nonce(self.id)
        request = self.build_request(close, lambda probe: self.signer.close(probe, source), nonce)
        result = self.signer.close(request, source)
        require(
            is_closer or PublicKeyXOnly(self.output_key).verify(result.signature, request.sighash),
            "the closing signature is invalid",
        )
        return result


def check_destination(directory, entry):
    """Return the result of `nestsig-approver check` for one entry of `allowed_destinations`."""
    (directory / "enrollments.jsonl").touch()
    (directory / "approver.toml").write_text(
        'listen = "127.0.0.1:7500"\nsigners = ["a"]\nenrollments = "enrollments.jsonl"\n'
        f'[wallet]\nallowed_destinations = ["{entry}"]\ndaily_limit_sat = 1\nmax_fee_rate = 1\n'
    )
    command = [APPROVER_BINARY, "check", "--config", directory / "approver.toml"]
    return subprocess.run(command, capture_output=True, text=True, timeout=30)
