"""Each call against a running cluster."""

import asyncio
import contextlib
import functools
import queue
import threading
from datetime import UTC, datetime, timedelta
from functools import partial
from hashlib import sha256

import pytest
from coincurve import PublicKeyXOnly

import nestsig
from conftest import GENERATOR, TIMEOUT_MS, DevCluster


@pytest.mark.parametrize(
    ("session_id", "taproot"), [("a:1", None), ("..", "bip86"), ("b", bytes(32))]
)
def test_session_is_signed_repeated_and_erased(
    client: nestsig.Client, session_id: str, taproot: nestsig.Taproot | None
) -> None:
    sign = functools.partial(
        client.sign, session_id, tree="main", channel=0, taproot=taproot, timeout_ms=TIMEOUT_MS
    )
    key = client.get_key("main", channel=0, taproot=taproot)
    with pytest.raises(nestsig.NotFoundError):
        client.get_session(session_id, timeout_ms=TIMEOUT_MS)
    session = sign(message=b"pay", expected_public_key=key.public_key)
    assert PublicKeyXOnly(key.public_key).verify(session.signature, b"pay")
    assert sign(message=b"pay") == client.get_session(session_id, timeout_ms=TIMEOUT_MS) == session
    with pytest.raises(nestsig.ConflictError):
        sign(message=b"other")
    client.erase_session(session_id, timeout_ms=TIMEOUT_MS)
    with pytest.raises(nestsig.ErasedError):
        sign(message=b"pay")


def test_concurrent_sessions_get_their_own_signatures(cluster: DevCluster) -> None:
    async def sign_messages(messages: list[bytes]) -> list[nestsig.Session]:
        async with nestsig.AsyncClient(cluster.config) as client:
            sign = functools.partial(client.sign, tree="main", timeout_ms=TIMEOUT_MS)
            return await asyncio.gather(*(sign(str(item[0]), message=item) for item in messages))

    messages = [bytes([index]) * 4096 for index in range(100)]
    for message, session in zip(messages, asyncio.run(sign_messages(messages)), strict=True):
        assert PublicKeyXOnly(session.public_key).verify(session.signature, message)


def test_reservations_are_consumed_and_released(client: nestsig.Client) -> None:
    channels = {f"nonce-{channel}": channel for channel in range(501)}
    reservations = client.reserve_nonces({**channels, "?": 0}, tree="main", timeout_ms=TIMEOUT_MS)
    assert isinstance(reservations.pop("?"), nestsig.InvalidRequestError)
    assert {type(result) for result in reservations.values()} == {nestsig.Reservation}
    reservation = client.reserve_nonce("nonce-7", tree="main", channel=7, timeout_ms=TIMEOUT_MS)
    assert reservation == reservations["nonce-7"]
    assert reservation.funding_key == client.get_funding_key("main", channel=7)
    assert client.get_nonce("nonce-7", timeout_ms=TIMEOUT_MS).state == "live"

    session = client.sign_with_counterparty(
        "commitment",
        tree="main",
        channel=7,
        message=bytes(32),
        taproot="bip86",
        counterparty_key=GENERATOR,
        counterparty_nonce=GENERATOR * 2,
        nonce_id="nonce-7",
        timeout_ms=TIMEOUT_MS,
    )
    assert (session.public_nonce, session.signature) == (reservation.public_nonce, None)
    assert client.get_session("commitment", timeout_ms=TIMEOUT_MS) == session

    assert client.release_nonce("nonce-7", timeout_ms=TIMEOUT_MS).session_id == "commitment"
    released = client.release_nonces(["nonce-500"], timeout_ms=TIMEOUT_MS)
    assert released == client.get_nonces(["nonce-500"], timeout_ms=TIMEOUT_MS)
    assert client.get_nonce("nonce-500", timeout_ms=TIMEOUT_MS).state == "released"
    assert client.get_nonce_epoch("main", known_epoch=bytes(16)) != bytes(16)


def test_sessions_are_listed_in_pages_and_explained(client: nestsig.Client) -> None:
    since = datetime.now(UTC) - timedelta(seconds=1)
    for index in range(3):
        client.sign(
            f"listed-{index}", tree="main", channel=4242, message=b"a", timeout_ms=TIMEOUT_MS
        )
    list_page = partial(client.list_sessions, tree="main", channel=4242, timeout_ms=TIMEOUT_MS)
    pages = [list_page(since=since, page_size=2)]
    while token := pages[-1].next_page_token:
        pages.append(list_page(since=since, page_size=2, page_token=token))
    sessions = [session for page in pages for session in page.sessions]
    assert [session.session_id for session in sessions] == ["listed-0", "listed-1", "listed-2"]

    details = client.explain_session("listed-0", timeout_ms=TIMEOUT_MS)
    assert details == sessions[0]
    assert (details.outcome, details.message_id) == ("signed", sha256(b"a").digest()[:16])
    assert since < details.time <= datetime.now(UTC)
    assert details.slowest_path[0] in {"alice", "pair"}
    assert list_page(since=since + timedelta(days=1)).sessions == ()
    with pytest.raises(nestsig.InvalidRequestError, match="zone"):
        list_page(since=since.replace(tzinfo=None))


def test_status_lists_the_top_level(client: nestsig.Client) -> None:
    [tree] = client.get_status()
    assert tree.plain_public_key == client.get_key("main").plain_public_key
    assert {child.name for child in tree.children} == {"alice", "pair"}


def test_misuse_raises_an_error_that_names_the_cause(client: nestsig.Client) -> None:
    with pytest.raises(nestsig.InvalidRequestError, match="channel"):
        client.get_key("main", channel=-1)
    with pytest.raises(nestsig.InvalidRequestError, match="timeout_ms"):
        client.sign("short", tree="main", message=b"", timeout_ms=60_001)
    with pytest.raises(TypeError, match="bytes"):
        client.sign("text", tree="main", message="abcd")
    client.close()
    with pytest.raises(RuntimeError, match="closed"):
        client.get_status()


def test_batch_call_rejects_a_single_id(client: nestsig.Client) -> None:
    with pytest.raises(TypeError, match="nonce_ids"):
        client.release_nonces("12")


def test_call_that_races_with_close_raises_an_error(cluster: DevCluster) -> None:
    errors: queue.SimpleQueue[RuntimeError] = queue.SimpleQueue()

    def repeat_call(client: nestsig.Client) -> None:
        while True:
            try:
                client.get_key("main")
            except nestsig.NestsigError:
                continue
            except RuntimeError as error:
                errors.put(error)
                return

    for _ in range(50):
        with nestsig.Client(cluster.config) as client:
            for _ in range(8):
                threading.Thread(target=repeat_call, args=[client], daemon=True).start()
        for _ in range(8):
            assert "the client is closed" in str(errors.get(timeout=TIMEOUT_MS / 1000))


def test_failure_names_the_paused_signer(cluster: DevCluster, client: nestsig.Client) -> None:
    with cluster.pause_process("alice"), pytest.raises(nestsig.FailedError) as failure:
        # A repeat settles the outcome if a slow disk left it unknown.
        for _ in range(10):
            with contextlib.suppress(nestsig.OutcomeUnknownError):
                client.sign("paused", tree="main", message=b"", timeout_ms=4000)
    assert failure.value.culprits == (nestsig.Culprit(("alice",), "timeout"),)
