"""The client's checks of a coordinator's replies."""

import asyncio
from functools import partial

import pytest

from nestsig import AsyncClient, OutcomeUnknownError
from nestsig._messages import Message, ReplyBatch

RETURNED_KEY = bytes([1] * 32)


class MockClient(AsyncClient):
    """Answers every call with a session under `RETURNED_KEY`."""

    def __init__(self) -> None:
        pass

    async def _submit_call(self, method: str, **fields: object) -> Message:
        return ReplyBatch(replies=[{"session": {"public_key": RETURNED_KEY}}]).replies[0]


def test_reply_must_have_the_expected_public_key() -> None:
    client = MockClient()
    sign_alone = partial(client.sign, "id", tree="t", message=b"")
    sign_with_counterparty = partial(
        client.sign_with_counterparty,
        "id",
        tree="t",
        message=b"",
        channel=0,
        taproot="bip86",
        counterparty_key=bytes(33),
        counterparty_nonce=bytes(66),
    )
    for sign in (sign_alone, sign_with_counterparty):
        asyncio.run(sign(expected_public_key=RETURNED_KEY))
        with pytest.raises(OutcomeUnknownError, match=f"got {RETURNED_KEY.hex()}"):
            asyncio.run(sign(expected_public_key=bytes(32)))
