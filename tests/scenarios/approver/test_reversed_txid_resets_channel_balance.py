"""Expected: the approver rejects the configuration, or refuses a commitment that gives away 600,000
sat under a daily limit of 50,000. Trigger: the reversed txid. `--control` has a block explorer's.

Fault: an approver is added to a funded channel. Its line in `existing_channels_file` has the txid
in the byte order of the description, and `new_channels` starts at 0 as in the manual. `check`
accepts that contradiction, the line matches nothing, and the channel registers as a new one.
"""

from support.approved_channels import check_listed_balance
from support.assertions import IS_CONTROL


def test_reversed_txid_resets_channel_balance():
    def format_list(channel):
        txid = channel.parameters.funding_txid[:: -1 if IS_CONTROL else 1]
        return f"{channel.id.channel} {txid.hex()}:0 600000\n"

    check_listed_balance(format_list)
