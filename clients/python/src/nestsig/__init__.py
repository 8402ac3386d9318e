"""The Python client of nestsig, a nested MuSig2 signing service."""

import pkgutil

from ._async_client import AsyncClient
from ._channel_models import (
    AcceptedCommitment,
    FundingId,
    LocalNonces,
    NewFunding,
    SigningRequest,
    SigningResult,
)
from ._channels import AsyncChannelSigner, ChannelSigner
from ._cluster import Cluster
from ._descriptions import ChannelParameters, Close, Commitment, Description, Htlc, Party, Splice
from ._errors import (
    ConflictError,
    ErasedError,
    ExpiredError,
    FailedError,
    InvalidRequestError,
    InvalidSignatureError,
    NestsigError,
    NonceLostError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    ReconnectRequiredError,
    RejectedError,
    UnauthorizedError,
)
from ._fork import register_fork_hooks
from ._history import SessionDetails, SessionPage
from ._models import (
    ChildStatus,
    CounterpartySession,
    Culprit,
    Key,
    NoncePage,
    NonceState,
    NonceStatus,
    ReplicaStatus,
    Reservation,
    Session,
    Taproot,
    TreeStatus,
)
from ._native import generate_id
from ._sync_client import Client
from ._watcher import AsyncNonceWatcher, NonceWatcher

register_fork_hooks()

__all__ = [
    "AcceptedCommitment",
    "AsyncChannelSigner",
    "AsyncClient",
    "AsyncNonceWatcher",
    "ChannelParameters",
    "ChannelSigner",
    "ChildStatus",
    "Client",
    "Close",
    "Cluster",
    "Commitment",
    "ConflictError",
    "CounterpartySession",
    "Culprit",
    "Description",
    "ErasedError",
    "ExpiredError",
    "FailedError",
    "FundingId",
    "Htlc",
    "InvalidRequestError",
    "InvalidSignatureError",
    "Key",
    "LocalNonces",
    "NestsigError",
    "NewFunding",
    "NonceLostError",
    "NoncePage",
    "NonceState",
    "NonceStatus",
    "NonceWatcher",
    "NotFoundError",
    "OutcomeUnknownError",
    "OverloadedError",
    "Party",
    "ReconnectRequiredError",
    "RejectedError",
    "ReplicaStatus",
    "Reservation",
    "Session",
    "SessionDetails",
    "SessionPage",
    "SigningRequest",
    "SigningResult",
    "Splice",
    "Taproot",
    "TreeStatus",
    "UnauthorizedError",
    "generate_id",
]

# protoc puts the stubs of the .proto files in `nestsig/v1/`, which this package would shadow.
__path__ = pkgutil.extend_path(__path__, __name__)
