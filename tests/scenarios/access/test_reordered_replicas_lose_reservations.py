"""Expected: the owner of three sharing replicas loses no reservation by replacing one through the
ceremony, with the steps of "Upgrades" in docs/operations.md for each restart. Here it deletes the
first entry of `replicas`, and appends the new one. The ceremony may instead refuse that manifest.

With `--control` the new entry takes the position of the deleted one.
"""

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import ALICE_REPLICA, EXAMPLE_MANIFEST, Ceremony, Channels, CommandError
from support.concurrency import wait_until

OLD_HOST, NEW_HOST, KEPT_HOSTS = "192.0.2.11", "192.0.2.17", ["192.0.2.14", "192.0.2.15"]
WITNESSES = {OLD_HOST: 1, NEW_HOST: 1, KEPT_HOSTS[0]: 2, KEPT_HOSTS[1]: 3}
SIGNER = "hosts/*/signer.alice"


def build_manifest(hosts):
    replicas = [
        f'{{ host = "{host}", witnesses = ["witness-{WITNESSES[host]}"] }}' for host in hosts
    ]
    return EXAMPLE_MANIFEST.replace(ALICE_REPLICA, ", ".join(replicas))


def test_reordered_replicas_lose_reservations() -> None:
    with Ceremony() as ceremony:

        def wait_for_replicas(hosts):
            return wait_until(lambda: all(ceremony.is_ready(host, "signer") for host in hosts), 10)

        ceremony.deploy_and_sign(build_manifest([OLD_HOST, *KEPT_HOSTS]))
        require(wait_for_replicas([OLD_HOST, *KEPT_HOSTS]), "a replica is not ready")
        channels = Channels(ceremony, 5)

        ceremony.copy_to_workstation("alice", KEPT_HOSTS[0], "signer.alice")
        hosts = [NEW_HOST, *KEPT_HOSTS] if IS_CONTROL else [*KEPT_HOSTS, NEW_HOST]
        try:
            ceremony.create_keys(build_manifest(hosts))
            ceremony.review_bundle()
            ceremony.confirm_bundle()
        except CommandError as error:
            require(not IS_CONTROL, str(error))
            return
        ceremony.move_directories()
        ceremony.run_setup_script("192.0.2.31", "nestsig process reload hosts/*/coordinator.*/")
        ceremony.run_setup_script(OLD_HOST, f"nestsig cordon --config {SIGNER}/config.toml")
        ceremony.run_setup_script(OLD_HOST, f"nestsig process stop {SIGNER}")
        ceremony.run_setup_script(NEW_HOST, f"nestsig process start {SIGNER}")
        events = []
        for host in KEPT_HOSTS:
            if "Restart the process" not in ceremony.installations["alice", host]:
                ceremony.run_setup_script(host, f"nestsig process reload {SIGNER}")
                continue
            cordon = f"nestsig cordon --config {SIGNER}/config.toml"
            is_cordoned = wait_until(lambda: not ceremony.run_script(host, cordon)[0], 8)  # noqa: B023
            ceremony.run_setup_script(host, f"nestsig process restart {SIGNER}")
            events.append(f"{host}: cordon {is_cordoned}, ready {wait_for_replicas([host])}")
            ceremony.run_setup_script(host, f"nestsig uncordon --config {SIGNER}/config.toml")
        require(wait_for_replicas(hosts), "a replica is not ready after all restarts")
        try:
            channels.update_channels()
        except nestsig.ReconnectRequiredError as error:
            check_promise(False, f"{error}; {events}")
