"""Ledgers and nodes of an earlier release."""

import contextlib
import os

import harness


@contextlib.contextmanager
def release(format):
    """Commands and nodes that start within this are of the release with that format."""
    before = harness.BINARY
    harness.BINARY = os.path.abspath(os.environ[{4: "OLD_HARBOURLINE", 5: "FORMAT_5_HARBOURLINE", 6: "FORMAT_6_HARBOURLINE", 7: "FORMAT_7_HARBOURLINE"}[format]])
    try:
        yield
    finally:
        harness.BINARY = before
