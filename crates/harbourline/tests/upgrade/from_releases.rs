//! What each release stored opens whole, before and after `govern upgrade`.

use std::fs;
use std::process::{Command, Stdio};

use base::version::Version;
use cluster::{Cluster, Role, Supervisor};
use serde_json::{Value, json};
use shell::Health;

use super::saved::Saved;
use crate::postgres::Postgres;
use crate::support::disaster::{reopen_with, tell_the_ticket};
use crate::support::{PATIENCE, binary, eventually, failure, success};

const PARTICIPANTS: [&str; 5] =
    ["central-bank", "central-bank-1", "bank-a", "custodian", "registrar"];

impl Saved {
    /// Commits a trade that every participant confirms, under a saved mandate, and returns its offset.
    fn trade(&self) -> u64 {
        let legs = ["5 EUR from bank-a to bank-b", "1 XS0001 from bank-b to bank-a"];
        success(self.command("submit --as bank-a").args(legs))["update"]["offset"].as_u64().unwrap()
    }

    async fn wait_for(&self, node: &str, what: &str, is_so: impl Fn(&Health) -> bool) {
        let address = &self.test.cluster().node(node).unwrap().health;
        let probe = async || shell::health::probe(address).await.ok().filter(&is_so);
        eventually(&format!("{node} {what}"), probe).await;
    }

    async fn wait_for_backups(&self, offset: u64) {
        for node in PARTICIPANTS {
            self.wait_for(node, "has a backup", |it| it.backed_up >= offset).await;
        }
    }

    async fn wait_for_file(&self, folder: &str, ending: &str) {
        let find = async || self.files(folder).into_iter().find(|it| it.ends_with(ending));
        eventually(&format!("{folder} has a file that ends in {ending}"), find).await;
    }

    fn lose_disk(&self, node: &str) {
        self.test.nodes.kill(node).unwrap();
        fs::remove_dir_all(self.test.cluster().data_dir(node)).unwrap();
    }

    /// Kills whatever runs, and starts every node again without waiting for it.
    fn crash(&self) {
        self.test.nodes.kill_all();
        for node in &self.test.cluster().nodes {
            self.test.nodes.start_node(&node.name).unwrap();
        }
    }

    /// The nodes' files and objects whose names or records have a version that earlier releases refuse.
    fn files_of_the_current_format(&self) -> Vec<String> {
        let version = Version::CURRENT;
        let (names, mark) =
            ([format!(".v{version}."), format!("format-version-{version}")], version.mark());
        let mut files = [self.files("nodes"), self.files("objects")].concat();
        // A reserve is noise, which may hold any bytes.
        files.retain(|file| !file.contains("/reserve"));
        files.retain(|file| {
            let bytes = fs::read(file).unwrap();
            // A mark begins as a large number ends, and the saved rows of format 7 have such a one before an 8.
            let is_mark = |at: usize| !bytes[..at].ends_with(&[0xff; 4]);
            names.iter().any(|name| file.contains(name))
                || memchr::memmem::find_iter(&bytes, &mark).any(is_mark)
        });
        files
    }

    /// A change of governance that every node reads, which even an earlier format takes. Returns its offset.
    fn govern(&self) -> u64 {
        let words = format!("govern set-timeout {}ms", rand::random_range(20_000..30_000));
        success(&mut self.command(&words))["offset"].as_u64().unwrap()
    }

    /// Repeats the `change` until a new segment is archived and every participant has a new backup, and then stops.
    async fn write_every_kind_of_file(&self, change: fn(&Self) -> u64) {
        let start = change(self);
        let is_new = |file: &String| {
            file.rsplit('/').next().unwrap().parse().is_ok_and(|it: u64| it > start)
        };
        let archived = async || {
            let offset = change(self);
            self.files("objects/archive/segments").iter().any(is_new).then_some(offset)
        };
        self.wait_for_backups(eventually("a segment is archived", archived).await).await;
        self.test.nodes.stop_all().await;
    }
}

/// Makes a module with a test for the cluster of each format.
macro_rules! for_each_format {
    ($($name:ident: $check:ident,)*) => {$(
        mod $name {
            #[tokio::test]
            async fn from_format_4() {
                super::$check(super::Saved::unpack(4)).await;
            }

            #[tokio::test]
            async fn from_format_5() {
                super::$check(super::Saved::unpack(5)).await;
            }

            #[tokio::test]
            async fn from_format_6() {
                super::$check(super::Saved::unpack(6)).await;
            }

            #[tokio::test]
            async fn from_format_7() {
                super::$check(super::Saved::unpack(7)).await;
            }
        }
    )*};
}

for_each_format! {
    everything_that_was_stored_is_there_and_open_instructions_settle: assert_opens_whole,
    nothing_is_stored_that_the_release_refuses_until_governance_upgrades: assert_keeps_its_format,
    members_that_come_late_or_with_only_their_backups_catch_up: assert_late_members_catch_up,
    a_crash_of_every_node_at_each_step_of_the_upgrade_loses_nothing: assert_survives_crashes,
    a_ledger_that_has_halted_is_upgraded_by_its_resumption: assert_resumes,
    the_receipts_the_feed_and_the_python_client_go_on_working: assert_programs_go_on,
}

async fn assert_opens_whole(saved: Saved) {
    saved.start().await;
    for change in [
        "mandate revoke bank-a --as bank-b",
        "instructions cancel unmatched --coordinator bank-a --as bank-a",
    ] {
        let (code, message) = failure(&mut saved.command(change));
        assert_eq!(code, "UPGRADE_PENDING", "{message}");
    }
    saved.assert_answers_as_before();
    let upgrade = saved.upgrade();
    assert_eq!(upgrade["behind"], json!([]));
    assert_eq!(saved.upgrade()["offset"], upgrade["offset"], "a repeat changes nothing");

    // An id keeps its one outcome, so handing the trade in again moves nothing.
    let repeat =
        success(saved.command("submit --as bank-a --id last").arg("1 EUR from bank-a to bank-b"));
    assert!(repeat["update"]["offset"].as_u64().unwrap() < upgrade["offset"].as_u64().unwrap());
    let overdraft = "1_500_000 EUR from bank-a to bank-b";
    let (code, _) = failure(saved.command("submit --as bank-a --id short").arg(overdraft));
    assert_eq!(code, "INSUFFICIENT_FUNDS");
    saved.assert_answers_as_before();
    saved.settle_open_instructions().await;
}

#[tokio::test]
async fn the_upgrade_waits_for_every_sequencer_and_a_mediator_and_status_asks_for_it() {
    let saved = Saved::unpack(4);
    saved.start().await;
    for away in [&["sequencer-2"][..], &["mediator-0", "mediator-1"]] {
        away.iter().for_each(|node| saved.test.nodes.kill(node).unwrap());
        let (code, message) = failure(&mut saved.command("govern upgrade"));
        assert!(code == "VERSION_MISMATCH" && message.contains(&away.join(", ")), "{message}");
        saved.start().await;
    }
    // Bug 3730.
    let file = saved.test.dir().join("cluster.toml");
    let (latest, mut outdated) = (std::fs::read(&file).unwrap(), saved.test.cluster().clone());
    outdated.nodes.retain(|it| it.name != "sequencer-2");
    std::fs::write(&file, toml::to_string(&outdated).unwrap()).unwrap();
    let (code, message) = failure(&mut saved.command("govern upgrade"));
    assert!(code == "BAD_CONFIG" && message.contains("lists fewer"), "{message}");
    std::fs::write(&file, latest).unwrap();

    let is_asked_for = || {
        let status = saved.command("status --json").output().unwrap().stdout;
        let status: Value = serde_json::from_slice(&status).unwrap();
        status["findings"].as_array().unwrap().iter().any(|it| it["code"] == "UPGRADE_PENDING")
    };
    eventually("status asks for the upgrade", async || is_asked_for().then_some(())).await;
    saved.upgrade();
    eventually("status no longer asks", async || (!is_asked_for()).then_some(())).await;
}

async fn assert_keeps_its_format(saved: Saved) {
    // An empty disk does not say which format is in force.
    ["sequencer-2", "registrar"].into_iter().for_each(|node| saved.lose_disk(node));
    // The registrar then reads archived records that have been authenticated again.
    success(saved.command("rekey-archive").arg(saved.test.cluster().node_file("sequencer-0")));
    let key = |node| saved.test.cluster().node_dir(node).join("keys/archive.key");
    for other in saved.test.cluster().nodes_with(Role::Sequencer).skip(1) {
        fs::copy(key("sequencer-0"), key(&other.name)).unwrap();
    }
    saved.start().await;
    saved.assert_answers_as_before();
    saved.write_every_kind_of_file(Saved::govern).await;
    assert_eq!(saved.files_of_the_current_format(), [""; 0]);

    saved.start().await;
    success(saved.command("govern upgrade --propose").arg(saved.path("proposal")));
    success(saved.command("govern submit").arg(saved.path("proposal")));
    saved.write_every_kind_of_file(Saved::trade).await;
    let upgraded = saved.files_of_the_current_format();
    let nodes = ["sequencer-0", "sequencer-1", "sequencer-2"].into_iter().chain(PARTICIPANTS);
    let folders = nodes.map(|node| format!("nodes/{node}/data/"));
    for folder in folders.chain(["objects/archive/".into(), "objects/backups/".into()]) {
        assert!(
            upgraded.iter().any(|it| it.contains(&folder)),
            "an earlier release would still open {folder}"
        );
    }
}

#[tokio::test]
async fn a_ledger_of_format_4_grows_to_six_sequencers_and_is_upgraded_afterwards() {
    let mut saved = Saved::unpack(4);
    success(&mut saved.test.adding_sequencers(3)());
    saved.test.nodes = Supervisor::new(binary(), Cluster::load(saved.test.dir()).unwrap());
    saved.start().await;
    saved.assert_answers_as_before();
    saved.upgrade();
    saved.settle_open_instructions().await;
    saved.test.nodes.stop_all().await;
    saved.start().await;
    // Every majority now needs all three of the new replicas.
    ["sequencer-0", "sequencer-1"].iter().for_each(|node| saved.test.nodes.kill(node).unwrap());
    saved.trade();
}

async fn assert_late_members_catch_up(saved: Saved) {
    // The others are merely late, and keep their disks. No participant is on time.
    let (diskless, cluster) = (&PARTICIPANTS[..3], saved.test.cluster());
    let late = Vec::from_iter(cluster.nodes_with(Role::Participant).map(|it| &it.name));
    diskless.iter().for_each(|node| saved.lose_disk(node));
    let on_time = || cluster.nodes.iter().filter(|it| it.role != Role::Participant);
    // Some member must first confirm that years have passed since the cluster was saved.
    saved.test.nodes.start_node("registrar").unwrap();
    for _ in 0..2 {
        on_time().for_each(|node| saved.test.nodes.start_node(&node.name).unwrap());
        for node in on_time() {
            saved.test.nodes.wait_ready(&node.name, PATIENCE).await.unwrap();
        }
        if saved.test.nodes.pid("registrar").is_some() {
            saved.test.nodes.stop_all().await;
        }
    }
    assert_eq!(saved.upgrade()["unanswered"], json!(late));

    saved.start().await;
    assert!(diskless.iter().all(|it| saved.test.log(it).contains("restored a backup")));
    saved.assert_answers_as_before();
    saved.settle_open_instructions().await;

    // The backups of the new format build on the parts that the release stored.
    let offset = saved.trade();
    saved.wait_for_backups(offset).await;
    let contracts = || success(&mut saved.command(&format!("contracts --as bank-a --at {offset}")));
    let before = contracts();
    saved.lose_disk("bank-a");
    saved.test.bring_up("bank-a").await;
    assert_eq!(contracts(), before);
}

/// Only one sequencer has kept its disk, so the ledger cannot order `govern upgrade`.
async fn assert_resumes(saved: Saved) {
    let cluster = saved.test.cluster();
    cluster.nodes_with(Role::Sequencer).skip(1).for_each(|it| saved.lose_disk(&it.name));
    saved.crash();
    let resume = |lost_after: &str| {
        let mut command =
            saved.command(&format!("govern resume-log --json --lost-after {lost_after}"));
        serde_json::from_slice::<Value>(&command.output().unwrap().stdout).ok()
    };
    let mut resumed = eventually("the sequencers halt", async || resume("1")).await;
    assert_eq!(resumed["resumed"], false, "{resumed}");
    // The members are still starting. One that connects between two commands may prove more of the same log.
    while resumed["resumed"] != true {
        let next = resume(&resumed["lost_after"].to_string()).unwrap();
        let has_risen = next["lost_after"].as_u64() > resumed["lost_after"].as_u64()
            && next["lost_after"].as_u64() <= resumed["kept_through"].as_u64()
            && next["kept_through"] == resumed["kept_through"];
        assert!(next["resumed"] == true || has_risen, "{resumed} and then {next}");
        resumed = next;
    }
    tell_the_ticket(&saved.test, &resumed);
    saved.start().await;
    for node in PARTICIPANTS {
        let is_upgraded =
            |it: &String| it.ends_with(&format!("format-version-{}", Version::CURRENT));
        let is_so = async || saved.files(&format!("nodes/{node}")).into_iter().find(is_upgraded);
        eventually(&format!("{node} has the upgrade"), is_so).await;
    }
    // The tokens of the saved participants' own profiles have expired.
    for party in ["bank-a", "bank-b", "central-bank", "registrar"] {
        reopen_with(&saved.test, &cluster.party_profile(party)).await;
    }

    let cash =
        || success(&mut saved.command("balances EUR --as bank-a"))["balances"][0]["amount"].clone();
    assert_eq!(cash(), 997_049);
    success(&mut saved.command("mandate grant bank-a EUR XS0001 --limit 9 --for 1h --as bank-b"));
    saved.trade();
    assert_eq!(cash(), 997_044);
}

async fn assert_survives_crashes(saved: Saved) {
    let version = Version::CURRENT;
    saved.lose_disk("custodian");
    saved.crash();
    saved.wait_for("bank-a", "has begun to open its store", |_| true).await;
    saved.crash();
    saved.wait_for_file("nodes/custodian/data/store", "").await;
    saved.crash();
    saved.start().await;

    let mut govern = saved.command("govern upgrade").stdout(Stdio::null()).spawn().unwrap();
    let is_in_force = |it: &Health| it.protocol_version == Some(version.0);
    saved.wait_for("sequencer-0", "has the upgrade", is_in_force).await;
    saved.crash();
    govern.kill().and_then(|()| govern.wait()).unwrap();
    saved.wait_for_file("nodes", &format!("format-version-{version}")).await;
    saved.crash();
    saved.wait_for_file("objects/backups", &format!(".v{version}.backup")).await;
    saved.crash();

    saved.start().await;
    saved.wait_for("sequencer-1", "still has the upgrade", is_in_force).await;
    saved.upgrade();
    saved.assert_answers_as_before();
    saved.settle_open_instructions().await;
}

async fn assert_programs_go_on(saved: Saved) {
    let database = Postgres::start().await;
    saved.start().await;
    saved.upgrade();

    let keys = success(&mut saved.command("public-keys --as registrar"));
    fs::write(saved.path("new-keys.json"), keys.to_string()).unwrap();
    for id in ["early0", "lot", "rotated0", "settled", "late0"] {
        let file = saved.path(&format!("receipts/{id}.json"));
        for keys in ["keys.json", "new-keys.json"] {
            success(saved.command("verify --keys").arg(saved.path(keys)).arg(&file));
        }
        let exported: Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
        assert_eq!(success(&mut saved.command(&format!("receipt {id} --as bank-a"))), exported);
    }

    // The example grants two mandates that the saved cluster has used. The changelog has what that now needs.
    let example = saved.path("python/settle.py");
    let run = || Command::new("python3").arg(&example).arg(saved.test.dir()).output().unwrap();
    if saved.format >= 6 {
        success(&mut saved.command("mandate revoke central-bank --as bank-a"));
        success(&mut saved.command("mandate revoke registrar --as bank-b"));
    } else {
        assert!(String::from_utf8_lossy(&run().stderr).contains("ID_CONFLICT"));
        let text = fs::read_to_string(&example).unwrap();
        fs::write(&example, text.replace("owner.grant(", "# owner.grant(")).unwrap();
    }
    let settled = run();
    assert!(settled.status.success(), "{}", String::from_utf8_lossy(&settled.stderr));
    assert!(String::from_utf8_lossy(&settled.stdout).contains("bank-b holds 12901 EUR"));

    database.query(&format!("\\i '{}'", saved.path("feed.sql").display()));
    let cash = "SELECT amount FROM balances WHERE owner = 'bank-a' AND instrument = 'EUR'";
    assert_eq!(database.query(cash), "997049");
    let has_all =
        format!("SELECT ledger_offset >= {} FROM progress WHERE party = 'bank-a'", saved.trade());
    let mut feed = tokio::process::Command::from(saved.command("feed --as bank-a --database"));
    feed.arg(database.address()).arg("--database-authority").arg(database.authority());
    let _feed = feed.kill_on_drop(true).spawn().unwrap();
    eventually("the feed goes on", async || database.try_query(&has_all).filter(|it| it == "t"))
        .await;
    assert_eq!(database.query(cash), "997044");
}
