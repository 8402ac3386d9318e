"""The coordinators' addresses, the client's credentials and the pinned trees."""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Self

from . import _native
from ._errors import InvalidRequestError, parse_result
from ._models import Json, Key, Taproot, parse_key


@dataclass(frozen=True)
class Cluster:
    """The coordinators' gRPC URLs, the PEM files for mutual TLS, and the pinned trees."""

    grpc_urls: Sequence[str]
    ca: str | Path
    certificate: str | Path
    key: str | Path
    trees: Mapping[str, Sequence[str]] | None = None
    """Each tree's top-level keys in hex. Calls for any other tree are rejected."""
    revoked_keys: Sequence[str] = ()
    """The hashes, in hex, of the TLS keys that no coordinator may use any more."""
    path: Path | None = field(default=None, compare=False)
    """The cluster file, from which `reload_credentials` reads further revoked keys."""

    def __post_init__(self) -> None:
        if not self.grpc_urls or not all(url.startswith("https://") for url in self.grpc_urls):
            raise ValueError(f"grpc_urls: expected a list of https:// URLs, got {self.grpc_urls!r}")

    @classmethod
    def load(cls, path: str | Path) -> Self:
        """Read a cluster file. A relative path in it starts at the file's directory."""
        document = json.loads(_native.load_cluster(path))
        grpc_urls = [coordinator["grpc_url"] for coordinator in document["coordinators"]]
        trees, tls = document.get("trees"), document["client_tls"]
        return cls(grpc_urls, trees=trees, path=Path(path).absolute(), **tls)

    def derive_key(
        self, tree: str, *, channel: int | None = None, taproot: Taproot | None = None
    ) -> Key:
        """Derive the key that `tree`, `channel` and `taproot` select, offline, from its pin."""
        return parse_key(self._derive_from_pin("get_key", tree, channel=channel, taproot=taproot))

    def derive_funding_key(self, tree: str, *, channel: int) -> bytes:
        """Derive the 33-byte key of `tree` in the 2-of-2 of `channel`, offline, from its pin."""
        reply = self._derive_from_pin("get_funding_key", tree, channel=channel)
        return bytes.fromhex(reply["funding_key"])

    def _derive_from_pin(self, method: str, tree: str, **fields: object) -> Json:
        pins = {tree: list(self.trees[tree])} if self.trees and tree in self.trees else {}
        try:
            result = _native.derive_key(json.dumps(pins), method, {"tree": tree, **fields})
        except _native.RangeError as error:
            raise InvalidRequestError(str(error)) from None
        return parse_result(result)


def resolve_paths(cluster: Cluster) -> Cluster:
    """Return `cluster` with PEM paths that stay valid if the working directory changes."""
    ca, certificate, key = (
        Path(path).absolute() for path in (cluster.ca, cluster.certificate, cluster.key)
    )
    return replace(cluster, ca=ca, certificate=certificate, key=key)


def read_revocations(cluster: Cluster) -> Cluster:
    """Return `cluster` with the keys that its file now revokes."""
    file_keys = Cluster.load(cluster.path).revoked_keys if cluster.path else ()
    return replace(cluster, revoked_keys=sorted({*cluster.revoked_keys, *file_keys}))


def encode_cluster(cluster: Cluster) -> str:
    """Return `cluster` in the format of a cluster file."""
    names = ("ca", "certificate", "key")
    paths = {name: str(getattr(cluster, name)) for name in names}
    document = {
        "coordinators": [{"grpc_url": url, "http_url": ""} for url in cluster.grpc_urls],
        "client_tls": {**paths, "revoked_keys": list(cluster.revoked_keys)},
        "trees": None if cluster.trees is None else dict(cluster.trees),
    }
    return json.dumps(document)
