//! Runs `replay` and `bench`, and reads what they leave behind.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;

use super::harbourline;

/// Writes `trace.jsonl` in `dir`.
pub fn write_trace(dir: &Path, lines: &[Value]) -> PathBuf {
    let path = dir.join("trace.jsonl");
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    fs::write(&path, text).expect("the trace is written");
    path
}

pub fn replay(trace: &Path, dir: &Path) -> Command {
    let mut command = harbourline();
    command.arg("replay").arg(trace).arg("--dir").arg(dir);
    command
}

pub struct Results {
    pub last_line: String,
    pub report: Value,
    /// By trade id.
    pub outcomes: BTreeMap<String, Value>,
    pub balances: Vec<Value>,
}

impl Results {
    /// Runs a command that leaves its results in `dir`. Every guarantee must hold.
    pub fn of(command: &mut Command, dir: &Path) -> Self {
        Self::after(command.output().expect("the binary runs"), dir)
    }

    /// As [`Self::of`], for a command that has ended.
    pub fn after(output: Output, dir: &Path) -> Self {
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        assert_eq!(output.status.code(), Some(0), "{stdout}{stderr}");

        let read = |name| fs::read_to_string(dir.join(name)).expect("the file was written");
        let json = |text: &str| serde_json::from_str::<Value>(text).expect("JSON");
        let lines = |name| read(name).lines().map(json).collect::<Vec<_>>();
        let id = |line: &Value| line["id"].as_str().expect("an id").to_owned();
        let results = Self {
            last_line: stdout.lines().last().unwrap_or_default().to_owned(),
            report: json(&read("report.json")),
            outcomes: lines("outcomes.jsonl").into_iter().map(|line| (id(&line), line)).collect(),
            balances: lines("balances.jsonl"),
        };
        assert_eq!(results.report["violations"], serde_json::json!([]));
        assert_eq!(results.report["trades"]["offered"], lines("outcomes.jsonl").len());
        results
    }

    /// The status, and the reason if there is one: `committed` or `aborted TIMED_OUT`.
    pub fn fate(&self, id: &str) -> String {
        let words = ["status", "reason"].map(|field| self.outcomes[id][field].as_str());
        words.into_iter().flatten().collect::<Vec<_>>().join(" ")
    }

    /// Every line about one position, as its node and amount.
    pub fn balance(&self, owner: &str, instrument: &str) -> Vec<(&str, u64)> {
        (self.balances.iter())
            .filter(|line| line["owner"] == owner && line["instrument"] == instrument)
            .filter_map(|line| line["node"].as_str().zip(line["amount"].as_u64()))
            .collect()
    }
}
