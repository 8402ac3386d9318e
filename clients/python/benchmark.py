"""Time the Python client against a running cluster, and verify every signature."""

import argparse
import asyncio
import math
import random
import secrets
import time

from coincurve import PublicKeyXOnly

import nestsig

# A session's message, signature and latency in seconds.
Sample = tuple[bytes, bytes | None, float]


def send_sequentially(cluster: nestsig.Cluster, tree: str, duration_s: float) -> list[Sample]:
    samples: list[Sample] = []
    end = time.monotonic() + duration_s
    with nestsig.Client(cluster) as client:
        while (start := time.monotonic()) < end:
            message = secrets.token_bytes(32)
            session = client.sign(nestsig.generate_id(), tree=tree, message=message)
            samples.append((message, session.signature, time.monotonic() - start))
    return samples


async def send_open_loop(
    cluster: nestsig.Cluster, tree: str, duration_s: float, rate: float
) -> list[Sample]:
    samples: list[Sample] = []

    async def sign_message(start: float) -> None:
        message = secrets.token_bytes(32)
        try:
            session = await client.sign(nestsig.generate_id(), tree=tree, message=message)
            samples.append((message, session.signature, time.monotonic() - start))
        except nestsig.NestsigError:
            samples.append((message, None, math.inf))

    async with nestsig.AsyncClient(cluster) as client, asyncio.TaskGroup() as tasks:
        start = time.monotonic()
        end = start + duration_s
        while (start := start + random.expovariate(rate)) < end:
            if (delay_s := start - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            tasks.create_task(sign_message(start))
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=nestsig.Cluster.load, required=True)
    parser.add_argument("--tree", required=True)
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument(
        "--rate", type=float, help="Poisson load through AsyncClient; default: Client in a loop"
    )
    arguments = parser.parse_args()
    cluster, tree, duration_s = arguments.cluster, arguments.tree, arguments.duration_s

    start_cpu_s = time.process_time()
    if arguments.rate:
        samples = asyncio.run(send_open_loop(cluster, tree, duration_s, arguments.rate))
    else:
        samples = send_sequentially(cluster, tree, duration_s)
    cpu_ms = (time.process_time() - start_cpu_s) * 1000 / len(samples)

    with nestsig.Client(cluster) as client:
        key = PublicKeyXOnly(client.get_key(tree).public_key)
    for message, signature, _ in samples:
        if signature is not None and not key.verify(signature, message):
            raise SystemExit(f"invalid signature for the message {message.hex()}")
    latencies_ms = sorted(latency_s * 1000 for _, _, latency_s in samples)
    p50_ms, p99_ms = (latencies_ms[int(len(samples) * quantile)] for quantile in (0.5, 0.99))
    print(f"{len(samples)} sessions, p50 {p50_ms:.2f} ms, p99 {p99_ms:.2f} ms")
    print(f"client CPU: {cpu_ms:.3f} ms per session")


if __name__ == "__main__":
    main()
