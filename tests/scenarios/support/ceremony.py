"""Runs the manifest ceremony of docs/ceremony.md with production settings.

Each owner has a workstation directory. Each host has a directory, a network namespace, a host name,
a machine ID and a boot ID, so that no node needs `test_cluster`.
"""

import json
import os
import re
import shutil
import subprocess
import tempfile
import tomllib
import uuid
from hashlib import sha256
from pathlib import Path

import nestsig
from support.assertions import require
from support.commands import BINARY
from support.concurrency import wait_until

BRIDGE_NAME = "ceremony0"
NETWORK = "192.0.2"
METRICS_PORTS = {"witness": 9100, "signer": 9101, "group": 9102, "coordinator": 9103}

# The example of docs/ceremony.md, with an address in place of each host name.
EXAMPLE_MANIFEST = """
ca_owner = "operator"

[trees]
custody = ["alice", "compliance"]

[groups]
compliance = { owner = "carol", children = ["bob", "carol"], hosts = ["192.0.2.13"] }

[signers.alice]
owner = "alice"
policy = { kind = "rules", max_signatures_per_second = 8000 }
allow_counterparty = true
replicas = [{ host = "192.0.2.11", witnesses = ["witness-1", "witness-2"] }]

[signers.bob]
owner = "bob"
policy = { kind = "allow-all" }
allow_counterparty = true
replicas = [{ host = "192.0.2.12", witnesses = ["witness-3", "witness-4"] }]

[signers.carol]
owner = "carol"
policy = { kind = "allow-all" }
allow_counterparty = true
replicas = [{ host = "192.0.2.13", witnesses = ["witness-4", "witness-3"] }]

[witnesses]
witness-1 = { owner = "alice", host = "192.0.2.21" }
witness-2 = { owner = "alice", host = "192.0.2.22" }
witness-3 = { owner = "bob", host = "192.0.2.23" }
witness-4 = { owner = "carol", host = "192.0.2.24" }

[coordinator]
owner = "operator"
members = [{ id = 0, host = "192.0.2.31" }]
witnesses = ["witness-1", "witness-2", "witness-3", "witness-4"]

[clients]
payments = { owner = "operator", calls = ["get-key", "sign", "get-session", \
"counterparty", "erase"] }
"""
ALICE_REPLICA = '{ host = "192.0.2.11", witnesses = ["witness-1", "witness-2"] }'
COORDINATOR_MEMBER = '{ id = 0, host = "192.0.2.31" }'
THREE_MEMBERS = (
    COORDINATOR_MEMBER + ', { id = 1, host = "192.0.2.32" }, { id = 2, host = "192.0.2.33" }'
)
# "Change the deployment" of docs/ceremony.md: `dave` replaces `carol`.
SECOND_TREE_MANIFEST = (
    EXAMPLE_MANIFEST.replace(
        "\n[groups]\n",
        'custody-2 = ["alice", "compliance-2"]\n\n[groups]\n'
        'compliance-2 = { owner = "bob", children = ["bob", "dave"], hosts = ["192.0.2.12"] }\n',
    )
    + """
[signers.dave]
owner = "bob"
policy = { kind = "allow-all" }
allow_counterparty = true
replicas = [{ host = "192.0.2.16", witnesses = ["witness-3", "witness-4"] }]
"""
)


class CommandError(RuntimeError):
    """A command of the set-up has exited with an error."""


def replace_once(text, old, new):
    require(text.count(old) == 1, f"expected 1 occurrence of {old!r}, got {text.count(old)}")
    return text.replace(old, new)


class Ceremony:
    def __enter__(self):
        self.directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self.root, self.namespace_holders = Path(self.directory.name), {}
        self.manifest, self.code, self.reviews, self.installations = None, None, {}, {}
        for name in ("public", "bin", "owners", "machines"):
            (self.root / name).mkdir()
        for name in ("nestsig", "nestsig-approver", "nestsig-signer"):
            (self.root / "bin" / name).symlink_to(BINARY.with_name(name))
        subprocess.run(
            f"ip link add name {BRIDGE_NAME} type bridge && "
            f"ip address add {NETWORK}.1/24 dev {BRIDGE_NAME} && ip link set dev {BRIDGE_NAME} up",
            shell=True,
            check=True,
        )
        return self

    def __exit__(self, *_):
        # The nodes end with the scenario's PID namespace.
        for holder in self.namespace_holders.values():
            holder.kill()
        self.directory.cleanup()

    def get_workstation(self, owner):
        path = self.root / "owners" / owner
        path.mkdir(exist_ok=True)
        return path

    def get_machine(self, host):
        """Return the directory of `host`, and create its namespaces if they are absent."""
        path = self.root / "machines" / host
        if host in self.namespace_holders:
            return path
        path.mkdir(exist_ok=True)
        (path / "boot_id").write_text(f"{uuid.uuid4()}\n")
        (path / "machine-id").write_text(f"{uuid.uuid4().hex}\n")
        suffix = host.rsplit(".", 1)[1]
        script = (
            f"mount --bind {path}/boot_id /proc/sys/kernel/random/boot_id; "
            f"[ ! -e /etc/machine-id ] || mount --bind {path}/machine-id /etc/machine-id; "
            f"hostname host-{suffix}; ip link set dev lo up; echo; exec sleep infinity"
        )
        holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "--uts", "bash", "-ec", script], stdout=subprocess.PIPE
        )
        require(holder.stdout.readline(), f"cannot create the namespaces of {host}")
        self.namespace_holders[host] = holder
        subprocess.run(
            f"ip link add name veth{suffix} type veth peer name eth0 netns {holder.pid} && "
            f"ip link set dev veth{suffix} master {BRIDGE_NAME} up && "
            f"nsenter -t {holder.pid} -n sh -c "
            f"'ip address add {host}/24 dev eth0 && ip link set dev eth0 up'",
            shell=True,
            check=True,
        )
        return path

    def run_script(self, location, script):
        """Return the exit status and the output of `script`. `location` is an owner or a host."""
        prefix = []
        if location.startswith(NETWORK):
            directory = self.get_machine(location)
            prefix = ["nsenter", "-t", str(self.namespace_holders[location].pid), "-n", "-m", "-u"]
        else:
            directory = self.get_workstation(location)
        environment = os.environ | {
            "PATH": f"{self.root / 'bin'}:{os.environ['PATH']}",
            "PUBLIC": str(self.root / "public"),
            "no_proxy": "*",
        }
        with tempfile.TemporaryFile("w+") as output:
            status = subprocess.run(
                [*prefix, "bash", "-ec", f"cd {directory}\n{script}"],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                timeout=100,
            ).returncode
            output.seek(0)
            return status, output.read().strip()

    def run_setup_script(self, location, script):
        status, output = self.run_script(location, script)
        if status != 0:
            raise CommandError(f"{script!r} exited with {status} at {location}: {output[-900:]}")
        return output

    def list_instances(self):
        """Return (owner, host, path) for each node of the manifest."""
        manifest, instances = tomllib.loads(self.manifest), []
        for name, node in manifest["witnesses"].items():
            instances.append((node["owner"], node["host"], f"witness.{name}"))
        for name, node in manifest["signers"].items():
            instances += [(node["owner"], r["host"], f"signer.{name}") for r in node["replicas"]]
        for name, node in manifest.get("groups", {}).items():
            instances += [(node["owner"], host, f"group.{name}") for host in node["hosts"]]
        node = manifest["coordinator"]
        name = f"coordinator.{node.get('name', 'coordinator')}"
        instances += [(node["owner"], member["host"], name) for member in node["members"]]
        return [(owner, host, f"hosts/{host}/{name}") for owner, host, name in instances]

    def list_owners(self):
        """Return the owners, with the CA's last."""
        ca_owner = tomllib.loads(self.manifest)["ca_owner"]
        return [
            *sorted(set(re.findall(r'\bowner = "(.*?)"', self.manifest)) - {ca_owner}),
            ca_owner,
        ]

    def create_keys(self, manifest):
        """Run the first two blocks of the manual."""
        self.manifest = manifest
        (self.root / "public/ceremony.toml").write_text(manifest)
        *owners, ca_owner = self.list_owners()
        for owner in owners:
            self.run_setup_script(
                owner,
                f"cp $PUBLIC/ceremony.toml .; nestsig ceremony next --owner {owner}; "
                f"cp {owner}.request $PUBLIC/",
            )
        return self.run_setup_script(
            ca_owner,
            "cp $PUBLIC/ceremony.toml $PUBLIC/*.request .; "
            f"nestsig ceremony next --owner {ca_owner}; cp ceremony.bundle $PUBLIC/",
        )

    def review_bundle(self):
        """Run the third block, and compare the codes."""
        self.reviews = {
            owner: self.run_setup_script(
                owner, f"cp $PUBLIC/ceremony.bundle .; nestsig ceremony next --owner {owner}"
            )
            for owner in self.list_owners()
        }
        codes = {re.search(r"Confirmation code: (\w+)", text)[1] for text in self.reviews.values()}
        require(len(codes) == 1, f"the owners have different codes: {codes}")
        [self.code] = codes

    def confirm_bundle(self):
        """Run `--confirm` at each workstation, and on each host that has an installed directory."""
        locations = [(owner, owner) for owner in self.list_owners()]
        locations += sorted(
            {
                (owner, host)
                for owner, host, path in self.list_instances()
                if (self.root / "machines" / host / path).exists()
            }
        )
        self.installations = {
            (owner, location): self.run_setup_script(
                location,
                "cp $PUBLIC/ceremony.toml $PUBLIC/ceremony.bundle .; "
                f"nestsig ceremony next --owner {owner} --confirm {self.code}",
            )
            for owner, location in locations
        }

    def move_directories(self):
        """Move each new directory to its host, and delete the workstations' other copies."""
        for owner, host, path in self.list_instances():
            source, target = self.get_workstation(owner) / path, self.get_machine(host) / path
            if source.exists() and not target.exists():
                target.parent.mkdir(parents=True, exist_ok=True)
                shutil.move(source, target)
                for identity in source.parent.glob(f"{source.suffix[1:]}.identity.key"):
                    shutil.move(identity, target.parent)
        for owner in self.list_owners():
            shutil.rmtree(self.get_workstation(owner) / "hosts", ignore_errors=True)

    def start_nodes(self):
        """Start each node, or restart or reload it as `--confirm` has said."""
        advice = "\n".join(self.installations.values()).splitlines()
        for _, host, path in self.list_instances():
            if f"Restart the process of {path}" in advice:
                self.run_setup_script(host, f"nestsig process restart {path}")
            else:
                self.run_setup_script(
                    host, f"nestsig process reload {path} || nestsig process start {path}"
                )

    def deploy_manifest(self, manifest):
        self.create_keys(manifest)
        self.review_bundle()
        self.confirm_bundle()
        self.move_directories()
        self.start_nodes()

    def try_manifest(self, manifest):
        """Deploy `manifest`. Return the error of the command that refuses it, or None."""
        try:
            self.deploy_manifest(manifest)
        except CommandError as error:
            return str(error)
        return None

    def deploy_and_sign(self, manifest):
        self.deploy_manifest(manifest)
        require(self.wait_for_signature(), "the first deployment does not sign")

    def copy_to_workstation(self, owner, host, name):
        """Provide an existing replica's directory, which a new replica needs in the first step."""
        self.run_setup_script(
            owner,
            f"mkdir -p hosts/{host}; cd {self.get_machine(host)}; "
            f"tar -c --exclude=store --exclude='*.pid' --exclude='*.log' hosts/{host}/{name} "
            f"$(ls hosts/{host}/*.identity.key 2> /dev/null) | tar -x -C "
            f"{self.get_workstation(owner)}",
        )

    def run_client(self, arguments, owner="operator", client="payments"):
        return self.run_script(
            owner, f"NESTSIG_CLUSTER=clients/{client}/cluster.json nestsig {arguments}"
        )

    def sign_message(self, tree="custody", options=""):
        return self.run_client(f"sign --tree {tree} --message 00 {options}")

    def wait_for_signature(self, tree="custody", timeout_s=30):
        return wait_until(lambda: self.sign_message(tree)[0] == 0, timeout_s, interval_s=0.3)

    def fetch_metrics(self, host, role):
        return self.run_script(host, f"curl -fsS http://127.0.0.1:{METRICS_PORTS[role]}/metrics")[1]

    def read_metric(self, host, role, pattern):
        lines = self.fetch_metrics(host, role).splitlines()
        return sum(float(line.rsplit(" ", 1)[1]) for line in lines if re.match(pattern, line))

    def is_ready(self, host, role):
        return (
            self.run_script(host, f"curl -fs http://127.0.0.1:{METRICS_PORTS[role]}/ready")[0] == 0
        )

    def read_config(self, host, name):
        return tomllib.loads(
            (self.get_machine(host) / f"hosts/{host}/{name}/config.toml").read_text()
        )

    def read_log_tail(self, host, name, line_count=5):
        path = self.get_machine(host) / f"hosts/{host}/{name}.log"
        return "\n".join(path.read_text().splitlines()[-line_count:])

    def read_audit_log(self, host, name):
        path = self.get_machine(host) / f"hosts/{host}/{name}/audit.jsonl"
        return [json.loads(line) for line in path.read_text().splitlines()]

    def list_store_channels(self, host="192.0.2.31"):
        """Run the last block of docs/ceremony.md, and return the state of each channel."""
        output = self.run_setup_script(
            host,
            'nestsig store channels --config "$(ls -d hosts/*/coordinator.*/ | head -n '
            '1)config.toml" '
            "--tree custody",
        )
        entries = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
        return {entry["channel"]: entry["state"] for entry in entries}


class Channels:
    """Plays both ends of some channels, as the example of docs/payment-channels.md does."""

    def __init__(self, ceremony, channel_count):
        cluster_path = ceremony.get_workstation("operator") / "clients/payments/cluster.json"
        client = nestsig.Client(nestsig.Cluster.load(cluster_path))
        self.node, self.peer = (
            nestsig.ChannelSigner.recover(
                client, str(ceremony.root / name), tree="custody", key_indexes=key_indexes
            )
            for name, key_indexes in (("node.db", range(1000)), ("peer.db", range(1000, 2000)))
        )
        self.fundings = [(self.node.open(), self.peer.open()) for _ in range(channel_count)]
        self.nonces, self.next_number = [ours.nonce for ours, _ in self.fundings], 0
        for ours, theirs in self.fundings:
            self.node.set_counterparty_key(ours.id, theirs.funding_key)
            self.peer.set_counterparty_key(theirs.id, ours.funding_key)
        self.update_channels()

    def update_channels(self):
        for index, (ours, theirs) in enumerate(self.fundings):
            sighash = sha256(f"{index} {self.next_number}".encode()).digest()
            part = self.peer.sign_remote_commitment(
                nestsig.SigningRequest(theirs.id, sighash, self.nonces[index])
            )
            request = nestsig.SigningRequest(ours.id, sighash, part.nonce, part.partial_signature)
            accepted = self.node.accept_local_commitment(self.next_number, [request])
            self.nonces[index] = self.node.revoke(accepted)[0].next_nonce
        self.next_number += 1
