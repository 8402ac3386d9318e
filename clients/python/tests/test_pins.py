"""Keys come from the cluster file's pins, not from the coordinator."""

import dataclasses
import functools

import pytest

import nestsig
from conftest import GENERATOR, TIMEOUT_MS, DevCluster


def test_offline_keys_equal_those_of_the_coordinator(
    cluster: DevCluster, client: nestsig.Client
) -> None:
    config = cluster.config
    key = client.get_key("main", channel=7, taproot="bip86")
    funding_key = client.get_funding_key("main", channel=7)
    with (
        nestsig.Client(dataclasses.replace(config, trees=None)) as unpinned_client,
        pytest.raises(nestsig.InvalidRequestError, match="do not pin it"),
    ):
        unpinned_client.sign("unpinned", tree="main", message=b"")
    assert config.derive_key("main", channel=7, taproot="bip86") == key
    assert config.derive_funding_key("main", channel=7) == funding_key
    with pytest.raises(nestsig.InvalidRequestError, match="do not pin it"):
        config.derive_key("other")


def test_reply_under_another_key_is_not_returned(
    cluster: DevCluster, client: nestsig.Client
) -> None:
    client.sign("pinned", tree="main", message=b"", timeout_ms=TIMEOUT_MS)
    trees = {"main": [GENERATOR.hex(), "03" + GENERATOR[1:].hex()]}
    with nestsig.Client(dataclasses.replace(cluster.config, trees=trees)) as other_client:
        with pytest.raises(nestsig.OutcomeUnknownError, match="funding_key: expected"):
            other_client.get_funding_key("main", channel=7)
        with pytest.raises(nestsig.OutcomeUnknownError, match="public_key: expected"):
            other_client.sign("pinned", tree="main", message=b"")


def test_recorded_only_starts_no_session(client: nestsig.Client) -> None:
    arguments = {"tree": "main", "message": b"pay", "timeout_ms": TIMEOUT_MS}
    with pytest.raises(nestsig.NotFoundError):
        client.sign("lookup", recorded_only=True, **arguments)
    session = client.sign("lookup", **arguments)
    assert client.sign("lookup", recorded_only=True, **arguments) == session


def test_recorded_only_compares_the_reservation(client: nestsig.Client) -> None:
    client.reserve_nonces({"used": 1, "unused": 1}, tree="main", timeout_ms=TIMEOUT_MS)
    sign_commitment = functools.partial(
        client.sign_with_counterparty,
        "commitment",
        tree="main",
        message=b"",
        channel=1,
        taproot="bip86",
        counterparty_key=GENERATOR,
        counterparty_nonce=2 * GENERATOR,
        timeout_ms=TIMEOUT_MS,
    )
    assert sign_commitment(nonce_id="used") == sign_commitment(nonce_id="used", recorded_only=True)
    with pytest.raises(nestsig.ConflictError):
        sign_commitment(nonce_id="unused", recorded_only=True)
    with pytest.raises(nestsig.ConflictError):
        sign_commitment(nonce_id="never-reserved", recorded_only=True)


def test_recorded_only_compares_the_request_of_an_erased_session(client: nestsig.Client) -> None:
    sign = functools.partial(client.sign, "compared", tree="main", timeout_ms=TIMEOUT_MS)
    sign(message=b"pay")
    client.erase_session("compared", timeout_ms=TIMEOUT_MS)
    with pytest.raises(nestsig.ErasedError):
        sign(message=b"pay", recorded_only=True)
    for fields in ({"message": b"other"}, {"message": b"pay", "channel": 1}):
        with pytest.raises(nestsig.ConflictError):
            sign(**fields, recorded_only=True)
