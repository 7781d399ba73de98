//! `docs/integrate/errors.md` lists every code, and no other.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use ledger::Code;

const PAGE: &str = include_str!("../../../../docs/integrate/errors.md");

#[test]
fn the_page_says_of_each_problem_what_the_api_says() {
    for code in Code::ALL {
        let retry = if code.retryable() { "yes" } else { "no" };
        let status = api::to_status((*code).into()).code();
        let row = format!("| `{code}` | {retry} | {status:?} | {} |", code.advice());
        assert!(
            PAGE.lines().any(|line| line == row),
            "docs/integrate/errors.md lacks the row\n{row}"
        );
    }
}

#[test]
fn the_page_lists_exactly_the_codes_in_the_source() {
    let mut in_source = BTreeSet::from_iter(Code::ALL.iter().map(Code::to_string));
    for member in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        collect_codes(&member.unwrap().path().join("src"), &mut in_source);
    }
    let rows = PAGE.lines().filter_map(|line| line.strip_prefix("| `")?.split_once('`'));
    let on_page = BTreeSet::from_iter(rows.map(|(code, _)| code.to_owned()));
    let missing = Vec::from_iter(in_source.difference(&on_page));
    let gone = Vec::from_iter(on_page.difference(&in_source));
    assert!(
        missing.is_empty() && gone.is_empty(),
        "docs/integrate/errors.md: add {missing:?}, drop {gone:?}"
    );
}

/// A code is a string like `"PORT_IN_USE"`, outside tests, that names no environment variable.
fn collect_codes(path: &Path, codes: &mut BTreeSet<String>) {
    if path.file_stem().is_some_and(|stem| stem == "tests") {
        return;
    }
    if path.is_dir() {
        return fs::read_dir(path)
            .unwrap()
            .for_each(|it| collect_codes(&it.unwrap().path(), codes));
    }
    let source = fs::read_to_string(path).unwrap_or_default();
    let lines = source.lines().take_while(|line| *line != "mod tests {");
    let is_about_environment =
        |line: &str| ["env!", "env(", "env =", "env::"].iter().any(|it| line.contains(it));
    for line in lines.filter(|line| !is_about_environment(line)) {
        let is_code = |text: &&str| {
            text.trim_matches('_').contains('_')
                && !["HARBOURLINE_", "PG"].iter().any(|variable| text.starts_with(variable))
                && text.starts_with(|first: char| first.is_ascii_uppercase())
                && text.bytes().all(|byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'_'))
        };
        codes.extend(line.split('"').skip(1).step_by(2).filter(is_code).map(str::to_owned));
    }
}
