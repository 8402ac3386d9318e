"""Expected: the approver rejects the configuration, or refuses a commitment that gives away 600,000
sat under a daily limit of 50,000. Trigger: CR line ends. `--control` has CRLF.

Fault: `existing_channels_file` starts with a comment and has CR line ends. The approver reads it as
one comment, so a funded channel within `new_channels` registers as a new one.
"""

from pathlib import Path

import nestsig
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.cluster import create_two_signer_cluster
from support.described_channels import ChannelApprover, Funding
from support.python_client import create_client


@known_issue
def test_carriage_returns_empty_channel_list():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        client, path = create_client(cluster), Path(cluster.directory.name) / "node.db"
        with nestsig.ChannelSigner.recover(client, path, tree="t") as signer:
            funding = Funding.create(signer, signer.open())
            funding.exchange_commitments(0, 600_000)

            approver = ChannelApprover(cluster, 50_000, 'existing_channels_file = "existing.txt"\n')
            txid = funding.parameters.funding_txid[::-1].hex()
            lines = ["# open channels", f"{funding.id.channel} {txid}:0 600000", ""]
            text = ("\r\n" if IS_CONTROL else "\r").join(lines)
            (approver.directory / "existing.txt").write_bytes(text.encode())
            result = approver.run_command("check")
            if result.returncode != 0 and "existing" in result.stderr:
                return
            approver.install()
            try:
                funding.sign_remote_commitment(1, 0)
                is_signed = True
            except nestsig.FailedError:
                is_signed = False
    check_promise(not is_signed, "a commitment that pays us 0 of 600,000 sat is signed")
