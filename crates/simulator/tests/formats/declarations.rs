//! The source text of whatever is encoded. It is read from the crates, so that a new or private type,
//! or a variant that no test happens to use, cannot be left out.

use super::*;

/// The others encode only text files and the API, which name their fields.
const CRATES: [&str; 13] = [
    "link",
    "participant-node",
    "backup",
    "commit",
    "envelope",
    "ledger",
    "participant",
    "seal",
    "sequencer",
    "signing",
    "store",
    "stream",
    "tree",
];

fn sources(path: &Path) -> Vec<(PathBuf, String)> {
    match path.file_stem() {
        Some(stem) if stem == "tests" => Vec::new(),
        _ if path.is_file() => vec![(path.to_owned(), fs::read_to_string(path).unwrap())],
        _ => fs::read_dir(path).unwrap().flat_map(|it| sources(&it.unwrap().path())).collect(),
    }
}

/// Each type that derives an encoding, each table and each cryptographic purpose, on one line and
/// without its comments, its other derives and its visibility.
fn declarations(source: &str) -> Vec<String> {
    let lines = source.lines().take_while(|line| *line != "mod tests {");
    let code = lines.map(|line| line.split("//").next().unwrap_or_default());
    let words = code.flat_map(str::split_whitespace);
    let code = Vec::from_iter(words).join(" ");
    let code = code.replace("pub(crate) ", "").replace("pub(super) ", "").replace("pub ", "");

    let derives = code.split("#[derive(").skip(1).filter_map(|rest| rest.split_once(")] "));
    let types =
        derives.filter(|(traits, _)| traits.contains("erialize")).map(|it| first_item(it.1));
    let tables = code.split("const ").skip(1).map(first_item).filter(|it| it.contains(": Table<"));
    let purposes = code.split('"').filter(|text| text.starts_with("harbourline "));
    // Only configuration files refuse unknown fields.
    let types = types.filter(|it| !it.contains("deny_unknown_fields"));
    types.chain(tables).chain(purposes).map(|it| it.replace(", }", " }")).collect()
}

/// Up to the brace or the semicolon that ends it.
fn first_item(code: &str) -> &str {
    let mut depth = 0;
    let end = code.find(|letter| {
        depth += i32::from("{[(".contains(letter)) - i32::from("}])".contains(letter));
        depth == 0 && "};".contains(letter)
    });
    end.map_or(code, |end| &code[..=end])
}

#[test]
fn no_encoded_type_has_changed_within_this_version() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let of_crate = |name: &str| {
        let sources = sources(&crates.join(name).join("src"));
        let found = Vec::from_iter(sources.iter().flat_map(|(_, source)| declarations(source)));
        Vec::from_iter(found.iter().map(|declaration| format!("{name}: {declaration}")))
    };
    assert_unchanged("declarations.txt", &CRATES.into_iter().flat_map(of_crate).collect());
}

/// Other code asks the protocol what it allows, or has a frozen type choose the form.
#[test]
fn only_the_version_module_and_the_legacy_readers_name_a_version_number() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let folders = fs::read_dir(&crates).unwrap().map(|it| it.unwrap().path().join("src"));
    let has_a_number = |source: &str| {
        let code = source.split("\nmod tests {").next().unwrap_or_default();
        code.split("Version(").skip(1).any(|rest| rest.starts_with(char::is_numeric))
    };
    let files = folders.flat_map(|it| sources(&it)).filter(|(_, source)| has_a_number(source));
    let is_a_home =
        |path: &Path| path.file_stem().is_some_and(|it| it == "version" || it == "legacy");
    let (at_home, elsewhere): (Vec<_>, Vec<_>) = files
        .map(|(path, _)| path.strip_prefix(&crates).unwrap().to_owned())
        .partition(|path| path.ancestors().any(is_a_home));
    assert!(!at_home.is_empty(), "versions are no longer written as this test expects");
    assert!(elsewhere.is_empty(), "{elsewhere:?}");
}
