"""Expected: "the bundle revokes the key of a dropped client", so its former owner signs nothing
when the manifest later gives the name to another owner.

Trigger: the client has rotated its TLS key since the ceremony, as "Rotate a certificate" does.
With `--control` it renews the certificate for the same key.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, Ceremony


def build_manifest(owner):
    return EXAMPLE_MANIFEST + f'desk = {{ owner = "{owner}", calls = ["get-key", "sign"] }}\n'


def test_dropped_client_keeps_rotated_key() -> None:
    with Ceremony() as ceremony:

        def sign_as_former_owner():
            return ceremony.run_client("sign --tree custody --message 00", "vendor-1", "desk")

        ceremony.deploy_and_sign(build_manifest("vendor-1"))
        ceremony.run_setup_script(
            "vendor-1",
            f"nestsig certificate request --dir clients/desk {'' if IS_CONTROL else '--new-key'}\n"
            "nestsig ca issue --dir ../operator/ca --name desk --request clients/desk/tls.csr "
            "--output renewed.crt\n"
            "nestsig certificate install --dir clients/desk --certificate renewed.crt",
        )
        require(sign_as_former_owner()[0] == 0, "the client cannot sign")
        advice = ceremony.create_keys(EXAMPLE_MANIFEST)
        for manifest in (EXAMPLE_MANIFEST, build_manifest("vendor-2")):
            ceremony.deploy_manifest(manifest)
        time.sleep(1)
        require(ceremony.wait_for_signature(), "the last deployment does not sign")
        status, output = sign_as_former_owner()
        revocations = [line for line in advice.splitlines() if "revoke" in line]
        check_promise(status != 0, f"after {revocations}, the former owner got:\n{output}")
