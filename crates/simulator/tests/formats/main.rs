//! Snapshot tests of every stored and wire format, which fail if one changes within a version.
//!
//! The folder `vN` holds the snapshots of format version N. docs/operate/upgrade.md says what to do when
//! one differs. `HARBOURLINE_BLESS=1` writes those of the current version afresh. The others never change.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

mod corpus;
mod declarations;
mod recorded;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use base::version::Version;

const ADVICE: &str = "\
A stored or wire format has changed. Raise `Version::CURRENT`, unless no byte changes or no build of \
this version has been released. Then run: HARBOURLINE_BLESS=1 cargo test --workspace --test formats";

fn is_blessing() -> bool {
    std::env::var_os("HARBOURLINE_BLESS").is_some()
}

fn snapshot(name: &str) -> PathBuf {
    snapshot_of(Version::CURRENT, name)
}

fn snapshot_of(version: Version, name: &str) -> PathBuf {
    let folder = format!("tests/formats/v{version}");
    Path::new(env!("CARGO_MANIFEST_DIR")).join(folder).join(name)
}

fn write_snapshot(name: &str, contents: impl AsRef<[u8]>) {
    fs::create_dir_all(snapshot("")).unwrap();
    fs::write(snapshot(name), contents).unwrap();
}

fn assert_unchanged(name: &str, lines: &BTreeSet<String>) {
    if is_blessing() {
        write_snapshot(name, String::from_iter(lines.iter().map(|line| format!("{line}\n"))));
    }
    let blessed = fs::read_to_string(snapshot(name)).expect(ADVICE);
    let blessed = BTreeSet::from_iter(blessed.lines().map(str::to_owned));
    let gone = blessed.difference(lines).map(|line| format!("- {line}\n"));
    let new = lines.difference(&blessed).map(|line| format!("+ {line}\n"));
    assert!(blessed == *lines, "{name}:\n{}{ADVICE}", String::from_iter(gone.chain(new)));
}
