"""Expected: "a replica that starts beside a frozen one is frozen too", where two replicas "know
each other if either lists the other".

Trigger: after a successful `freeze`, the first replica is lost with its witnesses. It is restored
with a new witness from the ceremony's backup, which does not list the second replica. That one
runs, is frozen, and lists the first. With `--control` the backup is from after its creation.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment
from support.manual_replicas import add_replica, can_sign_in_treasury

BACKUP_OPTIONS = "--dir signer --file signer.backup --backup-passphrase-file passphrase"
CREATE_BACKUP = f"""
(umask 077; echo passphrase > passphrase)
nestsig backup create {BACKUP_OPTIONS}
"""
CREATE_WITNESS = """
nestsig init witness --dir witness --name "$OWNER" --address "$HOST:7100" --signer bob
nestsig ca issue --dir ../pki/ca --name "$OWNER" --request witness/tls.csr --output witness.crt
nestsig certificate install --dir witness --ca ../public/ca.crt --certificate witness.crt
nestsig process start witness
"""
RESTORE_BACKUP = f"""
nestsig process stop signer
rm -r signer
nestsig backup restore {BACKUP_OPTIONS} --identity-file restored.key \\
    --witness ../new-witness/witness/descriptor.toml
nestsig process start signer
"""


def test_replica_ignores_unlisted_frozen_sibling():
    with Deployment() as deployment:

        def run_script(owner, script):
            status, output = deployment.run_script(owner, script)
            require(status == 0, output)

        for heading in ("The ceremony", "Add a tree"):
            deployment.run_section("deployment", heading)
        if not IS_CONTROL:
            run_script("bob", CREATE_BACKUP)
        add_replica(deployment, 2)
        if IS_CONTROL:
            run_script("bob", CREATE_BACKUP)
        run_script("bob", "curl -fs --retry 30 --retry-delay 1 --retry-all-errors $HOST:9111/ready")
        require(can_sign_in_treasury(deployment, 30), "the tree does not sign")
        run_script("bob", "nestsig freeze --config signer/config.toml")
        run_script("new-witness", CREATE_WITNESS)
        run_script("bob", RESTORE_BACKUP)
        require(deployment.read_metric("bob", 9111, "nestsig_signer_frozen"), "no frozen sibling")
        check_promise(not can_sign_in_treasury(deployment, 10), "the restored replica signs")
