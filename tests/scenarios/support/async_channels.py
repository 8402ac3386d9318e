"""Many channels of one `AsyncChannelSigner`."""

import asyncio
import collections
import secrets
from pathlib import Path

import nestsig
from support import musig
from support.assertions import require


async def repeat_call(send_call, max_count=20):
    """Repeat a call of the channel signer after a temporary error, as the manual says."""
    for _ in range(max_count):
        try:
            return await send_call()
        except (nestsig.OverloadedError, nestsig.OutcomeUnknownError) as error:
            last_error = error
    require(False, f"a call failed {max_count} times: {last_error}")


class Channels:
    def __init__(self, cluster, tree):
        self.cluster, self.tree = cluster, tree
        # The nonce that each funding has announced for commitment 1.
        self.announced_nonces = {}

    async def open_channels(self, channel_count):
        client = nestsig.AsyncClient(nestsig.Cluster.load(self.cluster.cluster_file))
        path = Path(self.cluster.directory.name) / "channels.db"
        self.signer = await nestsig.AsyncChannelSigner.recover(client, path, tree=self.tree)
        semaphore = asyncio.Semaphore(150)
        await asyncio.gather(*(self.open_channel(semaphore) for _ in range(channel_count)))

    async def open_channel(self, semaphore):
        async with semaphore:
            funding, peer = await repeat_call(self.signer.open), musig.Counterparty()
            await self.signer.set_counterparty_key(funding.id, peer.KEY)
            sighash = secrets.token_bytes(32)
            signature = peer.compute_partial_signature(funding.funding_key, funding.nonce, sighash)
            request = nestsig.SigningRequest(funding.id, sighash, b"".join(peer.nonce), signature)
            accepted = await repeat_call(lambda: self.signer.accept_local_commitment(0, [request]))
            nonces = await repeat_call(lambda: self.signer.revoke(accepted))
            self.announced_nonces[funding.id] = nonces[0].next_nonce

    async def reestablish_channels(self, max_concurrent_count):
        """Return how many channels have `kept` or `replaced` their announced nonce."""
        semaphore = asyncio.Semaphore(max_concurrent_count)

        async def reestablish_channel(funding, announced_nonce):
            async with semaphore:
                nonces = await repeat_call(lambda: self.signer.reestablish(0, [funding]))
            return "kept" if nonces[0].next_nonce == announced_nonce else "replaced"

        calls = (reestablish_channel(*entry) for entry in self.announced_nonces.items())
        return collections.Counter(await asyncio.gather(*calls))
