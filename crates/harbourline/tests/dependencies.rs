//! The dependency graph states the privacy claim: those who order and decide trades cannot so much
//! as name a party, an amount or a contract. It also keeps I/O out of the protocol.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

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

/// Every package that is linked into this one when it is built without its default features.
fn packages_in(package: &str) -> BTreeSet<String> {
    let mut tree = Command::new(env!("CARGO"));
    tree.args(["tree", "--frozen", "--no-default-features", "--edges=normal", "--prefix=none"]);
    let output = tree.args(["--package", package]).output().expect("cargo runs");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let listing = String::from_utf8(output.stdout).expect("text");
    listing.lines().filter_map(|line| Some(line.split_once(' ')?.0.to_owned())).collect()
}

#[test]
fn the_protocols_crates_link_no_runtime_socket_or_object_store() {
    let io = ["mio", "object_store", "rustls", "socket2", "tokio"];
    let in_shell = packages_in("harbourline-shell");
    assert!(io.iter().all(|it| in_shell.contains(*it)), "{in_shell:?}");
    for name in
        ["base", "commit", "envelope", "ledger", "participant", "seal", "signing", "stream", "tree"]
    {
        let linked = packages_in(&format!("harbourline-{name}"));
        assert!(io.iter().all(|it| !linked.contains(*it)), "{name} links {linked:?}");
    }
}

#[test]
fn the_binary_of_the_image_has_neither_the_simulator_nor_the_driver() {
    let linked = packages_in("harbourline");
    assert!(linked.contains("harbourline-sequencer"));
    assert!(!linked.contains("harbourline-simulator") && !linked.contains("harbourline-workload"));
}

/// The code of a module and of those below it, without comments.
fn code_of(module: &Path) -> String {
    let own = std::fs::read_to_string(module.with_extension("rs")).expect("a module");
    let lines = own.lines().map(|line| line.split("//").next().unwrap_or_default().to_owned());
    lines.chain(modules_in(module).iter().map(|it| code_of(&module.join(it)))).collect()
}

fn modules_in(folder: &Path) -> BTreeSet<String> {
    let files = std::fs::read_dir(folder).into_iter().flatten().flatten();
    files.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(".rs")?.to_owned())).collect()
}

fn words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

/// The participant's other top modules that this one names, itself or through what the crate exports.
fn used_by(module: &str) -> BTreeSet<String> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../participant/src");
    let (root, code) = (code_of(&source.join("lib")), code_of(&source.join(module)));
    let named = BTreeSet::from_iter(code.split("crate::").skip(1).flat_map(|path| {
        let count = if path.starts_with('{') { usize::MAX } else { 1 };
        words(path.split(';').next().unwrap_or_default()).take(count)
    }));
    let is_used = |other: &String| {
        let exports = root.split(';').filter_map(|it| it.strip_prefix("pub use "));
        let mut exports = exports.filter_map(|it| {
            it.trim_start_matches("crate::").strip_prefix(other.as_str())?.strip_prefix("::")
        });
        named.contains(other.as_str()) || exports.any(|it| words(it).any(|it| named.contains(it)))
    };
    modules_in(&source).into_iter().filter(|it| it != module).filter(is_used).collect()
}

#[test]
fn the_participants_core_queries_and_state_depend_one_way() {
    assert_eq!(used_by("state"), BTreeSet::new());
    let (mut reached, mut to_visit) = (BTreeSet::new(), vec!["snapshot".to_owned()]);
    while let Some(module) = to_visit.pop() {
        to_visit.extend(used_by(&module).into_iter().filter(|it| reached.insert(it.clone())));
    }
    assert!(reached.contains("state") && used_by("core").contains("snapshot"));
    assert!(!reached.contains("snapshot"), "the queries are in a circle with some of {reached:?}");
    // The core names the sweep only by `Pruning`, which the crate exports.
    assert!(used_by("core").contains("sweep"));
}
