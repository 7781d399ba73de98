"""Memos that say which hosts may hold them, so that a machine can be searched without the record."""

import base64
import hashlib

LETTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
LENGTH, SIGNED = 24, 16
IS_LETTER = bytes(chr(byte) in LETTERS for byte in range(256))


def _sum(start):
    return base64.b32encode(hashlib.sha256(start).digest()[:5])


def mark(canary, hosts):
    """Keeps 15 random letters. The next has a bit for each of five hosts, and the last eight are a checksum."""
    start = canary[: SIGNED - 1] + LETTERS[sum(1 << host for host in set(hosts))]
    return start + _sum(start.encode()).decode()


def _runs(blob):
    """The runs of letters that are long enough. This is many times faster than a regular expression."""
    letters, end = blob.translate(IS_LETTER) + b"\0", 0
    while (start := letters.find(b"\1" * LENGTH, end)) >= 0:
        end = letters.find(b"\0", start)
        yield blob[start:end]


def marked_in(blob):
    """Yields each marked memo in the bytes, with the numbers of its hosts."""
    for run in set(_runs(blob)):
        for memo in {run[n : n + LENGTH] for n in range(len(run) - LENGTH + 1)}:
            if _sum(memo[:SIGNED]) == memo[SIGNED:]:
                bits = LETTERS.index(chr(memo[SIGNED - 1]))
                yield memo.decode(), {host for host in range(5) if bits >> host & 1}
