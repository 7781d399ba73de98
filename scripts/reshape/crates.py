"""Cuts the crates by layer, so that the compiler keeps I/O out of the protocol."""

import re
from pathlib import Path

import rust
from rust import substitute

NEW = {
    "base": "Format versions, fingerprints and a node's errors, without any I/O",
    "link": "A member's connection to the sequencer, and the key file that it shows there",
    "participant-node": "The participant's shell: its threads, its sockets and its API",
}

MANIFEST = """[package]
name = "harbourline-{name}"
description = "{description}"
version.workspace = true
edition.workspace = true
rust-version.workspace = true
license.workspace = true
publish.workspace = true

[lints]
workspace = true

[dependencies]
"""

REDIRECTED = [
    ("shell", "base", "version fingerprint error Fingerprint NodeError"),
    ("stream", "shell", "addresses Addresses"),
    ("stream", "link", "Driver Receiver Sender ask_once connect connect_near open"),
    ("commit", "link", "passes_in read_keys read_lost_keys reread_keys"),
]


def cut(file: str, pattern: str) -> str:
    found = re.search(pattern, Path(file).read_text(), re.MULTILINE)
    assert found, f"{file} has no {pattern}"
    substitute(file, pattern, "", count=1)
    return found[0]


def item(opening: str, indent: str = "") -> str:
    """Gives the pattern of an item with braces, and of the comment above it."""
    return rf"(?:^{indent}///.*\n)*^{indent}{opening}(?:.*\n)+?{indent}}}\n"


def append(file: str, text: str) -> None:
    Path(file).write_text(Path(file).read_text() + text)


def split_version_alarm() -> None:
    """The alarm reads the clock, so it stays in the shell."""
    version = "crates/shell/src/version.rs"
    constants = cut(version, r"^/// How long a refusal(?:.*\n)+?static REFUSALS.*\n")
    raising = cut(version, item("pub fn raise_alarm", "    "))
    comment, _, body = raising.partition("pub ")
    raising = f"pub trait RaiseAlarm {{\n{comment}fn raise_alarm(&self);\n}}\n\nimpl RaiseAlarm for Mismatch {{\n{body}}}\n"
    text = cut(version, item(r"pub fn alarm\(")).replace("fn alarm", "fn text")
    recent = cut(version, item("fn recent_refusals"))
    standard = cut(version, r"^use std::collections.*\n") + cut(version, r"^use std::time.*\n")
    others = "use base::version::Mismatch;\n" + cut(version, r"^use parking_lot.*\n")
    heading = "//! The alarm that a node raises when it has refused something of another format version.\n"
    parts = [heading, standard, others, constants, raising, text, recent]
    Path("crates/shell/src/version_alarm.rs").write_text("\n".join(parts))
    substitute(version, r"\{Alarm, NodeError\}", "NodeError")
    substitute(version, r"Alarm::VersionMismatch\.code\(\)", '"VERSION_MISMATCH"')
    substitute("crates/shell/src/alarm.rs", '"VERSION_MISMATCH"', "base::version::Mismatch::CODE")
    substitute("crates/shell/src/lib.rs", r"^pub mod version;\n", r"\g<0>pub mod version_alarm;\n")
    for file in rust.files("crates/*.rs"):
        alarm = ("crate" if file.parts[1] == "shell" else "shell") + "::version_alarm"
        source = file.read_text()
        if re.search(r"(\.|::)raise_alarm(\(\)|\))", source):
            source = re.sub(r"(?m)^use (?!std)", rf"use {alarm}::RaiseAlarm;\n\g<0>", source, count=1)
        file.write_text(re.sub(r"(\w+::)?version::alarm\(", f"{alarm}::text(", source))


def split_key_file() -> None:
    keys = "crates/commit/src/keys.rs"
    patience = cut(keys, r"^const READ_AHEAD_PATIENCE.*\n")
    names = ["read_keys", "reread_keys", "read_lost_keys", "passes_in"]
    functions = [cut(keys, item(rf"pub (?:async )?fn {name}\(")) for name in names]
    heading = """//! How a node reads its member's seed file.

use std::path::Path;
use std::time::Duration;

use base::NodeError;
use commit::{Lost, Roster, passes};
use envelope::{Keychain, PublicKeys};
use parking_lot::Mutex;
use shell::TlsFiles;
use shell::secret::Secret;
use stream::{Event, Pass, Start, Timestamp};
"""
    Path("crates/stream/src/link/seed_file.rs").write_text("\n".join([heading, patience, *functions]))
    substitute("crates/stream/src/link.rs", r"^mod socket;\n", r"mod seed_file;\n\g<0>")
    exports = f"pub use self::seed_file::{{{', '.join(names)}}};\n"
    substitute("crates/stream/src/link.rs", r"^pub use self::driver.*\n", r"\g<0>" + exports)
    heading = """//! What a member tells others of its keys.

use envelope::{Keychain, PublicKeys, SecretKeys};
use serde::{Deserialize, Serialize};
use stream::{MAX_PASSES, Pass, PassHash};

use crate::Lost;
"""
    substitute(keys, r"\A(?:.*\n)+?use crate::.*\n", heading)
    substitute("crates/commit/src/lib.rs", rf"\b({'|'.join(names)}), ", "")


def unexport(lib: str, module: str) -> list[str]:
    use = rust.USE.match(cut(lib, rf"^pub use {module}::[^;]+;\n"))
    assert use
    return [name[-1] for name, _ in rust.leaves(use[3])]


def split_participant() -> list[str]:
    """Returns the names that the participant's shell exports."""
    lib, node = "crates/participant/src/lib.rs", "crates/participant/src/node.rs"
    inspect = "crates/participant/src/inspect.rs"
    from_access = unexport(lib, "access")
    exports = f"pub use access::{{{', '.join(from_access)}}};\npub use self::inspect::inspect;\n"
    substitute(node, r"^use self::shared", exports + r"\g<0>")
    substitute(node, r"^mod merger;", r"mod inspect;\n\g<0>")
    heading = """//! Opens a node's store for a tool that only looks.

use std::path::Path;

use store::StoreError;

use crate::Inspection;
"""
    imports = cut(inspect, r"^use crate::node::.*\n")
    opening = cut(inspect, item(r"pub fn inspect\(")).replace("map(Inspection)", "map(Inspection::of)")
    Path("crates/participant/src/node/inspect.rs").write_text(f"{heading}{imports}\n{opening}")
    cut(inspect, r"^use std::path::Path;\n")
    substitute(lib, r"\{Inspection, inspect\}", "Inspection")
    substitute(inspect, r"\[`inspect`\] opened it", "it was opened")
    substitute(inspect, r"^impl Inspection \{\n", r"\g<0>pub fn of(store: View) -> Self { Self(store) }\n\n")
    substitute(lib, r"^//! \| \[`run`\].*\n", "//!\n//! The crate `participant-node` is the shell around these, and does all of the I/O.\n")
    return [*unexport(lib, "node"), *from_access, "inspect"]


def make_lab_optional() -> None:
    manifest, commands = "crates/harbourline/Cargo.toml", "crates/harbourline/src/commands.rs"
    features = """[features]
default = ["lab"]
# This adds the commands that measure and simulate. The image leaves them out, with the simulator's hostile member.
lab = ["dep:simulator", "dep:workload"]

"""
    substitute(manifest, r"^\[dependencies\]", features + r"\g<0>")
    substitute(manifest, r"^(simulator|workload)\.workspace = true", r"\1 = { workspace = true, optional = true }")
    lines = r'^ *(mod measuring|Measuring\(|Self::Measuring|\("Measuring)'
    substitute(commands, lines, r'#[cfg(feature = "lab")]\n\g<0>')
    substitute("scripts/image", "cargo build --release --locked", r"\g<0> --no-default-features")


def follow_dependencies() -> None:
    """Makes each manifest name the crates that its sources now use."""
    workspace = Path("Cargo.toml").read_text().partition("[workspace.dependencies]")[2].partition("\n[")[0]
    known = re.findall(r"^([\w-]+) = ", workspace, re.MULTILINE)
    recut = {*NEW, "shell", "stream", "commit", "participant", "seal"}
    for manifest in rust.files("crates/*/Cargo.toml"):
        crate = manifest.parent
        own, tests = "", ""
        for file in rust.files(f"{crate}/*.rs"):
            source = re.sub(r'with = "(\w+)"', r"\1::", file.read_text())
            code, _, inline_tests = rust.masked(source).partition("\nmod tests {")
            is_own = file.parts[2] == "src" and "tests" not in file.with_suffix("").parts
            own, tests = own + code * is_own, tests + code * (not is_own) + inline_tests
        modules = set(re.findall(r"\bmod (\w+);", own + tests))
        text = manifest.read_text()
        for name in known if crate.name in recut else sorted(recut):
            word = name.removeprefix("rustls-").replace("-", "_")
            pattern = rf"(?<![\w:.]){word}::"
            is_own, in_tests = bool(re.search(pattern, own)), bool(re.search(pattern, tests))
            entry = rf"(?m)^{name}(\.workspace| =).*\n"
            is_module = word in modules and f"{word}::read_keys" not in own
            may_add = (crate.name in NEW or name in (*NEW, "shell")) and not is_module and name != crate.name
            if not is_own and not in_tests:
                text = re.sub(entry, "", text)
            elif may_add and not re.search(entry, text):
                section = "[dependencies]\n" if is_own else "[dev-dependencies]\n"
                text += "" if section in text else "\n" + section
                text = text.replace(section, f"{section}{name}.workspace = true\n")
        text = re.sub(r"\n\[dev-dependencies\]\n\Z", "", text)
        manifest.write_text(re.sub(r"(?<=dependencies\]\n)(?:\w.*\n)+", in_order, text))


def in_order(lines: re.Match[str]) -> str:
    return "".join(sorted(lines[0].splitlines(keepends=True), key=lambda line: re.split("[. ]", line)[0]))


def run() -> None:
    split_version_alarm()
    split_key_file()
    shell_names = split_participant()
    for module in ("addresses", "link"):
        unexport("crates/stream/src/lib.rs", module)
    substitute("crates/stream/src/lib.rs", r"\[`connect`\]", "the crate `link`")
    append("crates/shell/src/lib.rs", "pub use addresses::Addresses;\n")
    for name, description in NEW.items():
        Path(f"crates/{name}/src").mkdir(parents=True)
        Path(f"crates/{name}/Cargo.toml").write_text(MANIFEST.format(name=name, description=description))
        entry = f'{name} = {{ package = "harbourline-{name}", path = "crates/{name}" }}\n'
        substitute("Cargo.toml", r"^\[workspace.dependencies\]\n", r"\g<0>" + entry)
    exports = "".join(cut("crates/shell/src/lib.rs", rf"^pub use {it}::.*\n") for it in ("error", "fingerprint"))
    heading = "//! What every layer shares: format versions, fingerprints and a node's errors. Nothing here does I/O.\n"
    Path("crates/base/src/lib.rs").write_text(f"{heading}\n{exports}")
    append("crates/participant-node/Cargo.toml", cut("crates/participant/Cargo.toml", r"\n\[target.*\n.*\n"))

    moves = {"stream::link": "link", "participant::node": "participant_node", "gateway": "json_api"}
    for old, new, names in [*REDIRECTED, ("participant", "participant_node", " ".join(shell_names))]:
        moves |= {f"{old}::{name}": f"{new}::{name}" for name in names.split() if name != "inspect"}
    rust.move(moves, {})
    for file in rust.files("crates/*.rs"):
        file.write_text(re.sub(r"participant(?=::inspect\(|::Config::)", "participant_node", file.read_text()))
    rust.move_file(Path("crates/gateway/Cargo.toml"), Path("crates/json-api/Cargo.toml"))
    for manifest in rust.files("*Cargo.toml"):
        manifest.write_text(manifest.read_text().replace("gateway", "json-api"))
    workspace = Path("Cargo.toml")
    workspace.write_text(re.sub(r"(?<=\[workspace.dependencies\]\n)(?:\w.*\n)+", in_order, workspace.read_text()))
    make_lab_optional()
    follow_dependencies()
    declarations = "crates/simulator/tests/formats/declarations.rs"
    substitute(declarations, r"const CRATES: .* = \[", 'const CRATES: [&str; 13] = ["link", "participant-node",')
