"""The Python client of nestsig, a nested MuSig2 signing service."""

from ._async_client import AsyncClient
from ._cluster import Cluster
from ._errors import (
    ConflictError,
    ErasedError,
    FailedError,
    InvalidRequestError,
    NestsigError,
    NonceLostError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    RejectedError,
    UnauthorizedError,
)
from ._models import (
    ChildStatus,
    CounterpartySession,
    Culprit,
    Key,
    NonceState,
    NonceStatus,
    ReplicaStatus,
    Reservation,
    Session,
    Taproot,
    TreeStatus,
)
from ._sync_client import Client
from ._watcher import AsyncNonceWatcher, NonceWatcher

__all__ = [
    "AsyncClient",
    "AsyncNonceWatcher",
    "ChildStatus",
    "Client",
    "Cluster",
    "ConflictError",
    "CounterpartySession",
    "Culprit",
    "ErasedError",
    "FailedError",
    "InvalidRequestError",
    "Key",
    "NestsigError",
    "NonceLostError",
    "NonceState",
    "NonceStatus",
    "NonceWatcher",
    "NotFoundError",
    "OutcomeUnknownError",
    "OverloadedError",
    "RejectedError",
    "ReplicaStatus",
    "Reservation",
    "Session",
    "Taproot",
    "TreeStatus",
    "UnauthorizedError",
]
