//! A copy of a cluster that an earlier release saved. `make.py` says what it holds.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::Command;

use cluster::{Role, RoleConfig};
use serde_json::{Map, Value, json};
use tempfile::TempDir;

use crate::disks;
use crate::support::{self, TestCluster, eventually, harbourline, success};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade");
const SAVED_HOST: &str = "127.4.4.4";
/// These fields hold sentences for people, which a release may reword.
const PROSE: [&str; 2] = ["message", "text"];
/// The openings of the days on which formats 5 to 7 were saved, which have closed since.
const DAYS_OF_SAVING: [&str; 2] = ["1704844800000000", "1704931200000000"];
/// The open trades in which a side other than the coordinator allows netting.
const OPTED_IN: [&str; 2] = ["dated", "held"];
/// The offer that was left open on each of those days, and its instructions.
const LEFT_OPEN: [(&str, &str); 4] = [
    ("reference", "S/205"),
    ("trade_id", "offer-9e7007532e536f845cf95475"),
    ("trade_id", "offer-ccd9015d1c54ac6067e784c0"),
    ("trade_id", "offer-4218cd51a7194424a43171be"),
];
/// The old and new openings of the days that governance moved under format 5.
const MOVED_OPENINGS: [(&str, &str); 2] =
    [("4107571200000000", "4107564000000000"), ("4107657600000000", "4107664800000000")];

pub struct Saved {
    pub test: TestCluster,
    /// This folder has everything that was saved beside the cluster.
    beside: TempDir,
    pub format: u32,
    upgraded_at: Cell<Option<u64>>,
}

impl Saved {
    /// Starts nothing. The copy has a loopback address of its own, and takes backups often.
    pub fn unpack(format: u32) -> Self {
        let archive = format!("{FOLDER}/format-{format}/cluster.tar.gz");
        let (beside, folder) = (support::scratch(), support::scratch());
        let mut tar = Command::new("tar");
        assert!(
            tar.args(["-xzmf", &archive]).current_dir(beside.path()).status().unwrap().success()
        );
        fs::rename(beside.path().join("cluster"), folder.path()).unwrap();

        let free = support::consortium(3).sequencers[0].address.listen.to_string();
        let (host, _) = free.split_once(':').unwrap();
        let files = disks::files(folder.path()).into_iter();
        for file in files.filter(|it| it.extension().is_some_and(|it| it == "toml")) {
            fs::write(&file, fs::read_to_string(&file).unwrap().replace(SAVED_HOST, host)).unwrap();
        }
        let test = TestCluster::open(folder);
        for node in test.cluster().nodes_with(Role::Participant) {
            let back_up_often = |file: &mut cluster::NodeFile| {
                let RoleConfig::Participant(config) = &mut file.role else { unreachable!() };
                config.backup.interval_ms = NonZero::new(200).unwrap();
            };
            test.cluster().configure(&node.name, back_up_often).unwrap();
        }
        Self { test, beside, format, upgraded_at: Cell::new(None) }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.beside.path().join(name)
    }

    /// The files under a `folder` of the cluster, but for any that a node removes meanwhile.
    pub fn files(&self, folder: &str) -> Vec<String> {
        let files = disks::files(&self.test.dir().join(folder));
        files.iter().map(|it| it.to_str().unwrap().to_owned()).collect()
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = harbourline();
        command.env("HARBOURLINE_DIR", self.test.dir()).args(words.split(' '));
        command
    }

    pub async fn start(&self) {
        self.test.nodes.start_all().await.unwrap();
    }

    pub fn upgrade(&self) -> Value {
        let answer = success(&mut self.command("govern upgrade"));
        self.upgraded_at.set(Some(answer["offset"].as_u64().unwrap()));
        answer
    }

    /// Holdings, contracts, mandates, instructions and history all read as they did under the release.
    pub fn assert_answers_as_before(&self) {
        let answers: BTreeMap<String, Vec<Value>> =
            serde_json::from_slice(&fs::read(self.path("answers.json")).unwrap()).unwrap();
        assert!(!answers.is_empty());
        for (words, before) in answers {
            let output = self.command(&words).arg("--json").output().unwrap();
            assert!(
                output.status.success(),
                "{words}: {}",
                String::from_utf8_lossy(&output.stderr)
            );
            let pages = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
            let mut before = joined(before);
            if let Some((list @ ("instructions" | "offers" | "events"), _)) =
                words.split_once(" list")
            {
                // Each line's offset says only how far the node had read when it answered.
                for line in before[list].as_array_mut().unwrap() {
                    line.as_object_mut().unwrap().remove("offset");
                    note_the_close(line);
                }
            }
            let mut now = joined(pages.map(Result::unwrap));
            if self.format == 5
                && let Some(upgraded_at) = self.upgraded_at.get()
            {
                backdate_allegements(&mut now, &before, upgraded_at);
                note_moved_dates(&mut before, &mut now, words.starts_with("updates"));
            }
            if self.format >= 6 && words.starts_with("updates") {
                assert_eq!(take_gains(&before, &mut now), [Value::Null; 0], "{words}");
            }
            assert_includes(&now, &before, &words);
        }
    }

    /// One instruction lacks its counterparty's, and the other lacks funds.
    pub async fn settle_open_instructions(&self) {
        let mut instruct = self
            .command("instruct --as bank-b --coordinator bank-a --id unmatched --settle-within 1h");
        success(instruct.args(["700 EUR from bank-a to bank-b", "7 XS0001 from bank-b to bank-a"]));
        success(&mut self.command("issue 301 EUR --to pension-fund --as central-bank"));
        for (id, side, cash) in
            [("unmatched", "bank-b", 2_951 + 700), ("unfunded", "pension-fund", 1)]
        {
            let show = format!("instructions show {id} --coordinator bank-a --as {side}");
            let has_settled =
                async || (success(&mut self.command(&show))["state"] == "settled").then_some(());
            eventually(&format!("{id} has settled"), has_settled).await;
            let held = success(&mut self.command(&format!("balances EUR --as {side}")));
            assert_eq!(held["balances"][0]["amount"], cash);
        }
    }
}

/// What was left open on its date is failing by now, and awaits the next day.
fn note_the_close(line: &mut Value) {
    let is_open = line["state"].as_str().is_some_and(|it| it.to_lowercase().ends_with("unmatched"));
    if is_open && DAYS_OF_SAVING.iter().any(|it| line["settle_from"].to_string().contains(it)) {
        line["failing"] = true.into();
        await_the_next_day(line);
    }
    if is_open_payment(line) {
        line["failing"] = true.into();
        have_the_payment_await_the_next_day(line);
    }
}

fn is_open_payment(line: &Value) -> bool {
    line["state"] == "pending"
        && line["trade_id"].as_str().is_some_and(|it| it.starts_with("event-"))
}

/// This is what the release of format 7 answers by now.
fn have_the_payment_await_the_next_day(line: &mut Value) {
    let obstacles = line["waiting_for"].as_array_mut().unwrap();
    obstacles.retain(|it| it["kind"] != "others");
    let place = obstacles.iter().take_while(|it| it["kind"] == "funds").count();
    obstacles.insert(place, json!({ "kind": "closed" }));
}

fn await_the_next_day(line: &mut Value) {
    let kind = if line["reference"].is_null() { "closed" } else { "KIND_CLOSED" };
    line["waiting_for"].as_array_mut().unwrap().push(json!({ "kind": kind }));
}

/// After the upgrade from format 5, a side alleges again if it allows netting, or if its day has moved. Only the offset differs.
fn backdate_allegements(now: &mut Value, before: &Value, upgraded_at: u64) {
    if let Some(instructions) = now.get_mut("instructions").and_then(Value::as_array_mut) {
        let pairs = instructions.iter_mut().zip(before["instructions"].as_array().unwrap());
        pairs.for_each(|(now, before)| backdate_allegements(now, before, upgraded_at));
    }
    let Some(list) = now.get_mut("allegements").and_then(Value::as_array_mut) else { return };
    let offset = |it: &Value| it["offset"].as_u64().unwrap();
    let was_sorted = list.is_sorted_by_key(offset);
    for it in list.iter_mut().filter(|it| offset(it) >= upgraded_at) {
        let opts_in = it["from"] == "broker" && OPTED_IN.iter().any(|id| it["trade_id"] == *id);
        let date = it["settle_from"].to_string();
        assert!(was_sorted && (opts_in || MOVED_OPENINGS.iter().any(|it| it.1 == date)), "{it}");
        let is_same =
            |saved: &&Value| ["trade_id", "from"].iter().all(|name| saved[name] == it[name]);
        let saved = before["allegements"].as_array().unwrap().iter().find(is_same).unwrap();
        it["offset"] = saved["offset"].clone();
    }
    if was_sorted {
        list.sort_by_key(offset);
    }
}

/// The `change` differs from the last that was `saved` of what was left open only by the close. No stream says `failing`.
fn assert_tells_only_of_the_close(change: &Value, saved: &[Value]) {
    let mut expected = saved.iter().rfind(|it| is_left_open(it)).unwrap().clone();
    expected.as_object_mut().unwrap().remove("offset");
    await_the_next_day(&mut expected);
    assert_includes(change, &expected, "the close");
}

fn is_left_open(line: &Value) -> bool {
    LEFT_OPEN.iter().any(|(field, name)| line[field] == *name)
}

/// The upgrade from format 5 has each open date follow its day. A stream gains only those moves.
fn note_moved_dates(before: &mut Value, now: &mut Value, is_stream: bool) {
    if is_stream {
        let gained = take_gains(before, now);
        assert!(gained.len() <= MOVED_OPENINGS.len(), "{gained:?}");
        for gained in gained {
            let kind = gained["waiting_for"][0]["kind"].as_str();
            assert!(matches!(kind, Some("date" | "KIND_DATE")), "{gained}");
        }
    }
    let lists = before.as_object_mut().unwrap().iter_mut();
    for (_, list) in lists.filter(|(name, _)| !is_stream || *name == "allegements") {
        for (old, new) in MOVED_OPENINGS {
            *list = list.to_string().replace(old, new).parse().unwrap();
        }
    }
}

/// Takes out of a stream the changes that it has gained since it was saved. It returns all but
/// [the close](note_the_close) of the day of saving, which may come once.
fn take_gains(before: &Value, now: &mut Value) -> Vec<Value> {
    let mut all = Vec::new();
    for (name, list) in before.as_object().unwrap().iter().filter(|it| it.0 != "allegements") {
        let saved = list.as_array().unwrap();
        let mut gained = now[name].as_array_mut().unwrap().split_off(saved.len());
        let close = gained.iter().position(|it| {
            let last = it["waiting_for"].as_array().and_then(|it| it.last()?["kind"].as_str());
            is_left_open(it) && matches!(last, Some("closed" | "KIND_CLOSED"))
        });
        if let Some(at) = close {
            assert_tells_only_of_the_close(&gained.remove(at), saved);
        }
        // So may each open payment of an event, once the scheduler has looked at it.
        let mut told = BTreeSet::new();
        for change in gained
            .extract_if(.., |it| is_open_payment(it) && told.insert(it["trade_id"].to_string()))
        {
            let mut expected =
                saved.iter().rfind(|it| it["trade_id"] == change["trade_id"]).unwrap().clone();
            expected.as_object_mut().unwrap().remove("offset");
            have_the_payment_await_the_next_day(&mut expected);
            assert_includes(&change, &expected, "a payment's close");
        }
        all.extend(gained);
    }
    all
}

/// The lists of an answer, however they were split into pages.
fn joined(pages: impl IntoIterator<Item = Value>) -> Value {
    let mut lists = BTreeMap::<String, Vec<Value>>::new();
    for page in pages {
        for (name, value) in page.as_object().unwrap() {
            lists
                .entry(name.clone())
                .or_default()
                .extend(value.as_array().into_iter().flatten().cloned());
        }
    }
    Map::from_iter(lists.into_iter().map(|(name, list)| (name, list.into()))).into()
}

/// A later release may add fields to an answer, and must keep all those that it had.
fn assert_includes(now: &Value, before: &Value, place: &str) {
    match before {
        Value::Object(fields) => {
            for (name, value) in fields.iter().filter(|(name, _)| !PROSE.contains(&name.as_str())) {
                assert_includes(&now[name], value, &format!("{place}.{name}"));
            }
        }
        Value::Array(items) => {
            assert_eq!(now.as_array().map(Vec::len), Some(items.len()), "{place}");
            for (index, item) in items.iter().enumerate() {
                assert_includes(&now[index], item, &format!("{place}[{index}]"));
            }
        }
        _ => assert_eq!(now, before, "{place}"),
    }
}
