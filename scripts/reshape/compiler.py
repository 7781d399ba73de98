"""Asks the compiler which items a move has put out of reach, and widens just those."""

import json
import re
import subprocess
from pathlib import Path
from typing import Any

import rust

CHECK = ["cargo", "clippy", "--offline", "--workspace", "--all-targets", "--keep-going", "--message-format=json"]
PRIVATE_ITEM = {"E0364", "E0365", "E0603", "E0624", "private_interfaces"}
PRIVATE_FIELD = {"E0451", "E0616"}
TIDIED = {"unused_imports", "clippy::needless_borrow", "clippy::redundant_closure"}

Diagnostic = dict[str, Any]


def diagnostics() -> list[Diagnostic]:
    lines = subprocess.run(CHECK, check=False, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    assert lines, "cargo could not start"
    return [it["message"] for it in map(json.loads, lines) if it["reason"] == "compiler-message"]


def code_of(diagnostic: Diagnostic) -> str:
    return str((diagnostic["code"] or {}).get("code"))


def declarations(diagnostic: Diagnostic) -> list[tuple[Path, int]]:
    """Gives the file and line of each item that the diagnostic calls private."""
    if code_of(diagnostic) in PRIVATE_ITEM:
        spans = [it for it in diagnostic["spans"] if not it["is_primary"] and "defined here" in (it["label"] or "")]
        spans += [it for child in diagnostic["children"] if child["level"] == "note" for it in child["spans"]]
        return [(Path(it["file_name"]), it["line_start"] - 1) for it in spans[:1]]
    if code_of(diagnostic) not in PRIVATE_FIELD:
        return []
    *fields, owner = re.findall(r"`(?:\w+::)*(\w+)", diagnostic["message"])
    found = []
    for file in rust.files("crates/participant/*.rs", "crates/stream/*.rs", "crates/sequencer/*.rs"):
        source = file.read_text()
        for field in fields:
            if it := re.search(rf"struct {owner}\b.*\n(?: .*\n)*? +{rust.VISIBILITY}{field}:", source):
                found.append((file, source.count("\n", 0, it.end())))
    return found


def widen(diagnostic: Diagnostic) -> bool:
    has_changed = False
    for file, number in declarations(diagnostic):
        is_same_crate = Path(diagnostic["spans"][0]["file_name"]).parts[1] == file.parts[1]
        is_local = is_same_crate and "visibility `pub`" not in diagnostic["rendered"]
        lines = file.read_text().splitlines(keepends=True)
        line = re.sub(rf"^( *){rust.VISIBILITY}", r"\1pub(crate) " if is_local else r"\1pub ", lines[number])
        if not lines[number].lstrip().startswith("pub ") and line != lines[number]:
            lines[number], has_changed = line, True
            file.write_text("".join(lines))
    return has_changed


def tidy(found: list[Diagnostic]) -> bool:
    children = (child for it in found if code_of(it) in TIDIED for child in it["children"])
    spans = (span for child in children for span in child["spans"] if span["suggested_replacement"] is not None)
    edits = {(it["file_name"], it["byte_start"], it["byte_end"], it["suggested_replacement"]) for it in spans}
    for name, start, end, text in sorted(edits, reverse=True):
        source = Path(name).read_bytes()
        Path(name).write_bytes(source[:start] + text.encode() + source[end:])
    return bool(edits)


def settle() -> bool:
    """Says whether the workspace compiles cleanly in the end, and prints whatever is left if it does not."""
    while found := diagnostics():
        has_errors = any(it["level"] == "error" for it in found)
        if not sum(map(widen, found)) and (has_errors or not tidy(found)):
            print("".join(dict.fromkeys(it["rendered"] for it in found if it["level"] == "error" or not has_errors)))
            return False
    subprocess.run(["cargo", "fmt", "--all"], check=True)
    return True
