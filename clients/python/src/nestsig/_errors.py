"""One exception per error code of the API."""

import json
from typing import ClassVar

from ._models import Culprit, Json, parse_culprit


class NestsigError(Exception):
    """An error of the API. `culprits` lists the responsible subtrees, where known."""

    code: ClassVar[str]

    def __init__(self, message: str, culprits: tuple[Culprit, ...] = ()) -> None:
        super().__init__(message)
        self.culprits = culprits


class FailedError(NestsigError):
    """This session ID will never have a signature. Retry under a new ID."""

    code = "failed"


class NonceLostError(FailedError):
    """The session's reserved nonce is lost, or its one attempt gave no result."""

    code = "nonce_lost"


class ErasedError(NestsigError):
    """The session's result was erased."""

    code = "erased"


class ExpiredError(NestsigError):
    """The ID is older than the retention period, and is never signed again."""

    code = "expired"


class ConflictError(NestsigError):
    """The ID is recorded for another request."""

    code = "conflict"


class OutcomeUnknownError(NestsigError):
    """The call may have taken effect. Repeat it under the same ID."""

    code = "outcome_unknown"


class NotFoundError(NestsigError):
    """No record has this ID."""

    code = "not_found"


class RejectedError(NestsigError):
    """The call started nothing and recorded nothing."""


class InvalidRequestError(RejectedError):
    """A parameter is invalid."""

    code = "invalid_request"


class UnauthorizedError(RejectedError):
    """The client may not make this call."""

    code = "unauthorized"


class OverloadedError(RejectedError):
    """No coordinator was reachable and had capacity."""

    code = "overloaded"


class InvalidSignatureError(NestsigError):
    """From `ChannelSigner`: the peer's partial signature is invalid. Fail the channel."""

    code = "invalid_signature"


class ReconnectRequiredError(NestsigError):
    """From `ChannelSigner`: the announced nonce cannot sign. Reconnect to the peer."""

    code = "reconnect_required"


ERROR_TYPES = {
    error_type.code: error_type
    for error_type in (
        FailedError,
        NonceLostError,
        ErasedError,
        ExpiredError,
        ConflictError,
        NotFoundError,
        InvalidRequestError,
        UnauthorizedError,
        OverloadedError,
        InvalidSignatureError,
        ReconnectRequiredError,
    )
}


def parse_error(error: Json) -> NestsigError:
    error_type = ERROR_TYPES.get(error["code"], OutcomeUnknownError)
    return error_type(error["message"], tuple(map(parse_culprit, error.get("culprits", ()))))


def parse_result(text: str | None) -> Json:
    """Return the value of a finished task's serialized Rust `Result`, or raise its error."""
    assert text is not None
    result = json.loads(text)
    if "Err" in result:
        raise parse_error(result["Err"])
    return result["Ok"]
