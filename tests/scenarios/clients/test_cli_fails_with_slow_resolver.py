"""Fault: the first of two nameservers is down, so that each lookup of the coordinator's name takes
the resolver's timeout of 3 s (5 s by default).

Expected: the commands work with their default timeout of 2 s, as they did in 8f30687.
With `--control` the first nameserver answers.
"""

import json
import socket
import struct
import subprocess
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from support.api import is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import start_thread
from support.processes import reload_process

HOST_NAME = "coordinator.test"


def answer_queries(server):
    while True:
        query, source = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        record = struct.pack(">HHHIH", 0xC00C, 1, 1, 30, 4) + socket.inet_aton("127.0.0.1")
        header = query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0)
        server.sendto(header + question + record * is_ipv4, source)


def start_nameservers():
    """Return two nameservers on loopback, which only this mount namespace uses."""
    servers = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
    for index, server in enumerate(servers):
        server.bind((f"127.0.0.{2 + index}", 53))
        if index == 1 or IS_CONTROL:
            start_thread(answer_queries, server)
    # The machine's own files may be absent, or links to another resolver's.
    subprocess.run(["mount", "--types", "tmpfs", "tmpfs", "/etc"], check=True)
    Path("/etc/nsswitch.conf").write_text("hosts: dns\n")
    Path("/etc/resolv.conf").write_text(
        "nameserver 127.0.0.2\nnameserver 127.0.0.3\noptions timeout:3\n"
    )
    return servers


def add_host_name(cluster):
    """Put `HOST_NAME` into the coordinator's certificate and the cluster file's URLs."""
    [coordinator] = cluster.find_processes("coordinator")
    path = Path(coordinator["data_dir"]) / "tls.crt"
    old = x509.load_pem_x509_certificate(path.read_bytes())
    validity = old.not_valid_before_utc, old.not_valid_after_utc
    builder = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), x509.random_serial_number(), *validity
    )
    for extension in old.extensions:
        value = extension.value
        if isinstance(value, x509.SubjectAlternativeName):
            value = x509.SubjectAlternativeName([*value, x509.DNSName(HOST_NAME)])
        builder = builder.add_extension(value, extension.critical)
    ca_key_pem = (cluster.cluster_file.parent / "ca/ca.key").read_bytes()
    certificate = builder.sign(
        serialization.load_pem_private_key(ca_key_pem, None), hashes.SHA256()
    )
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))
    require(reload_process(coordinator), "the certificate is invalid")
    text = json.dumps(cluster.info).replace("https://127.0.0.1", f"https://{HOST_NAME}")
    cluster.cluster_file.write_text(text)


def test_cli_fails_with_slow_resolver():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        require(is_signed(cluster, session_id="s"), "the session was not signed")
        add_host_name(cluster)
        _servers = start_nameservers()
        options, timeout_option = ["--cluster", cluster.cluster_file], ["--timeout-ms", 20_000]
        status, output = run_command("sign", "--tree=t", "--message=00", *options, *timeout_option)
        require(status == 0, f"the coordinator is unreachable under its name: {output}")
        failures = {}
        for command in (
            "status",
            "session get s",
            "session erase s",
            "nonce reserve --tree=t --channel=1 n",
            "nonce release n",
        ):
            status, output = run_command(*command.split(), *options)
            if status:
                failures[command] = output
    check_promise(not failures, f"with a reachable coordinator, these commands fail: {failures}")
