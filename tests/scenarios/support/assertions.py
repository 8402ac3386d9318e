"""Separates a broken promise from a failed set-up."""

import os

import pytest

IS_CONTROL = "NESTSIG_SCENARIO_CONTROL" in os.environ


class PromiseViolationError(Exception):
    """The product broke a promise. Any other exception is a failure of the scenario itself."""


known_issue = pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="see Known issues in README.md"
)


def require(condition, description):
    """Check a precondition of the scenario."""
    if not condition:
        raise RuntimeError(f"set-up failed: {description}")


def check_promise(condition, description):
    """Check the outcome of the scenario."""
    if not condition:
        raise PromiseViolationError(description)
