"""Expected: if the manifest drops a client, and later gives its name to another owner, the former
owner's key signs nothing, or the CA's owner is told to have it revoked.

With `--control` one change gives the name to the other owner.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, Ceremony


def build_manifest(owner):
    return EXAMPLE_MANIFEST + f'desk = {{ owner = "{owner}", calls = ["get-key", "sign"] }}\n'


def test_dropped_client_regains_access() -> None:
    with Ceremony() as ceremony:

        def sign_as_former_owner():
            return ceremony.run_client("sign --tree custody --message 00", "vendor-1", "desk")

        ceremony.deploy_and_sign(build_manifest("vendor-1"))
        require(sign_as_former_owner()[0] == 0, "the client cannot sign")
        outputs = []
        for manifest in [EXAMPLE_MANIFEST] * (not IS_CONTROL) + [build_manifest("vendor-2")]:
            outputs.append(ceremony.create_keys(manifest))
            ceremony.deploy_manifest(manifest)
            outputs += [ceremony.reviews["operator"], *ceremony.installations.values()]
        time.sleep(1)
        status, output = sign_as_former_owner()
        check_promise(
            status != 0 or any("revoke" in text for text in outputs),
            f"no command asked for a revocation, and the former owner got:\n{output}",
        )
