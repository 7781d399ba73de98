//! What governance hands to machines that each run one node, played by loopback addresses.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use cluster::{Cluster, NodeFile, RoleConfig};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use shell::Health;
use tempfile::TempDir;

use crate::council::Office;
use crate::support::{eventually, failure, harbourline, scratch, success};

const PARTY: &str = "secret-fund";
const INSTRUMENT: &str = "SECRETBOND";

/// Sequencers on m1 to m3, mediators on m4 and m5, an object server on m6 and the participant `bank` on m7.
/// The records are in `estate`, and each machine has a copy of its bundle under its own name.
struct Machines {
    network: String,
    services: BTreeMap<u8, Child>,
    dir: TempDir,
}

impl Machines {
    fn init() -> Self {
        let network = format!("127.{}.{}", rand::random_range(1..255), rand::random_range(1..255));
        let this = Self { network, services: BTreeMap::new(), dir: scratch() };
        let mut text = "for_tests = true\n".to_owned();
        text.extend([1, 2, 3].map(|it| this.server(it, "sequencer")));
        for host in [4, 5] {
            text += &format!(
                "{}[[mediator]]\nmachine = 'm{host}'\nhealth = 9101\n",
                this.machine(host)
            );
        }
        text += &(this.server(6, "object_server") + &this.participant(7, "bank", PARTY));
        text +=
            &format!("[[instrument]]\nname = '{INSTRUMENT}'\nkind = 'bond'\nissuer = '{PARTY}'\n");
        fs::write(this.path("consortium.toml"), text).unwrap();
        this.run("init consortium.toml");
        this
    }

    async fn start() -> Self {
        let mut this = Self::init();
        for host in 1..=7 {
            this.copy(&this.path(&format!("estate/machines/m{host}")), host);
            this.run(&format!("found m{host} --data disk{host} --from estate/founding"));
        }
        (1..=7).for_each(|host| this.boot(host));
        for host in 1..=7 {
            this.until(host, |it| it.ready).await;
        }
        this
    }

    fn machine(&self, host: u8) -> String {
        format!(
            "[[machine]]\nname = 'm{host}'\naddress = '{}.{host}'\nsite = 'one'\n",
            self.network
        )
    }

    fn server(&self, host: u8, role: &str) -> String {
        self.machine(host)
            + &format!("[[{role}]]\nmachine = 'm{host}'\naddress = 9100\nhealth = 9101\n")
    }

    fn participant(&self, host: u8, name: &str, party: &str) -> String {
        let replicas =
            format!("replicas = [{{ machine = 'm{host}', api = 9100, health = 9101 }}]\n");
        self.machine(host)
            + &format!("[[participant]]\nname = '{name}'\nparties = ['{party}']\n{replicas}")
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn office(&self) -> Office<'_> {
        Office { dir: self.dir.path(), cluster: Path::new("estate") }
    }

    fn command(&self, words: &str) -> Command {
        let mut command = harbourline();
        command.current_dir(&self.dir).args(words.split(' '));
        command.env("HARBOURLINE_DIR", "estate").env("NO_PROXY", "*");
        command
    }

    fn run(&self, words: &str) -> Value {
        success(&mut self.command(words))
    }

    fn copy(&self, folder: &Path, host: u8) {
        self.office().copy_over(folder, &format!("m{host}"));
    }

    fn boot(&mut self, host: u8) {
        let service = self.command(&format!("run m{host} --data disk{host}")).spawn().unwrap();
        self.services.insert(host, service);
    }

    fn cut_power(&mut self, host: u8) {
        let mut service = self.services.remove(&host).unwrap();
        service.kill().and_then(|()| service.wait()).unwrap();
    }

    fn stop(&mut self, host: u8) {
        let mut service = self.services.remove(&host).unwrap();
        kill(Pid::from_raw(service.id().try_into().unwrap()), Signal::SIGTERM).unwrap();
        service.wait().unwrap();
    }

    async fn health(&self, host: u8) -> Option<Health> {
        shell::health::probe(&format!("{}.{host}:9101", self.network)).await.ok()
    }

    async fn until(&self, host: u8, holds: impl Fn(&Health) -> bool) {
        let what = format!("the node on m{host} is as it should be");
        eventually(&what, async || self.health(host).await.filter(&holds)).await;
    }

    /// Admits `newcomer` on m8, and returns the update for each machine.
    fn admit(&self) -> BTreeMap<String, PathBuf> {
        fs::write(self.path("new.toml"), self.participant(8, "newcomer", "secret-client")).unwrap();
        self.office().print("apply new.toml --dir newcomer", "application");
        updates(&self.run("govern admit newcomer --application application"))
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for service in self.services.values_mut() {
            let _ = service.kill().and_then(|()| service.wait());
        }
    }
}

fn updates(made: &Value) -> BTreeMap<String, PathBuf> {
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let steps = made["to_copy"].as_array().unwrap().iter();
    steps.map(|it| (text(&it["machine"]), text(&it["bundle"]).into())).collect()
}

/// Only a debug build can act as the next release.
#[cfg(debug_assertions)]
#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_has_the_next_build_ahead_changes_over_by_itself_once_that_is_in_force() {
    use std::os::unix::fs::PermissionsExt;

    use base::version::{NEXT_FORMAT_VARIABLE, Version};

    let (now, next) = (Version::CURRENT.0, Version::CURRENT.0 + 1);
    let mut machines = Machines::start().await;
    let binary = crate::support::binary().display();
    let script = format!("#!/bin/sh\nunset {NEXT_FORMAT_VARIABLE}\nexec '{binary}' \"$@\"\n");
    fs::write(machines.path("previous"), script).unwrap();
    fs::set_permissions(machines.path("previous"), fs::Permissions::from_mode(0o755)).unwrap();
    let as_next = |machines: &Machines, words: &str| {
        let mut command = machines.command(words);
        command.env(NEXT_FORMAT_VARIABLE, "1");
        command
    };
    let install = |machines: &mut Machines, host, more| {
        machines.stop(host);
        let service = as_next(machines, &format!("run m{host} --data disk{host}{more}")).spawn();
        machines.services.insert(host, service.unwrap());
    };
    let issue = format!("issue 1 {INSTRUMENT} --as {PARTY}");
    for (words, why) in [
        ("run m1 --data disk1 --previous previous", "only participants"),
        ("run m7 --data disk7 --previous /bin/true", "is no build from before"),
    ] {
        let (code, message) = failure(&mut as_next(&machines, words));
        assert!(code == "BAD_CONFIG" && message.contains(why), "{message}");
    }

    install(&mut machines, 7, " --previous previous");
    machines.until(7, |it| it.ready && it.format_version == now).await;
    machines.run(&issue);
    for host in 1..=3 {
        assert_eq!(machines.health(host).await.unwrap().alarms, BTreeMap::new());
    }

    // The first upgrade is called off.
    for is_made in [false, true] {
        (1..=6).for_each(|host| install(&mut machines, host, ""));
        for host in 1..=6 {
            machines.until(host, |it| it.ready && it.format_version == next).await;
        }
        machines.until(7, |it| it.alarms.contains_key("VERSION_MISMATCH")).await;
        if is_made {
            success(&mut as_next(&machines, "govern upgrade"));
        } else {
            (1..=6).for_each(|host| machines.stop(host));
            (1..=6).for_each(|host| machines.boot(host));
        }
        let format = if is_made { next } else { now };
        machines.until(7, |it| it.ready && it.format_version == format).await;
        for host in 1..=6 {
            machines.until(host, |it| it.ready).await;
        }
        machines.run(&issue);
    }

    // The option may stay in the machine's unit. Bug 10501: no sequencer may be able to show the upgrade.
    (1..=6).for_each(|host| machines.stop(host));
    install(&mut machines, 7, " --previous previous");
    machines.until(7, |it| it.format_version == next).await;
    for host in 1..=6 {
        let service = as_next(&machines, &format!("run m{host} --data disk{host}")).spawn();
        machines.services.insert(host, service.unwrap());
    }
    machines.until(7, |it| it.ready && it.format_version == next).await;
    assert_eq!(machines.run(&format!("balances --as {PARTY}"))["balances"][0]["amount"], 3);
}

/// Bug 2902.
#[tokio::test(flavor = "multi_thread")]
async fn no_machine_is_given_a_name_from_the_directory_but_its_own_parties() {
    let machines = Machines::start().await;
    let newcomers = machines.admit().remove("m8").unwrap();
    machines.run(&format!("govern move-sequencer sequencer-2 {}.3:9200", machines.network));
    fs::write(machines.path("more.toml"), machines.server(9, "sequencer")).unwrap();
    machines.run("govern add-sequencers more.toml");
    machines.run("update-bundle m1 --from estate/updates/4-sequencers");
    machines.run("govern set-timeout 30s --dir m1 --key estate/governance");

    let mut search = Command::new("grep");
    search.args(["-rl", "-e", PARTY, "-e", "secret-client", "-e", INSTRUMENT]);
    let folders = ["m1", "estate/machines", "estate/updates", "estate/founding"];
    let found = search.args(folders.map(|it| machines.path(it))).output().unwrap().stdout;
    let mut found = Vec::from_iter(
        str::from_utf8(&found).unwrap().lines().map(|it| fs::canonicalize(it).unwrap()),
    );
    found.sort();
    let own = [machines.path("estate/machines/m7"), machines.path("estate/machines/m8"), newcomers];
    assert_eq!(found, own.map(|it| it.join("cluster.toml").canonicalize().unwrap()));
    assert!(Cluster::load(&found[1]).unwrap().host_of(PARTY).is_none());
}

/// Bug 3242.
#[tokio::test(flavor = "multi_thread")]
async fn an_admissions_update_pins_no_key_that_has_been_replaced_since() {
    let machines = Machines::start().await;
    let in_update = machines.admit()["m8"].join("nodes/newcomer/keys/authority.pem");
    let replaced = fs::read(&in_update).unwrap();
    machines.office().print("new-keys m1/nodes/sequencer-0/node.toml", "key");
    machines.run("govern rekey-sequencer sequencer-0 --to key");
    let latest = fs::read(machines.path("estate/governance/authority.pem")).unwrap();
    assert!(latest != replaced && fs::read(&in_update).unwrap() == latest);
}

/// Bug 2509.
#[tokio::test(flavor = "multi_thread")]
async fn a_sequencers_health_port_moves_to_its_new_machine() {
    let mut machines = Machines::start().await;
    machines.cut_power(3);
    let host = format!("{}.9", machines.network);
    let made = machines.run(&format!("govern move-sequencer sequencer-2 {host}:9100"));
    let recorded = Cluster::load(&machines.path("estate")).unwrap();
    assert_eq!(recorded.node("sequencer-2").unwrap().health, format!("{host}:9101"));
    machines.copy(&machines.path("m3"), 9);
    machines.copy(&updates(&made)["m3"], 9);
    machines.boot(9);
    machines.until(9, |it| it.ready).await;
}

/// Bug 2105.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_during_a_halt_is_announced_though_the_moved_replica_leads() {
    let mut machines = Machines::start().await;
    (1..=3).for_each(|host| machines.cut_power(host));
    (2..=3).for_each(|host| machines.boot(host));
    for host in 2..=3 {
        machines
            .until(host, |it| it.waiting_for.as_ref().is_some_and(|it| it.contains("sequencer-0")))
            .await;
    }
    let words =
        format!("govern move-sequencer sequencer-0 {}.9:9100 --health-port 9101", machines.network);
    let printed = machines.command(&words).arg("--json").output().unwrap().stdout;
    let first: Value = serde_json::from_slice(&printed).unwrap();
    machines.copy(Path::new(first["bundle"].as_str().unwrap()), 1);
    machines.boot(1);
    eventually("the moved replica leads", async || {
        let mut leader = None;
        for host in [9, 2, 3] {
            let health = machines.health(host).await.filter(|it| it.ready)?;
            leader = leader.or(health.leader.then_some(host));
        }
        let Some(other) = leader.filter(|it| *it != 9) else { return leader };
        machines.cut_power(other);
        eventually("it has gone", async || machines.health(other).await.is_none().then_some(()))
            .await;
        machines.boot(other);
        None
    })
    .await;
    machines.run(&format!("{words} --propose motion"));
    machines.run("govern submit motion");
    machines.until(7, |it| it.ready).await;
}

/// Bug 2507.
#[tokio::test(flavor = "multi_thread")]
async fn an_admission_and_a_move_leave_an_operators_own_settings_alone() {
    let machines = Machines::start().await;
    let files = ["m6/nodes/objects-0", "m3/nodes/sequencer-2"]
        .map(|it| machines.path(it).join("node.toml"));
    let threads = 7.try_into().unwrap();
    for path in &files {
        let mut file = NodeFile { threads, ..NodeFile::load(path).unwrap() };
        if let RoleConfig::Objects(config) = &mut file.role {
            config.tenants.last_mut().unwrap().quota_bytes = Some(1 << 20);
        }
        file.save(path).unwrap();
    }
    machines.copy(&machines.admit()["m6"], 6);
    let address = format!("{}.3:9200", machines.network);
    machines.copy(
        &updates(&machines.run(&format!("govern move-sequencer sequencer-2 {address}")))["m3"],
        3,
    );

    let files = files.map(|it| NodeFile::load(&it).unwrap());
    assert!(files.iter().all(|it| it.threads == threads));
    let [RoleConfig::Objects(server), RoleConfig::Sequencer(moved)] = files.map(|it| it.role)
    else {
        panic!("a role has changed")
    };
    let [.., held, newcomer] = &server.tenants[..] else { panic!("a tenant is missing") };
    assert_eq!(held.quota_bytes, Some(1 << 20));
    assert!(newcomer.credentials.ends_with("tenant-newcomer-0.key"));
    assert_eq!([&moved.listen, &moved.replicas[2]], [&address; 2]);
}

impl Machines {
    /// Only sequencer-2 runs, and it has not caught up since it started.
    async fn halted() -> Self {
        let mut this = Self::start().await;
        (1..=3).for_each(|host| this.cut_power(host));
        eventually("it has gone", async || this.health(3).await.is_none().then_some(())).await;
        this.boot(3);
        this.until(3, |it| !it.ready).await;
        this
    }

    /// A move is put off during an election.
    async fn move_once_there_is_a_leader(&self, words: &str) -> Value {
        eventually("the move is announced", async || {
            let done = self.command(words).arg("--json").output().unwrap();
            done.status.success().then(|| serde_json::from_slice(&done.stdout).unwrap())
        })
        .await
    }

    /// Returns the command that is to be given again.
    fn move_in_a_halt(&self, host: u8, to: u8) -> String {
        let words =
            format!("govern move-sequencer sequencer-{} {}.{to}:9100", host - 1, self.network);
        let printed = self.command(&words).arg("--json").output().unwrap().stdout;
        let said: Value = serde_json::from_slice(&printed).unwrap();
        self.copy(Path::new(said["bundle"].as_str().unwrap()), host);
        words
    }
}

/// Bugs 3640 and 3641.
#[tokio::test(flavor = "multi_thread")]
async fn sequencers_that_are_moved_during_one_halt_are_found_by_each_other_and_by_governors() {
    let mut machines = Machines::halted().await;
    let commands = [machines.move_in_a_halt(1, 9), machines.move_in_a_halt(2, 10)];
    let recorded = Cluster::load(&machines.path("estate")).unwrap();
    let address = format!("{}.9:9100", machines.network);
    assert_eq!(recorded.node("sequencer-0").unwrap().address, Some(address));
    (1..=2).for_each(|host| machines.boot(host));
    for words in commands {
        for host in [9, 10, 3] {
            machines.until(host, |it| it.ready).await;
        }
        machines.run(&words);
    }
    machines.until(7, |it| it.ready).await;
}

/// Bug 2507.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_during_a_halt_leaves_an_operators_own_settings_alone() {
    let machines = Machines::halted().await;
    let (path, threads) = (machines.path("m1/nodes/sequencer-0/node.toml"), 7.try_into().unwrap());
    NodeFile { threads, ..NodeFile::load(&path).unwrap() }.save(&path).unwrap();
    // An earlier build's note of the format once decided this.
    fs::write(machines.path("estate/governance/format-in-force"), "5").unwrap();
    machines.move_in_a_halt(1, 9);
    let moved = NodeFile::load(&path).unwrap();
    assert_eq!((moved.threads, moved.health), (threads, format!("{}.9:9101", machines.network)));
}

/// Bug 3867.
#[tokio::test(flavor = "multi_thread")]
async fn a_sequencer_that_leaves_a_shared_machine_leaves_its_neighbours_there() {
    let mut machines = Machines::start().await;
    machines.cut_power(3);
    let moving = format!("govern move-sequencer sequencer-2 {}", machines.network);
    let onto_another = format!("{moving}.7:9200 --health-port 9201 --machine m7");
    machines.move_once_there_is_a_leader(&onto_another).await;
    let nodes_in = |bundle: &Path| {
        Vec::from_iter(Cluster::load(bundle).unwrap().nodes_here().map(|it| it.name.clone()))
    };
    let [shared, own] = ["m7", "sequencer-2"].map(|it| machines.path("estate/machines").join(it));
    assert_eq!(nodes_in(&shared), ["sequencer-2", "bank"]);

    machines.run(&format!("{moving}.9:9100 --health-port 9101 --propose motion"));
    let update = updates(&machines.run("govern submit motion")).remove("m7").unwrap();
    assert_eq!([nodes_in(&update), nodes_in(&shared)], [["sequencer-2"], ["bank"]]);
    assert!(own.join("nodes/sequencer-2/keys").exists() && !own.join("nodes/bank").exists());

    // Even so, a machine that has only had a new address stops none of its nodes.
    machines.cut_power(7);
    eventually("it has gone", async || machines.health(7).await.is_none().then_some(())).await;
    [own, update].iter().for_each(|folder| machines.copy(folder, 7));
    machines.boot(7);
    for host in [9, 7] {
        machines.until(host, |it| it.ready).await;
    }
}

/// Bug 4440.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_still_runs_beside_a_moved_sequencer_is_told_of_new_ones() {
    let mut machines = Machines::start().await;
    machines.cut_power(3);
    let moving = format!("govern move-sequencer sequencer-2 {}", machines.network);
    let onto_another = format!("{moving}.7:9200 --health-port 9201 --machine m7");
    machines.move_once_there_is_a_leader(&onto_another).await;
    let away = format!("{moving}.9:9100 --health-port 9101");
    let update = updates(&machines.move_once_there_is_a_leader(&away).await).remove("m7").unwrap();
    machines.cut_power(7);
    eventually("it has gone", async || machines.health(7).await.is_none().then_some(())).await;
    machines.copy(&machines.path("estate/machines/sequencer-2"), 7);
    machines.copy(&update, 7);
    machines.boot(7);
    machines.until(9, |it| it.ready).await;

    fs::write(machines.path("more.toml"), machines.server(10, "sequencer")).unwrap();
    machines.run("govern add-sequencers more.toml");
    machines.run("update-bundle m7 --from estate/updates/4-sequencers");
    let file = fs::read_to_string(machines.path("m7/nodes/bank/node.toml")).unwrap();
    assert!(file.contains(&format!("{}.10:9100", machines.network)), "{file}");
    let [pins, latest] = ["m7/nodes/bank/keys", "estate/governance"]
        .map(|it| fs::read(machines.path(it).join("authority.pem")).unwrap());
    assert_eq!(pins, latest);
}

/// Bug 4040.
#[tokio::test(flavor = "multi_thread")]
async fn status_on_another_machine_finds_a_sequencer_that_has_moved() {
    let mut machines = Machines::start().await;
    for (place, has_new_port) in [("9:9100", false), ("10:9100 --health-port 9201", true)] {
        machines.cut_power(3);
        let words = format!("govern move-sequencer sequencer-2 {}.{place}", machines.network);
        let update =
            updates(&machines.move_once_there_is_a_leader(&words).await).remove("m3").unwrap();
        machines.copy(&update, 3);
        machines.boot(3);
        if has_new_port {
            success(machines.command("update-bundle m7 --from").arg(update));
        }
        let bundle = Cluster::load(&machines.path("m7")).unwrap();
        let moved = Cluster::load(&machines.path("estate")).unwrap().nodes.swap_remove(2);
        eventually("it is found ready", async || {
            let status = cluster::status(&bundle).await.unwrap().swap_remove(2);
            status.health.filter(|it| it.ready && status.node == moved)
        })
        .await;
    }
}
