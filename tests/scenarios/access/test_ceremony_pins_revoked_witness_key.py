"""Expected: after the steps of "A stolen TLS key" in docs/runbook.md for a witness, a later change
of the manifest neither pins the stolen key in a new signer, nor demands it back in an existing one.

With `--control` the witness keeps its key, and nothing is revoked.
"""

import tomllib

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, SECOND_TREE_MANIFEST, Ceremony, replace_once

WITNESS_HOST, WITNESS = "192.0.2.23", "hosts/192.0.2.23/witness.witness-3"
SIGNERS = {"192.0.2.12": "hosts/*/signer.bob", "192.0.2.13": "hosts/*/signer.carol"}


def read_pin(ceremony):
    path = ceremony.get_machine(WITNESS_HOST) / WITNESS / "descriptor.toml"
    return tomllib.loads(path.read_text())["pin"]


def replace_stolen_key(ceremony):
    """Follow the runbook, and return the stolen key's pin."""
    stolen_pin = read_pin(ceremony)
    ceremony.run_setup_script(
        WITNESS_HOST,
        f"cp {WITNESS}/tls.crt $PUBLIC/stolen.crt; "
        f"nestsig certificate request --dir {WITNESS} --new-key; cp {WITNESS}/tls.csr "
        f"$PUBLIC/new.csr",
    )
    ceremony.run_setup_script(
        "operator",
        "nestsig ca issue --dir ca --name witness-3 --request $PUBLIC/new.csr --output "
        "$PUBLIC/new.crt",
    )
    ceremony.run_setup_script(
        WITNESS_HOST, f"nestsig certificate install --dir {WITNESS} --certificate $PUBLIC/new.crt"
    )
    for host, directory in SIGNERS.items():
        ceremony.run_setup_script(
            host, f"sed -i s/{stolen_pin}/{read_pin(ceremony)}/ {directory}/config.toml"
        )
    peers = SIGNERS | {WITNESS_HOST: WITNESS, "192.0.2.31": "hosts/*/coordinator.coordinator"}
    for host, directory in peers.items():
        ceremony.run_setup_script(
            host,
            f"nestsig certificate revoke --dir {directory} --certificate $PUBLIC/stolen.crt; "
            f"nestsig process reload {directory}",
        )
    require(ceremony.wait_for_signature(), "the tree does not sign after the rotation")
    # An owner may show the rotated directory to the ceremony, as it does for a new replica.
    ceremony.copy_to_workstation("bob", WITNESS_HOST, "witness.witness-3")
    return stolen_pin


@pytest.mark.parametrize("change", ["new_signer", "moved_witness"])
def test_ceremony_pins_revoked_witness_key(change: str) -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        stolen_pin = None if IS_CONTROL else replace_stolen_key(ceremony)
        if change == "moved_witness":
            error = ceremony.try_manifest(
                replace_once(EXAMPLE_MANIFEST, "192.0.2.24", "192.0.2.25")
            )
            check_promise(
                not (error and stolen_pin and stolen_pin in error),
                f"the command accepts only a value with the stolen pin {stolen_pin}: {error}",
            )
            require(error is None or not IS_CONTROL, error)
        elif error := ceremony.try_manifest(SECOND_TREE_MANIFEST):
            require(not IS_CONTROL, error)
        else:
            config = ceremony.read_config("192.0.2.16", "signer.dave")
            pins = {witness["name"]: witness["pin"] for witness in config["witnesses"]}
            check_promise(
                pins["witness-3"] == read_pin(ceremony),
                f"expected the pin {read_pin(ceremony)}, got {pins['witness-3']}; the "
                f"stolen pin is "
                f"{stolen_pin}, and revoked_keys is {config['tls'].get('revoked_keys')}",
            )
