"""A reconnection between a signer and its witness must not be reported as a rollback, and must lose
no reservation.

The link passes through a TCP relay with a round trip of 200 ms. The relay loses its connection to
the signer while it holds one extension, which it still delivers, as a retransmission would: after
the new link's `Resume`, and before the signer's second copy of that extension. No process restarts.
With `--control`, the relay delivers it before the new link opens.
"""

import asyncio
import contextlib
import threading
import time
import tomllib

from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import read_metric, reload_process

NONCE_IDS = [f"n{index}" for index in range(100)]
ONE_WAY_DELAY_S = 0.1
# The new link's `Resume` arrives after three one-way delays, and the second copy after five.
LATE_DELAY_S = ONE_WAY_DELAY_S * (1 if IS_CONTROL else 4)


def test_late_extension_causes_false_conflict():
    is_armed, relay_ports = threading.Event(), []

    async def forward_stream(reader, writer, own_writer=None):
        loop, delay_s = asyncio.get_running_loop(), ONE_WAY_DELAY_S
        with contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 20):
                # A ping is shorter than an extension.
                if own_writer and is_armed.is_set() and len(chunk) > 100:
                    is_armed.clear()
                    own_writer.transport.abort()
                    delay_s = LATE_DELAY_S
                loop.call_later(
                    delay_s, lambda chunk=chunk: writer.is_closing() or writer.write(chunk)
                )
        loop.call_later(delay_s + 0.01, writer.close)

    async def run_relay(address):
        async def handle_connection(signer_reader, signer_writer):
            witness_reader, witness_writer = await asyncio.open_connection(*address.rsplit(":", 1))
            await asyncio.gather(
                forward_stream(signer_reader, witness_writer, signer_writer),
                forward_stream(witness_reader, signer_writer),
            )

        server = await asyncio.start_server(handle_connection, "127.0.0.1", 0)
        relay_ports.append(server.sockets[0].getsockname()[1])
        await server.serve_forever()

    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [signer] = cluster.find_processes("signer", "a")
        for index, witness in enumerate(
            tomllib.loads(get_config_path(signer).read_text())["witnesses"]
        ):
            threading.Thread(
                target=asyncio.run, args=[run_relay(witness["address"])], daemon=True
            ).start()
            wait_until(lambda index=index: len(relay_ports) > index, 5)
            replace_text(
                get_config_path(signer), witness["address"], f"127.0.0.1:{relay_ports[index]}"
            )
        reload_process(signer)
        time.sleep(2.5)
        cluster.wait_until_signing("t")
        reserve_nonces(cluster, "t", NONCE_IDS)

        is_armed.set()
        cluster.sign("trigger", "t", b"message")
        require(not is_armed.is_set(), "the relay saw no extension")
        time.sleep(2)
        conflict_count = read_metric(
            signer, r'nestsig_signer_nonce_erasures_total\{.*cause="conflict"'
        )
        states = count_states(cluster, NONCE_IDS)
        check_promise(
            conflict_count == 0 and states["live"] == len(NONCE_IDS),
            f"after one reconnection the signer reports {conflict_count:.0f} rollback(s), "
            f"and the reservations are {dict(states)}",
        )
