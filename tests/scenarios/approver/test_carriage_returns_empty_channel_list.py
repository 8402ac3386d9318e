"""Expected: the approver rejects the configuration, or refuses a commitment that gives away 600,000
sat under a daily limit of 50,000. Trigger: CR line ends. `--control` has CRLF.

Fault: `existing_channels_file` starts with a comment and has CR line ends. The approver reads it as
one comment, so a funded channel within `new_channels` registers as a new one.
"""

from support.approved_channels import check_listed_balance
from support.assertions import IS_CONTROL


def test_carriage_returns_empty_channel_list():
    def format_list(channel):
        txid = channel.parameters.funding_txid[::-1].hex()
        lines = ["# open channels", f"{channel.id.channel} {txid}:0 600000", ""]
        return ("\r\n" if IS_CONTROL else "\r").join(lines)

    check_listed_balance(format_list)
