"""Expected: signer keys of a rehearsal with `test_cluster`, of which the review says "Never use
this with funds", do not become those of production when the owners edit the manifest's hosts and
repeat the steps. The ceremony may refuse the change.

With `--control` the owners start production in empty directories.
"""

import re
import shutil

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, NETWORK, Ceremony, CommandError


def review_tree_key(ceremony, manifest):
    ceremony.create_keys(manifest)
    ceremony.review_bundle()
    return re.search(r"tree custody: key (\w+)", ceremony.reviews["alice"])[1]


def test_rehearsal_keys_become_production_keys() -> None:
    with Ceremony() as ceremony:
        rehearsal = "test_cluster = true\n" + EXAMPLE_MANIFEST.replace(NETWORK, "127.0.0")
        rehearsal_key = review_tree_key(ceremony, rehearsal)
        for owner in ceremony.list_owners():
            ceremony.run_setup_script(
                owner, f"nestsig ceremony next --owner {owner} --confirm {ceremony.code}"
            )
            if IS_CONTROL:
                shutil.rmtree(ceremony.get_workstation(owner))
        try:
            production_key = review_tree_key(ceremony, EXAMPLE_MANIFEST)
        except CommandError as error:
            require(not IS_CONTROL, str(error))
            return
        check_promise(
            production_key != rehearsal_key,
            f"production has the rehearsal's key:\n{ceremony.reviews['alice']}",
        )
