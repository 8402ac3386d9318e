"""Expected: nestsig's own nodes negotiate the cipher suite that tolerates a repeated record nonce,
so a machine that is restored with its connections exposes no plaintext and no authentication key.

The test relays the first flight of a coordinator's handshake to a signer, and reads the answer.
"""

import socket

from support.assertions import check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import get_process, reload_process
from support.tcp_proxy import parse_port

AES_128_GCM_SIV_SUITE = bytes([0xFF, 0x51])
# The handshake header, the legacy version and the random bytes precede the session ID.
SESSION_ID_OFFSET = 4 + 2 + 32


def read_record(connection):
    connection.settimeout(10)
    reader = connection.makefile("rb")
    header = reader.read(5)
    return header, reader.read(int.from_bytes(header[3:]))


def test_own_links_need_unique_record_nonces():
    with create_two_signer_cluster() as cluster, socket.create_server(("127.0.0.1", 0)) as relay:
        coordinator = get_process(cluster, "coordinator")
        address = get_listen_address(get_process(cluster, "a"))
        relay_address = f"127.0.0.1:{relay.getsockname()[1]}"
        replace_text(get_config_path(coordinator), f'"{address}"', f'"{relay_address}"')
        require(reload_process(coordinator), "the reload failed")
        relay.settimeout(10)
        with (
            relay.accept()[0] as parent,
            socket.create_connection(("127.0.0.1", parse_port(address))) as child,
        ):
            child.sendall(b"".join(read_record(parent)))
            _, server_hello = read_record(child)
    suite = server_hello[SESSION_ID_OFFSET + 1 + server_hello[SESSION_ID_OFFSET] :][:2]
    check_promise(suite == AES_128_GCM_SIV_SUITE, f"the link has the cipher suite {suite.hex()}")
