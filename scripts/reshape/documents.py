"""Sorts the manual by reader and the journal by kind, and keeps every link and every cited path true."""

import os
import re
from pathlib import Path

import rust

PAGES = {
    "concepts": "protocol",
    "integrate": "quickstart api instructions receipts reconciliation feed errors",
    "operate": "deploy containers hardware sizing versions>upgrade operations>monitor console runbook recovery "
    + "governance quotas",
    "develop": "simulator measuring traces workloads",
}
READERS_OF_PAGES = {"checks/promises/rules_operation.py", "checks/scenarios/operating.py"}
REVIEW = re.compile(
    r"attacking-|reading-|review-|a-(\w+-)?reading-|checking-|the-last-changed-tests|fault-tests-that|planted-bugs"
    + "|taking-the-fixes-out|the-seeds-that-failed|what-the-storm-|what-the-outside-check-missed"
)
LINK = re.compile(r"(?<=\]\()[^)#\s:]+(?=[)#])")


def new_places() -> dict[Path, Path]:
    places = {Path("docs/promises.md"): Path("checks/promises/PROMISES.md")}
    for folder, pages in PAGES.items():
        for page in pages.split():
            old, _, new = page.partition(">")
            places[Path(f"docs/{old}.md")] = Path(f"docs/{folder}/{new or old}.md")
    for entry in Path("journal").glob("*.md"):
        if entry.name[0].isdigit() or REVIEW.match(entry.name):
            places[entry] = entry.parent / ("bugs" if entry.name[0].isdigit() else "reviews") / entry.name
    return places


def cite(places: dict[str, str], files: list[Path]) -> None:
    """Rewrites the paths that these files give in full. The older Python and JavaScript files stay as they are."""
    if not places:
        return
    cited = re.compile(rb"(?<![\w-])(" + b"|".join(re.escape(it).encode() for it in places) + rb")")
    older = set(Path("checks/lint/exempt.txt").read_text().split()) - READERS_OF_PAGES
    for file in set(files) - set(map(Path, older)):
        before = file.read_bytes()
        after = cited.sub(lambda found: places[found[0].decode()].encode(), before)
        if after != before and b"\0" not in before:
            file.write_bytes(after)


def follow_sources() -> None:
    """The journal keeps the paths that were true when it was written, but its links must still lead somewhere."""
    places = {str(old)[7:]: str(new)[7:] for old, new in rust.MOVED.items() if old.parts[0] == "crates"}
    cite(places, rust.files(":!journal"))
    for entry in rust.files("journal/*.md"):
        text = entry.read_text()
        for old, new in places.items():
            text = text.replace(f"../crates/{old}", f"../crates/{new}")
        entry.write_text(text)
    rust.MOVED.clear()


def relink(page: Path, places: dict[Path, Path]) -> None:
    def link(found: re.Match[str]) -> str:
        target = Path(os.path.normpath(page.parent / found[0]))
        return os.path.relpath(places.get(target, target), places.get(page, page).parent)

    page.write_text(LINK.sub(link, page.read_text()))


def run() -> None:
    places = new_places()
    for page in rust.files("*.md"):
        relink(page, places)
    for old, new in places.items():
        rust.move_file(old, new)
    cite({str(old): str(new) for old, new in places.items()}, rust.files(":!journal"))
