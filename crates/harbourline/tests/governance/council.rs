//! Several governors, each with a folder of its own, as docs/operate/governance.md has them.

use std::fs;
use std::path::Path;
use std::process::Command;

use cluster::{Consortium, Supervisor};
use ledger::{Code, Outcome};
use serde_json::Value;

use crate::market::{Market, outcome};
use crate::support::trading::{commit, fund, leg, trade, trust};
use crate::support::{self, connect, eventually, failure, harbourline, scratch, success};

const GOVERNORS: [&str; 3] = ["alice", "bob", "carol"];

/// A folder in which the cluster's is `cluster`, and each governor has one under its own name.
pub struct Office<'a> {
    pub dir: &'a Path,
    pub cluster: &'a Path,
}

impl Office<'_> {
    pub fn command(&self, words: &str) -> Command {
        let mut command = harbourline();
        command.current_dir(self.dir).args(words.split(' '));
        command
    }

    /// Runs a command that prints a file.
    pub fn print(&self, words: &str, file: &str) {
        let printed = success(&mut self.command(words));
        fs::write(self.dir.join(file), printed["file"].as_str().unwrap()).unwrap();
    }

    pub fn make_keys(&self, name: &str) {
        self.print(&format!("new-governor {name} --dir {name}"), &format!("{name}.governor"));
    }

    pub fn copy_over(&self, from: &Path, to: &str) {
        let mut copy = Command::new("cp");
        assert!(
            copy.arg("-R").arg(from.join(".")).arg(self.dir.join(to)).status().unwrap().success()
        );
    }

    pub fn equip(&self, name: &str) {
        self.copy_over(&self.cluster.join("governors").join(name), name);
    }

    /// On the governor's own machine, which has nothing but its folder.
    pub fn at_home(&self, name: &str, words: &str) -> Command {
        self.command(&format!("govern {words} --dir {name}"))
    }

    /// Where the consortium's records are.
    pub fn at_the_records(&self, name: &str, words: &str) -> Command {
        let mut command = self.command(&format!("govern {words} --key {name}/governance --dir"));
        command.arg(self.cluster);
        command
    }

    pub fn carry(&self, words: &str) -> Value {
        success(&mut self.at_the_records("alice", &format!("{words} --propose motion")));
        success(&mut self.at_home("bob", "sign motion"));
        success(&mut self.at_the_records("alice", "submit motion"))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_governor_hands_over_to_two_of_three_who_then_govern_while_trades_flow() {
    let (market, dir) = (Market::open().await, scratch());
    let office = Office { dir: dir.path(), cluster: market.test.dir() };
    GOVERNORS.iter().for_each(|name| office.make_keys(name));
    let as_the_first = |words: &str| {
        let mut command = office.command(&format!("govern {words}"));
        command.env("HARBOURLINE_DIR", office.cluster);
        command
    };
    let appoint = "set-governors --add alice.governor bob.governor carol.governor --threshold 2";
    assert_eq!(failure(&mut as_the_first(&format!("{appoint} --remove governor"))).0, "BAD_CONFIG");
    success(&mut as_the_first(appoint));
    GOVERNORS.iter().for_each(|name| office.equip(name));
    office.carry("set-governors --remove governor");
    assert_eq!(failure(&mut as_the_first("governors")).0, "NOT_GOVERNANCE");
    let listed = async |what: &str, count: usize| {
        let has_them = |it: &Value| it[what].as_array().unwrap().len() == count;
        let read =
            async || Some(success(&mut market.command("registry --as bank-a"))).filter(has_them);
        eventually("a member's node has read the change", read).await
    };
    assert_eq!(listed("governors", 3).await["threshold"], 2);

    // One signature is too few, and two are for the very change that their governors were shown.
    assert_eq!(failure(&mut office.at_the_records("alice", "set-timeout 30s")).0, "NOT_APPROVED");
    success(&mut office.at_home("alice", "add-party fund-a --host bank-a --propose party"));
    success(&mut office.at_home("alice", "set-timeout 30s --propose overtaken"));
    success(&mut office.at_home("alice", "set-timeout 50s --propose timeout"));
    assert_eq!(failure(&mut office.at_the_records("alice", "submit party")).0, "NOT_APPROVED");
    let shown = success(&mut office.at_home("carol", "show party"));
    assert_eq!(shown["words"], "Add the party fund-a, hosted by bank-a for good.");
    assert_eq!(shown["signed_by"], serde_json::json!(["alice"]));
    fs::copy(dir.path().join("party"), dir.path().join("copy")).unwrap();
    success(&mut office.at_home("carol", "sign copy"));
    let signed = fs::read_to_string(dir.path().join("copy")).unwrap();
    fs::write(dir.path().join("altered"), signed.replace("\"bank-a\"", "\"bank-c\"")).unwrap();
    let shown = success(&mut office.at_home("bob", "show altered"));
    assert_eq!(shown["words"], "Add the party fund-a, hosted by bank-c for good.");
    assert_eq!(failure(&mut office.at_the_records("bob", "submit altered")).0, "NOT_APPROVED");
    let made = success(&mut office.at_the_records("bob", "submit party copy"));
    assert_eq!(
        success(&mut office.at_the_records("bob", "submit party copy"))["offset"],
        made["offset"]
    );
    // A proposal outlasts a change to something else, and not one to the same thing.
    success(&mut office.at_home("bob", "sign timeout"));
    success(&mut office.at_home("bob", "sign overtaken"));
    success(&mut office.at_the_records("bob", "submit timeout"));
    assert_eq!(failure(&mut office.at_home("carol", "sign overtaken")).0, "STALE_PROPOSAL");
    assert_eq!(failure(&mut office.at_the_records("bob", "submit overtaken")).0, "STALE_PROPOSAL");

    // Nor can the host or the key be changed for which an admission has an API certified.
    success(&mut office.at_the_records("alice", "admit bank-d --parties bank-d --propose joining"));
    let words = success(&mut office.at_home("bob", "sign joining"))["words"].clone();
    let signed: toml::Value =
        toml::from_str(&fs::read_to_string(dir.path().join("joining")).unwrap()).unwrap();
    let other_host = |application: &mut toml::Value| {
        let api = &mut application["applicant"]["participant"][0]["replicas"][0]["api"];
        *api = toml::toml! { advertised = "api.bank-a.example:443" listen = "127.0.0.1:1" }.into();
    };
    let other_key = |application: &mut toml::Value| {
        let keys = &mut application["public"]["replicas"][0];
        keys["api"] = keys["node"].clone();
    };
    for alter in [other_host, other_key] {
        let mut altered = signed.clone();
        alter(&mut altered["business"]["change"]["motion"]["paperwork"]["application"]);
        fs::write(dir.path().join("altered"), toml::to_string(&altered).unwrap()).unwrap();
        assert_eq!(failure(&mut office.at_the_records("bob", "submit altered")).0, "NOT_APPROVED");
        let shown = success(&mut office.at_home("carol", "show altered"));
        assert!(shown["words"] != words && shown["signed_by"] == serde_json::json!([]), "{shown}");
    }
    success(&mut office.at_the_records("alice", "submit joining"));
    assert_eq!(failure(&mut office.at_the_records("bob", "submit altered")).0, "NOT_APPROVED");
    office.carry("rotate-keys custodian");
    let cluster = market.cluster();
    fund(&cluster, "fund-a", "EUR", 10).await;
    trust(&cluster, "bank-d", "fund-a", &["EUR"]).await;
    let payer = connect(&cluster, "fund-a").await;
    for (number, subject) in ["--party bank-d", "--member bank-d"].iter().enumerate() {
        let payment = |id| {
            trade("fund-a", &format!("{id}-{number}"), vec![leg("fund-a", "bank-d", "EUR", 1)])
        };
        office.carry(&format!("suspend {subject}"));
        listed("suspended", 1).await;
        let status = payer.settle(payment("during")).await.unwrap();
        assert_eq!(outcome(&status), Some(Outcome::Aborted(Code::Suspended)));
        market.more_commits().await;
        office.carry(&format!("restore {subject}"));
        commit(&cluster, payment("after")).await;
    }
    market.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn init_sees_no_founders_key_and_the_replicas_take_orders_only_from_a_quorum() {
    let dir = scratch();
    let estate = dir.path().join("estate");
    let office = Office { dir: dir.path(), cluster: &estate };
    let consortium: Consortium = support::consortium(5);
    fs::write(dir.path().join("consortium.toml"), toml::to_string(&consortium).unwrap()).unwrap();
    GOVERNORS.iter().for_each(|name| office.make_keys(name));
    // Bug 2902. A founder needs no name from the directory but its own parties'.
    let mut own = Consortium { instruments: Vec::new(), ..consortium.clone() };
    own.participants.iter_mut().filter(|it| it.name != "bank-a").for_each(|it| it.parties.clear());
    fs::write(dir.path().join("own.toml"), toml::to_string(&own).unwrap()).unwrap();
    office
        .print("apply own.toml --for bank-a,sequencer-0 --own-authority --dir first", "first.keys");
    let others = "central-bank,registrar,custodian,bank-c,mediator,sequencer-1,sequencer-2,sequencer-3,sequencer-4";
    office.print(&format!("apply consortium.toml --for {others} --dir others"), "others.keys");
    let made = success(&mut office.command(
        "init consortium.toml --dir estate --application first.keys others.keys \
         --governor alice.governor bob.governor carol.governor",
    ));
    assert_eq!(made["keys_made_here"], serde_json::json!([]));
    let secrets =
        Command::new("find").arg(&estate).args(["-type", "f", "-perm", "600"]).output().unwrap();
    let secrets = String::from_utf8(secrets.stdout).unwrap();
    let mut secrets = Vec::from_iter(secrets.lines().map(std::path::PathBuf::from));
    secrets.sort();
    // The archive's key is the ledger's, as the founding entries are, and no founder's.
    let mut expected = vec![estate.join("governance/authority.key")];
    expected.extend((0..5).map(|it| estate.join(format!("nodes/sequencer-{it}/keys/archive.key"))));
    assert_eq!(secrets, expected);

    ["first", "others"]
        .iter()
        .for_each(|founder| office.copy_over(&dir.path().join(founder), "estate"));
    GOVERNORS.iter().for_each(|name| office.equip(name));
    let nodes = Supervisor::new(support::binary(), cluster::Cluster::load(&estate).unwrap());
    nodes.start_all().await.unwrap();
    let cluster = nodes.cluster();
    fund(cluster, "bank-a", "EUR", 10).await;
    trust(cluster, "bank-c", "bank-a", &["EUR"]).await;
    let pay = async |id| {
        commit(cluster, trade("bank-a", id, vec![leg("bank-a", "bank-c", "EUR", 1)])).await
    };
    pay("first").await;
    let trusted = client::Profile::load(cluster.party_profile("bank-a")).unwrap().authority;
    assert_ne!(fs::read(trusted).unwrap(), fs::read(estate.join("clients/authority.pem")).unwrap());

    // An order is obeyed once. Were it not, one governor could undo the next by sending it again.
    assert_eq!(
        failure(&mut office.at_home("alice", "retire-sequencer sequencer-4")).0,
        "NOT_APPROVED"
    );
    office.carry("retire-sequencer sequencer-4");
    fs::copy(dir.path().join("motion"), dir.path().join("retirement")).unwrap();
    office.carry("reinstate-sequencer sequencer-4");
    assert_eq!(failure(&mut office.at_home("alice", "submit retirement")).0, "STALE_PROPOSAL");
    success(&mut office.at_home("alice", "retire-sequencer sequencer-4 --propose again"));
    let words = |file| success(&mut office.at_home("bob", &format!("show {file}")))["words"].take();
    assert_ne!(words("again"), words("retirement"), "one could be signed in place of the other");

    // The replicas that are left have applied none of their log, and must still know who governs.
    let offset = office.carry("set-governors --remove carol")["offset"].as_u64().unwrap();
    let sequencers = Vec::from_iter((0..5).map(|replica| format!("sequencer-{replica}")));
    eventually("every replica has the change", async || {
        let statuses = cluster::status(cluster).await.ok()?;
        statuses[..5]
            .iter()
            .all(|it| it.health.as_ref().is_some_and(|it| it.ready && it.offset >= offset))
            .then_some(())
    })
    .await;
    sequencers.iter().for_each(|name| nodes.kill(name).unwrap());
    sequencers[..3].iter().for_each(|name| fs::remove_dir_all(cluster.data_dir(name)).unwrap());
    sequencers.iter().for_each(|name| nodes.start_node(name).unwrap());
    let lost_after = eventually("the replicas halt", async || {
        let printed = office.at_home("alice", "resume-log --json").output().unwrap().stdout;
        serde_json::from_slice::<Value>(&printed).ok()?["lost_after"].as_u64()
    });
    let resume = format!("resume-log --lost-after {}", lost_after.await);
    assert_eq!(failure(&mut office.at_home("alice", &resume)).0, "NOT_APPROVED");
    success(&mut office.at_home("alice", &format!("{resume} --propose resumption")));
    success(&mut office.at_home("carol", "sign resumption"));
    assert_eq!(failure(&mut office.at_home("alice", "submit resumption")).0, "NOT_APPROVED");
    success(&mut office.at_home("bob", "sign resumption"));
    assert_eq!(success(&mut office.at_home("alice", "submit resumption"))["resumed"], true);
}
