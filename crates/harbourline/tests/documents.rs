//! The documents lead where they say: to files, headings and tests that exist, and to every journal entry.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn entries(folder: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    let listing = fs::read_dir(root().join(folder)).expect("a folder");
    listing.map(|entry| entry.expect("an entry").path())
}

/// The files in a folder, and in all folders below it.
fn files_below(folder: &Path) -> Vec<PathBuf> {
    entries(folder).flat_map(|it| if it.is_dir() { files_below(&it) } else { vec![it] }).collect()
}

#[derive(Default)]
struct Page {
    file: PathBuf,
    links: Vec<String>,
    anchors: Vec<String>,
    code_spans: Vec<String>,
}

impl Page {
    /// The pages at the project's root, and those below `folders`.
    fn all_in(folders: &[&str]) -> Vec<Self> {
        let files = entries(".").chain(folders.iter().flat_map(|it| files_below(it.as_ref())));
        files.filter(|file| file.extension().is_some_and(|it| it == "md")).map(Self::read).collect()
    }

    fn read(file: PathBuf) -> Self {
        let markdown = fs::read_to_string(&file).expect("a document");
        let (mut page, mut heading) = (Self { file, ..Self::default() }, String::new());
        for event in Parser::new_ext(&markdown, Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.into_string());
                }
                Event::Start(Tag::Heading { .. }) => heading.clear(),
                Event::End(TagEnd::Heading(_)) => page.anchors.push(anchor(&heading)),
                Event::Text(text) => heading.push_str(&text),
                Event::Code(code) => {
                    heading.push_str(&code);
                    page.code_spans.push(code.into_string());
                }
                _ => {}
            }
        }
        page
    }

    fn resolves(&self, link: &str) -> bool {
        let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
        let target =
            if path.is_empty() { self.file.clone() } else { self.file.with_file_name(path) };
        target.exists()
            && (anchor.is_empty() || Self::read(target).anchors.iter().any(|it| it == anchor))
    }
}

/// As GitHub makes one of a heading.
fn anchor(heading: &str) -> String {
    let is_kept = |letter: char| letter.is_alphanumeric() || "-_".contains(letter);
    heading.to_lowercase().replace(' ', "-").replace(|letter| !is_kept(letter), "")
}

#[test]
fn every_link_leads_to_a_file_and_a_heading_that_exist() {
    let mut broken = Vec::new();
    for page in Page::all_in(&["docs", "journal", "checks/promises", "checks/breaches"]) {
        let dead = page.links.iter().filter(|link| !link.contains("://") && !page.resolves(link));
        broken.extend(dead.map(|link| format!("{}: {link}", page.file.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

/// The journal is left out, since an entry says what was true when it was written.
#[test]
fn every_path_into_a_crate_exists() {
    let crates = root().join("crates");
    let mut broken = Vec::new();
    for page in Page::all_in(&["docs"]) {
        let paths = page.code_spans.iter().map(|span| span.trim_start_matches("crates/"));
        let paths = paths.filter(|path| path.contains("/src/") || path.contains("/tests/"));
        // A pattern such as `{roll,pacing}.rs`, or a command, is no path.
        let dead = paths
            .filter(|path| !path.contains(['{', '*', ' ', ':']) && !crates.join(path).exists());
        broken.extend(dead.map(|path| format!("{}: {path}", page.file.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_journals_index_lists_every_entry() {
    let indexes =
        ["journal/README.md", "journal/bugs/README.md"].map(|it| Page::read(root().join(it)));
    let is_listed = |file: &PathBuf| {
        indexes.iter().any(|it| it.links.iter().any(|link| it.file.with_file_name(link) == *file))
    };
    let files = files_below("journal".as_ref());
    let missing = files.into_iter().filter(|file| *file != indexes[0].file && !is_listed(file));
    assert_eq!(Vec::from_iter(missing), Vec::<PathBuf>::new());
}

/// Every word in the sources, and every file's name.
fn collect_names(folder: &Path, names: &mut BTreeSet<String>) {
    for entry in fs::read_dir(folder).expect("a folder").flatten() {
        let path = entry.path();
        names.insert(entry.file_name().to_string_lossy().into_owned());
        if path.is_dir() {
            collect_names(&path, names);
        } else if path.extension().is_some_and(|it| it == "rs") {
            let source = fs::read_to_string(path).expect("a source file");
            let words = source.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
            names.extend(words.map(str::to_owned));
        }
    }
}

#[test]
fn every_test_that_stands_for_a_promise_exists() {
    let mut names = BTreeSet::new();
    collect_names(&root().join("crates"), &mut names);
    let mut tests = Page::read(root().join("checks/promises/PROMISES.md")).code_spans;
    // A test's name is a sentence, and a transcript is a text file.
    tests.retain(|span| span.matches('_').count() >= 3 || span.ends_with(".txt"));
    assert!(!tests.is_empty());
    tests.retain(|test| !names.contains(test));
    assert!(tests.is_empty(), "{tests:#?}");
}

fn bug_number(text: &str) -> String {
    text.chars().take_while(char::is_ascii_digit).collect()
}

/// The numbers of the tests that are expected to panic with `known issue NUMBER`.
fn collect_expected_failures(folder: &Path, numbers: &mut BTreeSet<String>) {
    for path in fs::read_dir(folder).expect("a folder").flatten().map(|entry| entry.path()) {
        if path.is_dir() {
            collect_expected_failures(&path, numbers);
        } else if path.extension().is_some_and(|it| it == "rs") {
            let source = fs::read_to_string(path).expect("a source file");
            let marks = source.split("should_panic(expected = \"known issue ").skip(1);
            numbers.extend(marks.map(bug_number));
        }
    }
}

#[test]
fn every_known_issue_has_a_test_that_shows_it_and_every_expected_failure_is_a_known_issue() {
    let readme = fs::read_to_string(root().join("README.md")).expect("the README");
    let section = readme.split("\n## ").find(|it| it.starts_with("Known issues\n"));
    let lines = section.expect("the section").lines().filter_map(|it| it.strip_prefix("- **"));
    let known = BTreeSet::from_iter(lines.map(bug_number));
    let mut shown = BTreeSet::new();
    collect_expected_failures(&root().join("crates"), &mut shown);
    assert_eq!(Vec::from_iter(shown.difference(&known)), [""; 0], "the README lacks these");
    let scripts = entries("checks/breaches")
        .filter(|it| fs::read_to_string(it).is_ok_and(|it| !it.contains("This case is fixed.")))
        .filter_map(|it| it.file_name()?.to_str().map(bug_number));
    shown.extend(scripts);
    assert_eq!(Vec::from_iter(known.difference(&shown)), [""; 0], "no test shows these");
}
