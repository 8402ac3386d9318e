"""Expected: after the steps of "A compromised coordinator" in docs/runbook.md, a later change of
the manifest enrolls no tree with the compromised coordinator's audit key. It may be refused.

With `--control` the coordinator is not replaced.
"""

import json

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, SECOND_TREE_MANIFEST, Ceremony

HOST, COORDINATOR = "192.0.2.31", "hosts/192.0.2.31/coordinator.coordinator"


def replace_coordinator(ceremony):
    run = ceremony.run_setup_script
    run(
        HOST,
        f"cp {COORDINATOR}/tls.crt $PUBLIC/compromised.crt; cp {COORDINATOR}/ca.crt $PUBLIC; "
        f"nestsig backup save --output-dir backup --identity-file backup.key {COORDINATOR}",
    )
    for _, host, path in ceremony.list_instances():
        if host != HOST:
            run(
                host,
                f"nestsig certificate revoke --dir {path} --certificate $PUBLIC/compromised.crt; "
                f"nestsig process reload {path}; "
                f"cp {path}/descriptor.toml $PUBLIC/{path.rsplit('.', 1)[1]}.toml",
            )
    run(
        HOST,
        f"nestsig process stop --kill {COORDINATOR}; mv -T {COORDINATOR} compromised; "
        f"nestsig init coordinator --dir {COORDINATOR} --name coordinator --client payments "
        f"--grpc-listen {HOST}:7103 --http-listen {HOST}:7104 --witness $PUBLIC/witness-?.toml; "
        f"cp compromised/trees.store.bookmark {COORDINATOR}; cp {COORDINATOR}/tls.csr "
        f"$PUBLIC/new.csr; "
        f"nestsig tree create --dir {COORDINATOR} --name custody --output $PUBLIC/top.invitation "
        "--child $PUBLIC/alice.toml --child $PUBLIC/compliance.toml > $PUBLIC/custody.hex",
    )
    run(
        "operator",
        f"nestsig ca issue --dir ca --name coordinator --host {HOST} "
        "--request $PUBLIC/new.csr --output $PUBLIC/new.crt",
    )
    for host, name, options in (
        ("192.0.2.11", "signer.alice", "top.invitation"),
        ("192.0.2.13", "group.compliance", "top.invitation --output $PUBLIC/group.invitation"),
        ("192.0.2.12", "signer.bob", "group.invitation"),
        ("192.0.2.13", "signer.carol", "group.invitation"),
    ):
        run(
            host,
            f"nestsig enroll --dir hosts/*/{name} --tree-key $(cat $PUBLIC/custody.hex) "
            f"--invitation $PUBLIC/{options}; nestsig process restart hosts/*/{name}",
        )
    run(
        HOST,
        f"nestsig certificate install --dir {COORDINATOR} --ca $PUBLIC/ca.crt "
        f"--certificate $PUBLIC/new.crt; "
        f"nestsig store revert --config {COORDINATOR}/config.toml --accept-data-loss "
        f"--input backup/*.backup --identity-file backup.key; nestsig process start {COORDINATOR}",
    )
    require(ceremony.wait_for_signature(), "the new coordinator does not sign")


def test_ceremony_enrolls_compromised_audit_key() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        if not IS_CONTROL:
            replace_coordinator(ceremony)
        error = ceremony.try_manifest(SECOND_TREE_MANIFEST)
        require(error is None or not IS_CONTROL, error)
        path = (
            ceremony.get_machine("192.0.2.11") / "hosts/192.0.2.11/signer.alice/enrollments.jsonl"
        )
        enrollments = [json.loads(line) for line in path.read_text().splitlines()]
        audit_keys = {entry["tree"]: entry["audit_public_key"] for entry in enrollments}
        check_promise(
            len(set(audit_keys.values())) == 1,
            f"custody-2 has the compromised audit key: {audit_keys}; the operator got: {error}",
        )
