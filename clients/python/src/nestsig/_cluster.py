"""The coordinators' addresses and the client's credentials."""

import json
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self


@dataclass(frozen=True)
class Cluster:
    """The coordinators' HTTP URLs, and the PEM files for mutual TLS."""

    http_urls: Sequence[str]
    ca: str | Path
    certificate: str | Path
    key: str | Path

    def __post_init__(self) -> None:
        if not self.http_urls or not all(url.startswith("https://") for url in self.http_urls):
            raise ValueError(f"http_urls: expected a list of https:// URLs, got {self.http_urls!r}")

    @classmethod
    def load(cls, path: str | Path) -> Self:
        """Read a cluster file. A relative path in it starts at the file's directory."""
        path = Path(path)
        document = json.loads(path.read_bytes())
        try:
            http_urls = [coordinator["http_url"] for coordinator in document["coordinators"]]
            pem_paths = [document["client_tls"][name] for name in ("ca", "certificate", "key")]
        except KeyError as error:
            raise ValueError(f"{path}: missing field {error}") from None
        return cls(http_urls, *(path.parent / pem_path for pem_path in pem_paths))

    def create_ssl_context(self) -> ssl.SSLContext:
        """Return a context that trusts only `ca` and presents `certificate`."""
        context = ssl.create_default_context(cadata=Path(self.ca).read_text())
        try:
            context.load_cert_chain(self.certificate, self.key)
        except OSError as error:
            error.add_note(f"certificate: {self.certificate}, key: {self.key}")
            raise
        return context
