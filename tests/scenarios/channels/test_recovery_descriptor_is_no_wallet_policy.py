"""Expected: the descriptor is a BIP-388 policy, or `tree export` or the manual's section names that
limit. Trigger: the exported descriptor. `--control` replaces its internal key with an xpub.

Fault: the manual says that any Miniscript wallet with the recovery key can spend. Hardware wallets
sign a script path only after registering a BIP-388 policy, and Liana has the same rule: every key
is `XPUB/<M;N>/*`. The exported internal key is a plain key, so none of them accepts it.
"""

import json
import re
import tempfile
from pathlib import Path

import pytest

from support import musig
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import REPOSITORY, run_nestsig

pytest.importorskip("btclib_wallet")
from btclib_wallet import bip32, descriptors

from support.assertions import known_issue


def derive_xpub(seed_byte):
    root_key = bip32.rootxprv_from_seed(bytes([seed_byte]) * 32)
    return bip32.xpub_from_xprv(bip32.derive(root_key, "m/48h/0h/0h/2h"))


@known_issue
def test_recovery_descriptor_is_no_wallet_policy():
    directory = Path(tempfile.mkdtemp())
    keys = sorted(musig.multiply_generator(scalar).hex() for scalar in (5, 6))
    invitation = directory / "t.invitation"
    invitation.write_text(
        f'version = 1\ntree = "t"\nparent = "coordinator"\naudit_public_key = "{"01" * 32}"\n'
        f"key_path = [{json.dumps(keys)}]\n"
    )
    recovery_key = f"[a1b2c3d4/48h/0h/0h/2h]{derive_xpub(1)}/<0;1>/*"
    options = ["--recovery-key", recovery_key, "--recovery-delay", 52560]
    result = run_nestsig("tree", "export", "--invitation", invitation, *options)
    require(result.returncode == 0, result.stderr)
    text = result.stdout.strip()
    if IS_CONTROL:
        text = f"tr({derive_xpub(2)}/<0;1>/*," + text.split("#")[0].split(",", 1)[1]
    try:
        descriptors.wallet_policy(*map(descriptors.parse, descriptors.multipath_descriptors(text)))
        failure = None
    except ValueError as error:
        failure = error
    section = (REPOSITORY / "docs/clients.md").read_text().split("### Recovery path")[1]
    is_stated = re.search("388|(?i:hardware)", result.stderr + section.split("\n#")[0])
    check_promise(not failure or is_stated, f"no BIP-388 wallet accepts the descriptor: {failure}")
