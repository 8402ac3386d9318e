"""Fault: `ceremony next --confirm` is killed at each of its renames while it narrows a running
signer's policy, and is repeated.

Expected: one of the two runs says to reload or restart the signer (docs/ceremony.md), which
otherwise keeps signing under its wider policy. With `--control` nothing is killed.
"""

import itertools
import shutil

from support.assertions import IS_CONTROL, check_promise
from support.ceremony import EXAMPLE_MANIFEST, Ceremony, replace_once

HOST, RENAME_CALLS = "192.0.2.11", "rename,renameat,renameat2"


def test_repeated_confirm_omits_reload() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        ceremony.create_keys(
            replace_once(
                EXAMPLE_MANIFEST,
                "max_signatures_per_second = 8000",
                "channels = [{ first = 0, last = 9 }]",
            )
        )
        ceremony.review_bundle()
        machine = ceremony.get_machine(HOST)
        shutil.copytree(machine / "hosts", machine / "original")
        confirm = f"nestsig ceremony next --owner alice --confirm {ceremony.code}"
        for rename_number in itertools.count(1):
            shutil.copytree(machine / "original", machine / "hosts", dirs_exist_ok=True)
            tracer = f"strace -o /dev/null -e trace={RENAME_CALLS}"
            if not IS_CONTROL:
                tracer += f" -e inject={RENAME_CALLS}:signal=KILL:when={rename_number}"
            status, output = ceremony.run_script(
                HOST, f"cp $PUBLIC/ceremony.toml $PUBLIC/ceremony.bundle .; {tracer} {confirm}"
            )
            output += "\n" + ceremony.run_setup_script(HOST, confirm)
            check_promise(
                any(word in output.lower() for word in ("sighup", "reload", "restart")),
                f"rename {rename_number}: no run names the process to reload:\n{output}",
            )
            if status == 0:
                break
