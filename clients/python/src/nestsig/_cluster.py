"""The coordinators' addresses and the client's credentials."""

import json
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import grpc


@dataclass(frozen=True)
class Cluster:
    """The coordinators' gRPC URLs, and the PEM files for mutual TLS."""

    grpc_urls: Sequence[str]
    ca: str | Path
    certificate: str | Path
    key: str | Path

    def __post_init__(self) -> None:
        if not self.grpc_urls or not all(url.startswith("https://") for url in self.grpc_urls):
            raise ValueError(f"grpc_urls: expected a list of https:// URLs, got {self.grpc_urls!r}")

    @classmethod
    def load(cls, path: str | Path) -> Self:
        """Read a cluster file. A relative path in it starts at the file's directory."""
        path = Path(path)
        document = json.loads(path.read_bytes())
        try:
            grpc_urls = [coordinator["grpc_url"] for coordinator in document["coordinators"]]
            pem_paths = [document["client_tls"][name] for name in ("ca", "certificate", "key")]
        except KeyError as error:
            raise ValueError(f"{path}: missing field {error}") from None
        return cls(grpc_urls, *(path.parent / pem_path for pem_path in pem_paths))

    def load_credentials(self) -> grpc.ChannelCredentials:
        """Read and check the PEM files."""
        pems = [Path(path).read_bytes() for path in (self.ca, self.key, self.certificate)]
        # gRPC would report an invalid file only as a failed connection.
        try:
            ssl.create_default_context(cafile=self.ca).load_cert_chain(
                self.certificate, self.key, ""
            )
        except ssl.SSLError as error:
            raise ValueError(f"invalid or mismatched PEM files in {self}: {error}") from None
        return grpc.ssl_channel_credentials(*pems)
