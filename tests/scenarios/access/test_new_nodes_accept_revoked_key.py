"""Expected: a coordinator's key that every node has revoked, as docs/runbook.md says, stays locked
out after the owners replace a member as docs/ceremony.md says, which creates a new top-level group.

With `--control` the manifest does not change.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, SECOND_TREE_MANIFEST, Ceremony
from support.concurrency import wait_until
from support.deployment import is_accepted
from support.identities import load_tls_context

HOST, COORDINATOR = "192.0.2.31", "hosts/192.0.2.31/coordinator.coordinator"


def test_new_nodes_accept_revoked_key() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        ceremony.run_setup_script(
            HOST,
            f"mkdir $PUBLIC/stolen; cp {COORDINATOR}/{{tls.key,tls.crt,ca.crt}} $PUBLIC/stolen; "
            f"nestsig certificate request --dir {COORDINATOR} --new-key; "
            f"cp {COORDINATOR}/tls.csr $PUBLIC/new.csr",
        )
        context = load_tls_context(ceremony.root / "public/stolen")
        context.check_hostname = False

        def list_accepting_groups():
            groups = [
                (host, path) for _, host, path in ceremony.list_instances() if "group." in path
            ]
            return [path for host, path in groups if is_accepted(context, f"{host}:7102")]

        require(list_accepting_groups(), "the key is refused before its revocation")
        ceremony.run_setup_script(
            "operator",
            f"nestsig ca issue --dir ca --name coordinator --host {HOST} "
            "--request $PUBLIC/new.csr --output $PUBLIC/new.crt",
        )
        ceremony.run_setup_script(
            HOST, f"nestsig certificate install --dir {COORDINATOR} --certificate $PUBLIC/new.crt"
        )
        for _, host, path in ceremony.list_instances():
            ceremony.run_setup_script(
                host,
                f"nestsig certificate revoke --dir {path} --certificate $PUBLIC/stolen/tls.crt; "
                f"nestsig process reload {path}",
            )
        require(ceremony.wait_for_signature(), "the tree does not sign after the rotation")
        require(wait_until(lambda: not list_accepting_groups(), 10), "the key is not revoked")

        # The owner of the new group shows the ceremony a directory that has the revocation.
        ceremony.copy_to_workstation("bob", "192.0.2.12", "signer.bob")
        ceremony.deploy_manifest(EXAMPLE_MANIFEST if IS_CONTROL else SECOND_TREE_MANIFEST)
        tree = "custody" if IS_CONTROL else "custody-2"
        require(ceremony.wait_for_signature(tree), f"{tree} does not sign")
        check_promise(
            wait_until(lambda: not list_accepting_groups(), 5),
            f"the revoked key is accepted by {list_accepting_groups()}",
        )
