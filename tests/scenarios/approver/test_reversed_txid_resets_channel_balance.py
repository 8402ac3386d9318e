"""Expected: the approver rejects the configuration, or refuses a commitment that gives away 600,000
sat under a daily limit of 50,000. Trigger: the reversed txid. `--control` has a block explorer's.

Fault: an approver is added to a funded channel. Its line in `existing_channels_file` has the txid
in the byte order of the description, and `new_channels` starts at 0 as in the manual. `check`
accepts that contradiction, the line matches nothing, and the channel registers as a new one.
"""

from pathlib import Path

import nestsig
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.cluster import create_two_signer_cluster
from support.described_channels import ChannelApprover, Funding
from support.python_client import create_client


@known_issue
def test_reversed_txid_resets_channel_balance():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        client, path = create_client(cluster), Path(cluster.directory.name) / "node.db"
        with nestsig.ChannelSigner.recover(client, path, tree="t") as signer:
            funding = Funding.create(signer, signer.open())
            funding.exchange_commitments(0, 600_000)

            approver = ChannelApprover(cluster, 50_000, 'existing_channels_file = "existing.txt"\n')
            txid = funding.parameters.funding_txid[:: -1 if IS_CONTROL else 1]
            line = f"{funding.id.channel} {txid.hex()}:0 600000\n"
            (approver.directory / "existing.txt").write_text(line)
            result = approver.run_command("check")
            if result.returncode != 0 and "existing" in result.stderr:
                return
            approver.install()
            try:
                funding.sign_remote_commitment(1, 0)
                is_signed = True
            except nestsig.FailedError:
                is_signed = False
            usage_sat = approver.read_channel_usage()
    check_promise(
        not is_signed,
        f"a commitment that pays us 0 of 600,000 sat is signed, and counts {usage_sat}",
    )
