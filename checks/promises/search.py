"""Searches one machine for the memos of an attached run: `search.py HOSTS FOLDER...`. It needs nothing but Python.

HOSTS is the list that `attach` printed. The folders are those of the nodes' data and logs. The memory of every node whose
settings are in one of them is searched too. Exits with 1 on a leak.
"""

import contextlib
import re
import sys
from collections import Counter
from multiprocessing import Pool
from pathlib import Path

from canaries import NAME, memory
from marks import marked_in

BLIND = re.compile(r"(sequencer|mediator|objects)-\d+|objects")


def places(folders):
    """Yields (node, place, a file or a process id)."""
    for folder in folders:
        for file in filter(Path.is_file, folder.rglob("*")):
            parts = file.parts
            if file.suffix == ".log" and "data" not in parts[len(folder.parts) :]:
                yield parts[-2] if file.stem == "node" else file.stem, "log", file
            elif "nodes" in parts[:-2]:
                yield parts[parts.index("nodes") + 1], "disk", file
            elif "objects" in parts:
                yield "objects", "disk", file
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text().split("\0")
            for settings in ((process / "cwd" / word).resolve() for word in words if word.endswith("node.toml")):
                if "node" in words and any(settings.is_relative_to(folder) for folder in folders):
                    yield settings.parent.name, "memory", int(process.name)


def search(job):
    node, place, source = job
    memos, names = {}, set()
    try:
        for blob in memory(source) if place == "memory" else [source.read_bytes()]:
            memos.update(marked_in(blob))
            names.update(NAME.findall(blob) if BLIND.fullmatch(node) else ())
    except OSError:
        place = "unreadable memory" if place == "memory" else "gone"
    return node, place, memos, names


def main(hosts, *folders):
    hosts, searched, own, leaks = hosts.split(","), Counter(), Counter(), []
    with Pool(4) as pool:
        for node, place, memos, names in pool.imap_unordered(search, places([Path(f).resolve() for f in folders])):
            searched[place] += 1
            member = node if node in hosts else re.sub(r"-\d+$", "", node)
            leaks += [(node, place, name) for name in names]
            for memo, allowed in memos.items():
                if place != "log" and member in {hosts[number] for number in allowed}:
                    own[node] += 1
                else:
                    leaks.append((node, place, memo))
    print(f"{len(leaks)} leaks{leaks[:5] or ''}. Searched {dict(searched)}. Own memos: {dict(own)}")
    return 1 if leaks else 2 if searched["unreadable memory"] else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
