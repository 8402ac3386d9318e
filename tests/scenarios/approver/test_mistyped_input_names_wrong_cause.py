"""Expected: a Bech32 address with one wrong character is not called a legacy address. A `zpub` is
named as such or accepted. A share whose `set` has the letter O, or whose `share` is wrapped over
lines as on paper, is accepted or gets another error than an empty file. `--control` uses mistakes
with a good message: a test network's address, an xprv, and a letter O or a wrong digit in `share`.

Fault: three ordinary mistakes get an error that names another cause, or none.
"""

import os
import re
import tempfile
import textwrap
from pathlib import Path

import pytest

from support.approvers import check_destination
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_nestsig, run_setup_command

pytest.importorskip("btclib_wallet")
from btclib_wallet import bip32

from support.assertions import known_issue

ZPUB_VERSION = bytes.fromhex("04b24746")


def test_mistyped_address():
    directory = Path(tempfile.mkdtemp())
    address = (
        "tb1qw508d6qejxtdg4y5r3zarvary0c5xw7kxpjzsx"
        if IS_CONTROL
        else "bc1p5cyxnuxmeuwuvkwfem96lqzszd02n6xdcjrs20cac6yqjjwudpxqkedrcq"
    )
    result = check_destination(directory, address)
    require(result.returncode != 0, "the address is accepted")
    check_promise(not re.search("legacy|base58", result.stderr), result.stderr)


def test_zpub():
    directory = Path(tempfile.mkdtemp())
    root_key = bip32.rootxprv_from_seed(bytes([1]) * 32)
    zpub = bip32.BIP32KeyData.b58decode(bip32.xpub_from_xprv(root_key))
    fields = ("depth", "parent_fingerprint", "index", "chain_code", "key")
    zpub = bip32.BIP32KeyData(ZPUB_VERSION, *(getattr(zpub, name) for name in fields)).b58encode()
    result = check_destination(directory, f"wpkh({root_key if IS_CONTROL else zpub}/0/*)")
    is_named = re.search("secret" if IS_CONTROL else "zpub|xpub|SLIP", result.stderr)
    check_promise(result.returncode == 0 or is_named, result.stderr)


@known_issue
def test_transcribed_share():
    directory = Path(tempfile.mkdtemp())
    os.chdir(directory)
    for command in (
        "init witness --dir w --name w --address 127.0.0.1:7100 --signer a --test-cluster",
        "init signer --dir s --name a --address 127.0.0.1:7101 --witness w/descriptor.toml "
        "--identity-file identity.key --policy allow-all --test-cluster",
        "ca create --dir ca",
        "ca issue --dir ca --name a --request s/tls.csr --output a.crt",
        "certificate install --dir s --certificate a.crt --ca ca/ca.crt",
        "backup create --dir s --file s.backup --shares 2-of-3 --share-dir shares",
    ):
        run_setup_command(*command.split())
    path = directory / "shares/share-1.toml"
    text = path.read_text()
    digits = re.search('share = "(.*)"', text)[1]
    if IS_CONTROL:
        copies = [text.replace(digits, prefix + digits[1:]) for prefix in "O7"]
    else:
        wrapped = "\n".join(textwrap.wrap(digits, 64))
        copies = [re.sub('set = ".', 'set = "O', text), text.replace(digits, wrapped)]
    errors = []
    for index, copy in enumerate(["", *copies]):
        path.write_text(copy)
        command = f"backup restore --dir r{index} --file s.backup --identity-file identity.key"
        shares = ["--share-file", path, "--share-file", "shares/share-2.toml"]
        errors.append(run_nestsig(*command.split(), *shares).stderr)
    check_promise(errors[0] not in errors[1:], f"the error is that of an empty file: {errors[0]}")
