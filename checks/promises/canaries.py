"""Searches disks, logs, the object store and the memory of live nodes for memos, ids and names."""

import contextlib
import os
import re
from mmap import PAGESIZE

from world import MEDIATORS, NODES, SEQUENCERS

PIECE = 12  # 60 random bits, so half a canary is enough to find it and none is found by chance
CANDIDATE = re.compile(rb"[A-Z2-7]{%d,}" % PIECE)
NAME = re.compile(rb"party-(?:cash|bonds|anna|axel|bert|funds|gina|broker|ward)")
CHUNK = 1 << 20
PRESENT_OR_SWAPPED = 0xC0


def files(folder):
    for file in folder.rglob("*"):
        try:
            if file.is_file():
                yield file.read_bytes()
        except OSError:
            pass  # A live node has just removed it.


def memory(pid):
    """A process's writable memory, but for chunks of which it has never touched a page."""
    with open(f"/proc/{pid}/maps") as maps:
        spans = [line.split()[0].split("-") for line in maps if line.split()[1].startswith("rw")]
    with open(f"/proc/{pid}/mem", "rb") as mem, open(f"/proc/{pid}/pagemap", "rb") as pages:
        for start, end in ((int(start, 16), int(end, 16)) for start, end in spans):
            for position in range(start, end, CHUNK):
                size = min(CHUNK, end - position)
                flags = os.pread(pages.fileno(), size // PAGESIZE * 8, position // PAGESIZE * 8)[7::8]
                if any(flag & PRESENT_OR_SWAPPED for flag in flags):
                    with contextlib.suppress(OSError):
                        yield os.pread(mem.fileno(), size, position).strip(b"\0")


class Canaries:
    def __init__(self, cluster, trades):
        self.cluster, self.trades = cluster, trades
        self.pieces, self.indexed = {}, 0
        cluster.record.listeners.append(lambda entry: entry["event"] == "secret" and self._add(entry["text"]))

    def _add(self, text: str) -> None:
        self.pieces[text[:PIECE].encode()] = self.pieces[text[PIECE:].encode()] = text

    def _index(self):
        fresh = self.trades[self.indexed :]
        self.indexed += len(fresh)
        for trade in fresh:
            secrets = [secret for _, secret in trade.get("named", {}).values()]
            for text in [trade["key"].split("/")[1], *secrets, *(leg.memo for legs in trade["terms"] for leg in legs)]:
                if len(text) == 2 * PIECE:
                    self._add(text)

    def search(self, node, place, blobs):
        self._index()
        found, names = set(), set()
        for blob in blobs:
            for run in set(CANDIDATE.findall(blob)):
                found.update(self.pieces.get(run[n : n + PIECE]) for n in range(len(run) - PIECE + 1))
            if node in SEQUENCERS + MEDIATORS + ["objects"]:
                names.update(name.decode() for name in NAME.findall(blob))
        self.cluster.record.add("search", node=node, place=place, found=sorted(found - {None}), names=sorted(names))

    def search_disk(self, node):
        self.search(node, "disk", files(self.cluster.home(node)))

    def search_store(self):
        self.search("objects", "disk", files(self.cluster.dir / "objects"))

    def search_everywhere(self):
        self.search_store()
        for node in NODES:
            self.search_disk(node)
            self.search(node, "log", [(self.cluster.home(node) / "node.log").read_bytes()])
            if node in self.cluster.processes:
                self.search(node, "memory", memory(self.cluster.processes[node].pid))
