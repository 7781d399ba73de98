//! Has the ledger give up its last commits.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::Path;

use super::{TestCluster, eventually, harbourline};

/// Loses whatever has been ordered since `sequencer-2` was killed, and reopens the accounts.
pub async fn resume_from_the_last_replica(test: &TestCluster) {
    resume_and_leave_frozen(test).await;
    reopen_accounts(test).await;
}

pub async fn resume_and_leave_frozen(test: &TestCluster) {
    for sequencer in ["sequencer-0", "sequencer-1"] {
        test.nodes.kill(sequencer).unwrap();
        fs::remove_dir_all(test.cluster().data_dir(sequencer)).unwrap();
    }
    (0..3).for_each(|number| test.nodes.start_node(&format!("sequencer-{number}")).unwrap());
    let resume = |lost_after: &str| {
        let mut command = harbourline();
        command.env("HARBOURLINE_DIR", test.dir()).args(["govern", "resume-log", "--json"]);
        let printed = command.args(["--lost-after", lost_after]).output().unwrap().stdout;
        serde_json::from_slice::<serde_json::Value>(&printed).ok()
    };
    let proposed = eventually("the sequencers halt", async || resume("1")).await;
    let done = resume(&proposed["lost_after"].to_string()).unwrap();
    assert_eq!(done["resumed"], true);
    tell_the_ticket(test, &done);
}

/// As the operator of each participant that runs does, once it has been told the ticket.
pub async fn reopen_accounts(test: &TestCluster) {
    let cluster = test.cluster();
    for host in &cluster.participants {
        let mut replicas =
            cluster.nodes.iter().filter(|it| it.participant.as_ref() == Some(&host.name));
        if replicas.any(|it| test.nodes.pid(&it.name).is_some()) {
            reopen_with(test, &cluster.participant_profile(&host.name)).await;
        }
    }
}

pub async fn reopen_with(test: &TestCluster, profile: &Path) {
    let ticket = test.profile("bank-a").ticket.unwrap().to_string();
    let mut command = harbourline();
    command.args(["accounts", "reopen", "--ticket", &ticket, "--profile"]).arg(profile);
    let reopen = async || command.output().unwrap().status.success().then_some(());
    eventually(&format!("{} has reopened its accounts", profile.display()), reopen).await;
}

/// Puts it into every profile, so that the clients which are made from now on name it. `resumed` is what the command has printed.
pub fn tell_the_ticket(test: &TestCluster, resumed: &serde_json::Value) {
    let ticket = Some(resumed["ticket"].as_str().unwrap().parse().unwrap());
    for file in fs::read_dir(test.dir().join("clients")).unwrap().map(|it| it.unwrap().path()) {
        if let Ok(profile) = client::Profile::load(&file) {
            fs::write(file, client::Profile { ticket, ..profile }.to_toml().unwrap()).unwrap();
        }
    }
}

pub async fn has_the_resumed_log(test: &TestCluster, party: &str) {
    let client = test.client(party).await;
    let lost = async || client.keys_without_names().await.ok()?.abandoned.pop();
    eventually("the node has the resumed log", lost).await;
}
