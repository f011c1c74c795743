"""Marks for the tests of open bugs."""

import pytest


def parametrize_trigger(name: str, reason: str,
                        raises: type[Exception] = AssertionError) -> pytest.MarkDecorator:
    """Runs a test with the parameter `name` false, and with it true as an expected failure."""
    xfail = pytest.mark.xfail(raises=raises, strict=False, reason=reason)
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=xfail)],
                                   ids=["control", "trigger"])
