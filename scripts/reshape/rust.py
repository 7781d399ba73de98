"""Reads just enough of Rust's syntax to move modules and rewrite the paths that lead to them."""

import re
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

# A path begins with the name of its crate, as in ("participant", "core", "apply").
ItemPath = tuple[str, ...]
Edit = tuple[int, int, str]

CRATES = Path("crates")
# Every file that has moved is noted here, until the documents have followed it.
MOVED: dict[Path, Path] = {}
NOT_CODE = re.compile(
    r"""(?P<comment>//[^\n]*)|\bb?r(?P<hashes>\#*)".*?"(?P=hashes)|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""",
    re.DOTALL,
)
USE = re.compile(r"^( *)((?:pub(?:\([a-z]+\))? )?)use ([^;]+);\n", re.MULTILINE)
INLINE_PATH = re.compile(r"(?<![\w:$.])[a-z_][a-z_0-9]*(?:::\w+)+")
VISIBILITY = r"(?:pub(?:\([a-z]+\))? )?"


def git(*words: str | Path) -> str:
    return subprocess.run(["git", *words], check=True, capture_output=True, text=True).stdout


def files(*patterns: str) -> list[Path]:
    listed = git("ls-files", "--cached", "--others", "--exclude-standard", "--", *patterns)
    found = map(Path, sorted(set(listed.splitlines())))
    return [file for file in found if file.is_file() and file.parts[:2] != ("scripts", "reshape")]


def move_file(old: Path, new: Path) -> None:
    assert not new.exists(), new
    new.parent.mkdir(parents=True, exist_ok=True)
    old.rename(new)
    MOVED[old] = new
    while not any((old := old.parent).iterdir()):
        old.rmdir()


def substitute(file: Path | str, pattern: str, replacement: str, count: int = 0) -> None:
    """Fails if the pattern is absent, so that a change to the code cannot be missed in silence."""
    text, made = re.subn(pattern, replacement, Path(file).read_text(), count=count, flags=re.MULTILINE)
    assert made, f"{file} has no {pattern}"
    Path(file).write_text(text)


def pieces(source: str) -> Iterator[tuple[str, str]]:
    """Splits a source into pieces of the kinds `code`, `comment` and `literal`."""
    end = 0
    for found in NOT_CODE.finditer(source):
        yield "code", source[end : found.start()]
        yield "comment" if found["comment"] else "literal", found[0]
        end = found.end()
    yield "code", source[end:]


def masked(source: str, keep: tuple[str, ...] = ("code",)) -> str:
    """Blanks out the other kinds of piece, and leaves every position as it was."""
    return "".join(text if kind in keep else re.sub(r"[^\n]", "\0", text) for kind, text in pieces(source))


def path(text: str) -> ItemPath:
    return tuple(text.split("::"))


def module_of(file: Path) -> ItemPath:
    """A test program or an example is given a crate of its own, which no other can name."""
    _, crate, folder, *rest = file.with_suffix("").parts
    if folder != "src":
        return (f"{crate}/{folder}", *rest)
    return (crate.replace("-", "_"), *([] if rest in (["lib"], ["main"]) else rest))


def file_of(module: ItemPath) -> Path:
    return CRATES / module[0].replace("_", "-") / "src" / f"{'/'.join(module[1:]) or 'lib'}.rs"


def leaves(tree: str, prefix: ItemPath = ()) -> Iterator[tuple[ItemPath, str]]:
    """Flattens the tree of a `use` into paths, each with its ` as NAME` if it has one."""
    depth, start = 0, 0
    for index, letter in enumerate(tree + ","):
        depth += (letter == "{") - (letter == "}")
        if letter != "," or depth:
            continue
        branch, start = tree[start:index].strip(), index + 1
        if "{" in branch:
            head, _, rest = branch.partition("::{")
            yield from leaves(rest[:-1], prefix + path(head))
        elif branch:
            name, word, alias = branch.partition(" as ")
            yield prefix + (() if name == "self" and prefix else path(name)), word + alias


def use_lines(lead: str, imports: list[tuple[ItemPath, str]]) -> str:
    """Writes one `use` for each module that something is taken from."""
    parents = {item[:-1] for item, _ in imports}
    names: dict[ItemPath, list[str]] = {}
    for item, alias in imports:
        parent, name = (item, "self") if item in parents else (item[:-1], item[-1])
        names.setdefault(parent, []).append(name + alias)
    trees = ("::".join([*parent, "{" + ", ".join(taken) + "}"]) for parent, taken in names.items())
    return "".join(f"{lead}use {tree};\n" for tree in trees)


def apply(source: str, edits: list[Edit]) -> str:
    for start, end, text in sorted(edits, reverse=True):
        source = source[:start] + text + source[end:]
    return source


@dataclass
class Rewriter:
    """Rewrites the paths of one file, whose own module may be moving too."""

    source: str
    module: ItemPath
    moved: Callable[[ItemPath], ItemPath]

    def __post_init__(self) -> None:
        self.code = masked(self.source)
        self.children = set(re.findall(rf"^{VISIBILITY}mod (\w+);", self.code, re.MULTILINE))
        self.inline = list(re.finditer(rf"^{VISIBILITY}mod (\w+) {{$.*?^}}", self.code, re.MULTILINE | re.DOTALL))
        self.uses = list(USE.finditer(self.code))
        imports = ((use, *leaf) for use in self.uses for leaf in leaves(use[3]))
        self.imported = {item[-1]: (item, use.start()) for use, item, alias in imports if item[1:] and not alias}

    def rewritten(self, written: ItemPath, position: int) -> ItemPath:
        inside = tuple(it[1] for it in self.inline if it.start() < position < it.end())
        here, first, home = self.module + inside, written[0], self.moved(self.module)
        ups = next((index for index, part in enumerate(written) if part != "super"), len(written))
        if 0 < ups <= len(inside) and not self.children & set(written[ups : ups + 1]):
            return written
        is_local = first in ("crate", "super", "self") or first in self.children
        if first == "crate":
            old = here[:1] + written[1:]
        elif first in ("super", "self"):
            old = here[: len(here) - ups] + written[max(ups, 1) :]
        else:
            old = self.module + written if is_local else (first.removeprefix("harbourline_"), *written[1:])
        new = self.moved(old)
        if not is_local and new[0] != home[0]:
            return (first, *new[1:]) if new[0] == old[0] else new
        if new == old and home == self.module:
            return written
        if new[0] != home[0]:
            return new
        if first in ("self", *self.children) and new[: len(home)] == home:
            return (("self",) if first == "self" else ()) + new[len(home) :]
        return ("crate", *new[1:])

    def inline_edits(self) -> Iterator[Edit]:
        for found in INLINE_PATH.finditer(masked(self.source, ("code", "comment"))):
            if any(use.start() <= found.start() < use.end() for use in self.uses):
                continue
            written = path(found[0])
            new = self.rewritten(written, found.start())
            if new == written and written[0] in self.imported:
                new = self.rewritten(*self.imported[written[0]])[-1:] + written[1:]
            yield found.start(), found.end(), "::".join(new)

    def use_edits(self) -> Iterator[Edit]:
        block: list[re.Match[str]] = []
        groups: list[list[tuple[ItemPath, str]]] = [[], [], []]
        has_block_changed = False
        for use in self.uses:
            old = list(leaves(use[3]))
            new = [(self.rewritten(item, use.start()), alias) for item, alias in old]
            follows_block = not block or not self.code[block[-1].end() : use.start()].strip()
            if not use[1] and not use[2] and follows_block and not self.code[: use.start()].endswith("]\n"):
                block.append(use)
                has_block_changed |= new != old
                for item, alias in new:
                    groups[0 if item[0] == "std" else 1 + (item[0] in ("crate", "self", "super"))].append((item, alias))
            elif new != old:
                yield use.start(), use.end(), use_lines(use[1] + use[2], new)
        if has_block_changed:
            yield block[0].start(), block[-1].end(), "\n".join(use_lines("", group) for group in groups if group)


def declare(module: ItemPath, visibility: str) -> None:
    parent = file_of(module[:-1])
    line, text = f"{visibility}mod {module[-1]};\n", parent.read_text()
    sibling = re.search(rf"(?<=\n\n){VISIBILITY}mod \w+;", text)
    heading = re.match(r"(?://![^\n]*\n)*", text)
    assert heading
    at, line = (sibling.start(), line) if sibling else (heading.end(), "\n" + line)
    parent.write_text(text[:at] + line + text[at:])


def move(moves: dict[str, str], new_modules: dict[str, str]) -> None:
    """Moves modules, with all below them, and follows every path. A key that is no module only redirects paths.

    `new_modules` gives the opening comment of each parent that does not exist yet.
    """
    table = {path(old): path(new) for old, new in moves.items()}

    def moved(item: ItemPath) -> ItemPath:
        length = next((it for it in range(len(item), 0, -1) if item[:it] in table), 0)
        return table.get(item[:length], ()) + item[length:]

    modules = {old: new for old, new in table.items() if old[1:] and file_of(old).exists()}
    sources = files("crates/*/*/*.rs")
    for file in sources:
        module = module_of(file)
        rewriter = Rewriter(file.read_text(), module, moved)
        text = apply(rewriter.source, [*rewriter.inline_edits(), *rewriter.use_edits()])
        if module in modules and moved(module[:-1]) != moved(module)[:-1]:
            text = text.replace("pub(super)", "pub(crate)")
        file.write_text(text)

    visibilities = {}
    for old, new in modules.items():
        pattern = rf"^({VISIBILITY})mod {old[-1]};\n"
        visibility = re.findall(pattern, file_of(old[:-1]).read_text(), re.MULTILINE)[0]
        needs_widening = not visibility and new[2:] and moved(old[:-1]) != new[:-1]
        visibilities[new] = "pub(crate) " if needs_widening else visibility
        substitute(file_of(old[:-1]), pattern, "")
    for file in sources:
        if moved(module_of(file)) != module_of(file):
            move_file(file, file_of(moved(module_of(file))))
    for name, comment in new_modules.items():
        file_of(path(name)).write_text("".join(f"//! {line}".rstrip() + "\n" for line in comment.splitlines()))
        visibilities[path(name)] = "pub(crate) "
    for new, visibility in visibilities.items():
        if new[1:]:
            declare(new, visibility)
