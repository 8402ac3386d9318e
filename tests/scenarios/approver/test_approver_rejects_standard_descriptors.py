"""Expected: `check` accepts each, or the manual names it as unsupported. Trigger: those three
forms. `--control` uses `multi_a()`, an address and `tr()`.

Fault: the approver's lists take "addresses and descriptors", but not `sortedmulti_a()`, the usual
form of a Taproot multisig wallet, nor `addr()` (BIP-385) or `rawtr()`.
"""

import tempfile
from pathlib import Path

from support import musig
from support.approvers import check_destination
from support.assertions import IS_CONTROL, check_promise
from support.commands import REPOSITORY

ADDRESS = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"


def test_approver_rejects_standard_descriptors():
    directory = Path(tempfile.mkdtemp())
    first, second, third = (musig.multiply_generator(scalar)[1:].hex() for scalar in (2, 3, 4))
    entries = {
        "sortedmulti_a": f"tr({first},{'' if IS_CONTROL else 'sorted'}multi_a(2,{second},{third}))",
        "addr(": ADDRESS if IS_CONTROL else f"addr({ADDRESS})",
        "rawtr": f"{'' if IS_CONTROL else 'raw'}tr({first})",
    }
    manual = (REPOSITORY / "docs/approver.md").read_text()
    results = [
        check_destination(directory, entry) for name, entry in entries.items() if name not in manual
    ]
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    check_promise(not errors, f"check rejects valid descriptors: {errors}")
