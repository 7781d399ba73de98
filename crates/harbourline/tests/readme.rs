//! A newcomer's way to a settled trade: the commands of the README and the quickstart, and the examples.

// The example names the library as an application would.
extern crate client as harbourline_client;

#[allow(dead_code, reason = "its `main` only reads the command line")]
#[path = "../../client/examples/settle.rs"]
mod example;
mod support;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use ledger::Offset;
use support::trading::balance;
use support::{PATIENCE, TestCluster, binary, consortium, harbourline};
use tokio::process::Command;

const PAGES: [&str; 2] =
    [include_str!("../../../README.md"), include_str!("../../../docs/integrate/quickstart.md")];

/// `cargo test` has done this already, and another build would replace the binary under other tests.
const BUILD: &str = "scripts/setup && cargo build && ";

/// The shell commands under a heading.
fn commands(heading: &str) -> String {
    let heading = format!("# {heading}\n");
    let (_, rest) = PAGES.iter().find_map(|it| it.split_once(&heading)).expect("a page has it");
    let section = rest.split("\n##").next().unwrap_or_default();
    let blocks = section.split("```sh\n").skip(1).filter_map(|block| block.split("```").next());
    blocks.collect()
}

/// As much of a built clone as the README uses. Dropping it stops its cluster.
struct Checkout(tempfile::TempDir);

impl Checkout {
    fn new() -> std::io::Result<Self> {
        let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let this = Self(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
        for folder in ["examples", "target/debug"] {
            fs::create_dir_all(this.path(folder))?;
        }
        symlink(binary(), this.path("target/debug/harbourline"))?;
        for linked in ["clients", "examples/settle.py"] {
            symlink(repository.join(linked), this.path(linked))?;
        }
        // Other clusters may be using the example's address, and keeping the machine busy.
        let usual = consortium(3);
        let example = fs::read_to_string(repository.join("examples/consortium.toml"))?
            .replace("127.0.0.1", usual.sequencers[0].address.advertised.host())
            .replace("timeout_ms = 2000", &format!("timeout_ms = {}", usual.decision_timeout_ms));
        fs::write(this.path("examples/consortium.toml"), example)?;
        Ok(this)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }
}

impl Drop for Checkout {
    fn drop(&mut self) {
        let _ = harbourline().arg("down").arg("--dir").arg(self.path("my-cluster")).output();
    }
}

#[tokio::test]
async fn the_readme_leads_to_a_settled_trade_by_command_line_by_curl_and_by_python() {
    let sections =
        ["A first trade", "By command line", "Under mandates", "By curl", "By Python", "Stopping"];
    let script = sections.map(commands).join("echo ----\n");
    assert!(script.starts_with(BUILD));
    let checkout = Checkout::new().unwrap();
    let mut shell = Command::new("bash");
    shell.args(["-eu", "-c", &script[BUILD.len()..]]).current_dir(checkout.path("."));
    shell.env_clear().envs(std::env::vars().filter(|(name, _)| name == "PATH" || name == "HOME"));
    shell.env("PYTHONDONTWRITEBYTECODE", "1").kill_on_drop(true);
    let output = tokio::time::timeout(PATIENCE, shell.output()).await.unwrap().unwrap();
    let [printed, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success() && !printed.contains(r#"{"error""#), "{printed}\n{errors}");

    let [_, by_offers, by_command_line, by_curl, by_python, _] =
        Vec::from_iter(printed.split("----\n")).try_into().unwrap();
    assert!(by_offers.contains("100 XS0001 settled for 9950 EUR"), "{by_offers}");
    assert!(by_command_line.contains("Trade t1 of bank-a committed"), "{by_command_line}");
    let is_commit = |line: &str| line.contains(r#""trade_id":"t2","status":"STATUS_COMMITTED""#);
    assert!(by_curl.lines().any(is_commit), "{by_curl}");
    assert!(by_python.contains(" committed at offset "), "{by_python}");
    // The price of all four trades.
    assert!(by_python.contains("bank-b holds 30845 EUR"), "{by_python}");
}

#[tokio::test]
async fn the_rust_example_settles_a_trade_each_time_that_it_is_run() {
    let test = TestCluster::start().await;
    for runs in 1..=2 {
        tokio::time::timeout(PATIENCE, example::buy_a_bond(test.dir())).await.unwrap().unwrap();
        assert_eq!(balance(test.cluster(), "bank-b", "EUR", Offset::ZERO).await, runs * 9_950);
    }
}

#[tokio::test]
async fn the_dated_example_settles_a_fail_on_the_next_day_and_closes_a_repo() {
    let (test, repository) =
        (TestCluster::start().await, Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    let path =
        format!("{}:{}", binary().parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut python = Command::new("python3");
    python.args(["-B", "examples/dated.py"]).arg(test.dir()).current_dir(repository);
    python.env("PYTHONPATH", "clients/python").env("PATH", path).kill_on_drop(true);
    let output = tokio::time::timeout(PATIENCE, python.output()).await.unwrap().unwrap();
    let [printed, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    let expected = [
        "The sale is pending: 600 of 1000 for 59700 EUR",
        "The sale is failing: 600 of 1000 for 59700 EUR",
        "The sale is settled: 1000 of 1000 for 99501 EUR",
        "The repo's opening is settled: 500 of 500 for 49000 EUR",
        "The repo's close is settled: 500 of 500 for 49035 EUR",
    ];
    assert!(output.status.success() && printed.lines().eq(expected), "{printed}\n{errors}");
}
