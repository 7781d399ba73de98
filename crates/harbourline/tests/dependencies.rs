//! The dependency graph states the privacy claim: those who order and decide trades cannot so much
//! as name a party, an amount or a contract.

use std::collections::BTreeSet;
use std::path::Path;

use toml::{Table, Value};

fn manifest(folder: &Path) -> Table {
    let text = std::fs::read_to_string(folder.join("Cargo.toml")).expect("a manifest");
    text.parse().expect("valid TOML")
}

/// The workspace's crates that are linked into `root`, on any platform. Tests may use more.
fn linked_into(root: &str) -> BTreeSet<String> {
    let workspace_dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let workspace = manifest(&workspace_dir);
    let shared = &workspace["workspace"]["dependencies"];

    let mut linked = BTreeSet::new();
    let mut to_visit = vec![workspace_dir.join("crates").join(root)];
    while let Some(folder) = to_visit.pop() {
        let own = manifest(&folder);
        if !linked.insert(own["package"]["name"].as_str().expect("a name").to_owned()) {
            continue;
        }
        let platforms = own.get("target").and_then(Value::as_table).into_iter().flatten();
        let sections = platforms.map(|(_, platform)| platform.get("dependencies"));
        let sections = sections.chain([own.get("dependencies")]).flatten();
        for (name, entry) in sections.filter_map(Value::as_table).flatten() {
            let (base, entry) = match entry.get("workspace") {
                Some(_) => (&workspace_dir, &shared[name]),
                None => (&folder, entry),
            };
            to_visit.extend(entry.get("path").and_then(Value::as_str).map(|path| base.join(path)));
        }
    }
    linked
}

#[test]
fn neither_the_sequencer_nor_the_mediator_links_the_ledger() {
    for role in ["sequencer", "mediator"] {
        let linked = linked_into(role);
        assert!(!linked.contains("harbourline-ledger"), "{role} links {linked:?}");
    }
}

#[test]
fn the_sequencer_links_nothing_that_opens_an_envelope() {
    let linked = linked_into("sequencer");
    assert!(!linked.contains("harbourline-envelope"), "sequencer links {linked:?}");
}

#[test]
fn the_walk_follows_dependencies_of_dependencies() {
    // The binary reaches the Merkle tree only through other crates.
    assert!(linked_into("harbourline").contains("harbourline-tree"));
    assert!(linked_into("participant").contains("harbourline-ledger"));
}
