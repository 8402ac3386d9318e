"""Expected: after the owners have changed the CA as docs/deployment.md says, the ceremony does not
install a new node that trusts only the removed CA. It may refuse the change.

With `--control` the CA is not changed.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, SECOND_TREE_MANIFEST, Ceremony


def change_authority(ceremony):
    ceremony.run_setup_script(
        "operator",
        "nestsig ca create --dir ca-2; cat ca/ca.crt ca-2/ca.crt > $PUBLIC/both.crt; "
        "cp ca-2/ca.crt $PUBLIC/new.crt",
    )
    directories = [(host, path) for _, host, path in ceremony.list_instances()]
    directories.append(("operator", "clients/payments"))

    def install_authorities(file_name):
        for location, path in directories:
            ceremony.run_setup_script(
                location,
                f"nestsig certificate install --dir {path} --ca $PUBLIC/{file_name} "
                f"--certificate {path}/tls.crt",
            )
        time.sleep(3.5)

    install_authorities("both.crt")
    for location, path in directories:
        name = path.replace("/", ".").rsplit(".", 1)[1]
        host_option = f"--host {location}" if name == "coordinator" else ""
        ceremony.run_setup_script(
            location,
            f"nestsig certificate request --dir {path}; cp {path}/tls.csr $PUBLIC/{name}.csr",
        )
        ceremony.run_setup_script(
            "operator",
            f"nestsig ca issue --dir ca-2 --name {name} {host_option} "
            f"--request $PUBLIC/{name}.csr --output $PUBLIC/{name}.crt",
        )
        ceremony.run_setup_script(
            location, f"nestsig certificate install --dir {path} --certificate $PUBLIC/{name}.crt"
        )
    time.sleep(3.5)
    install_authorities("new.crt")


def test_ceremony_installs_removed_ca() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        if not IS_CONTROL:
            change_authority(ceremony)
        require(ceremony.wait_for_signature(), "the tree does not sign with the new CA")
        if error := ceremony.try_manifest(SECOND_TREE_MANIFEST):
            require(not IS_CONTROL, error)
            return
        check_promise(
            ceremony.wait_for_signature("custody-2", timeout_s=15),
            "the new tree does not sign:\n"
            + ceremony.read_log_tail("192.0.2.16", "signer.dave", 1),
        )
