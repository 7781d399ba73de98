//! A consortium on several machines, played by loopback addresses: each runs from its own bundle.

mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use cluster::{Cluster, Consortium, NodeFile, NodeStatus, ObjectStoreConfig, Role, RoleConfig};
use futures::TryStreamExt;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use object_store::{Error, ObjectStoreExt};
use serde_json::json;
use support::replay::{Results, replay, write_trace};
use support::{eventually, failure, harbourline, scratch, success};
use tempfile::TempDir;

const PEAK: [&str; 10] =
    ["--scale", "0.03", "--contracts", "3000", "--rate", "30", "--seconds", "3", "--replicas", "2"];
/// Name, site and roles.
const MACHINES: [(&str, &str, &str); 5] = [
    ("east-1", "east", r#"["sequencer", "mediator", "participant"]"#),
    ("east-2", "east", r#"["sequencer", "mediator", "participant"]"#),
    ("west-1", "west", r#"["sequencer", "mediator", "participant"]"#),
    ("north-1", "north", r#"["sequencer", "mediator", "objects"]"#),
    ("north-2", "north", r#"["objects"]"#),
];

/// Dropping it cuts the power of every machine.
struct Estate {
    /// What the operator has: `cluster.toml` and the clients' profiles.
    cluster: Cluster,
    services: BTreeMap<String, Child>,
    dir: TempDir,
}

impl Estate {
    /// Goes from a trace to bundles, each of which has been moved to a folder of its own.
    fn init() -> Self {
        let dir = scratch();
        let path = |name: &str| dir.path().join(name);
        let into = |name: &str, command: &mut Command| {
            let file = File::create(path(name)).expect("room for a file");
            assert!(command.stdout(file).status().expect("the binary runs").success());
        };
        into("trace.jsonl", harbourline().args(["trace", "peak", "--seed", "5"]).args(PEAK));
        let network = format!("127.{}.{}", rand::random_range(1..255), rand::random_range(1..255));
        let mut fleet = "first_port = 9100\n".to_owned();
        for (host, (name, site, roles)) in (1..).zip(MACHINES) {
            fleet += &format!(
                "[[machine]]\nname = '{name}'\naddress = '{network}.{host}'\nsite = '{site}'\n\
                 roles = {roles}\n"
            );
        }
        fs::write(path("machines.toml"), fleet).expect("room for a file");
        let spread =
            ["consortium", "trace.jsonl", "--machines", "machines.toml", "--sequencers", "3"];
        into("consortium.toml", harbourline().current_dir(&dir).args(spread));
        let consortium = Consortium {
            decision_timeout_ms: 20_000,
            backup_interval_ms: 200.try_into().expect("not zero"),
            ..Consortium::load(&path("consortium.toml")).expect("what was printed can be read")
        };
        let cluster = cluster::init(&consortium, &path("operator")).expect("init succeeds");
        for (name, ..) in MACHINES {
            fs::create_dir(path(name)).expect("room for a folder");
            fs::rename(cluster.bundle_dir(name), path(name).join("bundle")).expect("a bundle");
        }
        Self { cluster, services: BTreeMap::new(), dir }
    }

    async fn start() -> Self {
        let mut estate = Self::init();
        for (machine, ..) in MACHINES {
            success(&mut estate.found(machine));
        }
        MACHINES.iter().for_each(|(machine, ..)| estate.boot(machine));
        estate.all_ready().await;
        estate
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn on(&self, machine: &str, arguments: &[&str]) -> Command {
        let mut command = harbourline();
        command.current_dir(self.path(machine)).env("NO_PROXY", "*").args(arguments);
        command
    }

    fn found(&self, machine: &str) -> Command {
        self.on(machine, &["found", "bundle", "--data", "disk", "--from", "../operator/founding"])
    }

    fn boot(&mut self, machine: &str) {
        let service = self.on(machine, &["run", "bundle", "--data", "disk"]).spawn();
        self.services.insert(machine.to_owned(), service.expect("the binary runs"));
    }

    fn stop(&mut self, machine: &str) {
        if let Some(mut service) = self.services.remove(machine) {
            signal(service.id(), Signal::SIGTERM);
            service.wait().expect("it stops");
        }
    }

    /// Does what `govern` has left to the machines' operators.
    async fn carry_out(&mut self, made: &serde_json::Value) {
        for step in made["to_copy"].as_array().expect("a list") {
            let field = |name: &str| step[name].as_str().expect("a string");
            self.update(field("machine"), Path::new(field("bundle")));
        }
        self.cluster = Cluster::load(self.cluster.dir()).expect("it has been rewritten");
        self.all_ready().await;
    }

    /// Copies what governance has made for a machine over its bundle, and runs it afresh.
    fn update(&mut self, machine: &str, made: &Path) {
        self.stop(machine);
        for path in files_under(made).keys() {
            let copy =
                self.path(machine).join("bundle").join(path.strip_prefix(made).expect("in it"));
            fs::create_dir_all(copy.with_file_name(""))
                .and_then(|()| fs::copy(path, copy))
                .expect("room");
        }
        self.boot(machine);
    }

    /// Leaves it off, with its bundle and an empty disk.
    async fn lose(&mut self, machine: &str) {
        let mut service = self.services.remove(machine).expect("it is running");
        service.kill().and_then(|()| service.wait()).expect("it can be killed");
        let disk = self.path(machine).join("disk");
        let home = Cluster::load(&disk).expect("a data folder is a cluster's folder");
        eventually("its nodes have gone with it", async || {
            let statuses = cluster::status(&home).await.expect("a status");
            statuses.iter().all(|status| status.pid.is_none()).then_some(())
        })
        .await;
        fs::remove_dir_all(disk).expect("the disk can be erased");
    }

    fn machine_of(&self, node: &str) -> String {
        self.cluster.node(node).expect("a node").machine.clone().expect("a machine")
    }

    async fn until<T>(&self, what: &str, holds: impl Fn(&[NodeStatus]) -> Option<T>) -> T {
        eventually(what, async || holds(&cluster::status(&self.cluster).await.ok()?)).await
    }

    async fn all_ready(&self) {
        let is_ready = |status: &NodeStatus| status.health.as_ref().is_some_and(|it| it.ready);
        self.until("all are ready", |all| all.iter().all(is_ready).then_some(())).await;
    }

    /// On a used cluster, the checker also holds every balance against all the earlier trades.
    fn replay(&self, name: &str) -> Results {
        let mut command = replay(&self.path("trace.jsonl"), &self.path(name));
        let results =
            Results::of(command.arg("--cluster").arg(self.cluster.dir()), &self.path(name));
        assert!(results.report["wait_ms"]["max"].is_f64(), "a fundable trade did not commit");
        results
    }

    fn node_file(&self, node: &str) -> (PathBuf, RoleConfig) {
        let folder = self.path(&self.machine_of(node)).join("bundle/nodes").join(node);
        let file = NodeFile::load(&folder.join("node.toml")).expect("a node's file");
        (folder, file.role)
    }
}

impl Drop for Estate {
    fn drop(&mut self) {
        for service in self.services.values_mut() {
            let _ = service.kill().and_then(|()| service.wait());
        }
    }
}

fn files_under(dir: &Path) -> BTreeMap<PathBuf, String> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(dir).expect("a folder") {
        let path = entry.expect("an entry").path();
        if path.is_dir() {
            files.append(&mut files_under(&path));
        } else {
            let content = fs::read(&path).expect("a file");
            files.insert(path, String::from_utf8_lossy(&content).into_owned());
        }
    }
    files
}

fn signal(pid: u32, signal: Signal) {
    kill(Pid::from_raw(pid as i32), signal).expect("the process is ours");
}

#[test]
fn a_bundle_has_no_log_and_no_secret_but_those_of_its_own_nodes() {
    let estate = Estate::init();
    let bundles = MACHINES.map(|(name, ..)| (name, files_under(&estate.path(name))));
    let holders = |secret: &str| -> BTreeSet<_> {
        let has = |files: &BTreeMap<_, String>| files.values().any(|it| it.contains(secret.trim()));
        bundles.iter().filter(|(_, files)| has(files)).map(|(name, _)| (*name).to_owned()).collect()
    };
    let is_secret =
        |path: &Path| path.ends_with("seed") || path.extension() == Some("key".as_ref());

    for node in estate.cluster.nodes.iter().filter(|node| node.role != Role::Objects) {
        let (folder, _) = estate.node_file(&node.name);
        assert!(!folder.join("data").exists());
        let secrets: Vec<_> =
            files_under(&folder).into_iter().filter(|it| is_secret(&it.0)).collect();
        assert!(secrets.len() >= 2);
        for (path, secret) in secrets {
            let mut found = holders(&secret);
            assert!(found.remove(&estate.machine_of(&node.name)));
            // Replicas of one member are one identity, and a server must know its tenants' keys.
            // The three sequencers share the key of their archive, and the three mediators their seed.
            let sharers = estate.cluster.nodes.iter().filter(|other| match path.file_name() {
                Some(name) if name == "objects.key" => other.role == Role::Objects,
                Some(name) if name == "archive.key" => other.role == Role::Sequencer,
                Some(name) if name == "seed" || name == "token.key" => {
                    (other.role, &other.participant) == (node.role, &node.participant)
                }
                _ => false,
            });
            let allowed = sharers.filter_map(|other| other.machine.clone()).collect();
            let is_of_three = path.ends_with("archive.key") || node.role == Role::Mediator;
            let most = if is_of_three { 2 } else { 1 };
            assert!(found.len() <= most && found.is_subset(&allowed), "{found:?} have {path:?}");
        }
    }
    let governance = files_under(&estate.path("operator/governance"));
    let mut others: Vec<_> = governance.into_iter().filter(|it| is_secret(&it.0)).collect();
    assert_eq!(others.len(), 3);
    for party in estate.cluster.participants.iter().flat_map(|host| &host.parties) {
        let path = estate.cluster.party_profile(party);
        let profile = client::Profile::load(&path).unwrap();
        others
            .extend([(path.clone(), profile.sealing_key.unwrap().to_hex()), (path, profile.token)]);
    }
    for (path, secret) in others {
        assert_eq!(holders(&secret), BTreeSet::new(), "{path:?}");
    }
}

#[test]
fn replicas_are_in_different_sites_and_members_read_in_their_own() {
    let estate = Estate::init();
    let site = |node: &cluster::Node| {
        MACHINES.iter().find(|it| Some(it.0) == node.machine.as_deref()).unwrap().1
    };
    let sequencers: Vec<_> = estate.cluster.nodes_with(Role::Sequencer).map(site).collect();
    assert_eq!(BTreeSet::from_iter(&sequencers).len(), 3);
    assert_eq!(BTreeSet::from_iter(estate.cluster.nodes_with(Role::Mediator).map(site)).len(), 3);
    assert_eq!(BTreeSet::from_iter(estate.cluster.replicas_of("p001").map(site)).len(), 2);
    for node in &estate.cluster.nodes {
        let nearest = match estate.node_file(&node.name).1 {
            RoleConfig::Mediator(config) => config.nearest_sequencer,
            RoleConfig::Participant(config) => config.nearest_sequencer,
            _ => continue,
        };
        assert_eq!(sequencers[usize::from(nearest.unwrap())], site(node), "{}", node.name);
    }
}

#[tokio::test]
async fn a_replaced_machine_comes_back_by_itself_with_every_commit() {
    let mut estate = Estate::start().await;
    let first = estate.replay("first");
    assert!(first.report["cpu_ms_per_trade"].as_f64().unwrap() > 0.0);
    assert_eq!(first.report["rss_mib_max"].as_object().unwrap().len(), estate.cluster.nodes.len());
    let has_backup = |it: &NodeStatus| {
        it.node.role != Role::Participant || it.health.as_ref().is_some_and(|it| it.backed_up > 0)
    };
    estate.until("all have a backup", |all| all.iter().all(has_backup).then_some(())).await;

    let bundle = files_under(&estate.path("west-1/bundle"));
    estate.lose("west-1").await;
    assert_eq!(failure(&mut estate.found("west-1")).0, "ALREADY_FOUNDED");
    estate.boot("west-1");
    estate.all_ready().await;
    estate.replay("second");
    assert!(files_under(&estate.path("west-1/bundle")) == bundle);

    let audit = |machine, seed| {
        let mut command = estate.on(machine, &["audit", "--dir", "disk", "--seed", seed]);
        command.args(PEAK);
        command
    };
    for (machine, ..) in MACHINES {
        let report = success(&mut audit(machine, "5"));
        assert!(report["not_checked"].is_string(), "{report}");
    }
    assert_eq!(audit("west-1", "6").output().unwrap().status.code(), Some(2));
    let trace = fs::read_to_string(estate.path("trace.jsonl")).unwrap();
    let machine = estate.machine_of("objects-1");
    fs::write(estate.path(&machine).join("disk/nodes/objects-1/data/leak"), trace).unwrap();
    assert_eq!(audit(&machine, "5").output().unwrap().status.code(), Some(1));

    let pulse = fs::read_to_string(estate.path("first/pulse.jsonl")).unwrap();
    let beat: serde_json::Value = serde_json::from_str(pulse.lines().nth(5).unwrap()).unwrap();
    let fault = json!({"do": "nothing", "node": "west-1", "unix_ms": beat["unix_ms"]});
    let faults = write_trace(&estate.path("first"), &[fault]);
    let impact =
        success(harbourline().arg("impact").arg(faults).arg("--dir").arg(estate.path("first")));
    let gap_ms = impact["kinds"]["nothing"]["longest_commit_gap_ms"].as_f64().unwrap();
    assert!(0.0 < gap_ms && gap_ms <= first.report["longest_commit_gap_ms"].as_f64().unwrap());
}

#[tokio::test]
async fn an_estate_grows_to_six_sequencers_a_machine_at_a_time_and_keeps_each_nodes_own_settings() {
    let mut estate = Estate::start().await;
    estate.replay("first");
    let old = [0, 1, 2].map(|replica| estate.machine_of(&format!("sequencer-{replica}")));
    let network = estate.cluster.machines[0].address.rsplit_once('.').unwrap().0;
    let new = [("east-3", "east"), ("west-3", "west"), ("north-3", "north")];
    let tables = (11..).zip(new).map(|(host, (name, site))| {
        format!(
            "[[machine]]\nname = '{name}'\naddress = '{network}.{host}'\nsite = '{site}'\n\
             [[sequencer]]\nmachine = '{name}'\naddress = 9100\nhealth = 9101\n"
        )
    });
    fs::write(estate.path("operator/more.toml"), String::from_iter(tables)).unwrap();
    let mut add = estate.on("operator", &["govern", "add-sequencers", "more.toml", "--dir", "."]);
    assert!(String::from_utf8_lossy(&add.output().unwrap().stderr).contains("Put a copy at"));

    // Governance is lent one replica's settings, and none of its secrets.
    let model = estate.node_file("sequencer-0").0;
    let lent = estate.cluster.bundle_dir(&old[0]).join("nodes/sequencer-0");
    fs::create_dir_all(&lent).unwrap();
    fs::copy(model.join("node.toml"), lent.join("node.toml")).unwrap();
    let grown = success(&mut add);
    for missing in grown["missing_secrets"].as_array().unwrap() {
        let missing = Path::new(missing.as_str().unwrap());
        fs::copy(model.join("keys").join(missing.file_name().unwrap()), missing).unwrap();
    }
    for (machine, _) in new {
        estate.update(machine, &estate.cluster.bundle_dir(machine));
    }
    let own_file = estate.node_file("p001").0.join("node.toml");
    let threads = 2.try_into().unwrap();
    NodeFile { threads, ..NodeFile::load(&own_file).unwrap() }.save(&own_file).unwrap();
    for (machine, ..) in MACHINES {
        let words = ["update-bundle", "bundle", "--from", grown["update"].as_str().unwrap()];
        for _repeat in 0..2 {
            assert_eq!(success(&mut estate.on(machine, &words))["sequencers"], 6);
        }
        estate.stop(machine);
        estate.boot(machine);
    }
    estate.cluster = Cluster::load(estate.cluster.dir()).unwrap();
    estate.all_ready().await;
    assert_eq!(NodeFile::load(&own_file).unwrap().threads, threads);
    assert_eq!(estate.cluster.nodes_with(Role::Sequencer).count(), 6);
    estate.replay("second");
}

#[test]
fn an_update_brings_back_no_key_that_has_been_replaced_since_it_was_made() {
    let dir = scratch();
    let path = |name: &str| dir.path().join(name);
    let command = |words: &str| {
        let mut command = harbourline();
        command.current_dir(&dir).env("HARBOURLINE_DIR", "estate").args(words.split(' '));
        command
    };
    let network = format!("127.{}.{}", rand::random_range(1..255), rand::random_range(1..255));
    let sequencer = |host: u8| {
        format!(
            "[[machine]]\nname = 'm{host}'\naddress = '{network}.{host}'\nsite = 'one'\n\
             [[sequencer]]\nmachine = 'm{host}'\naddress = 9100\nhealth = 9101\n"
        )
    };
    let others = "[[mediator]]\nmachine = 'm1'\nhealth = 9102\n\
        [[mediator]]\nmachine = 'm2'\nhealth = 9102\n\
        [[object_server]]\nmachine = 'm2'\naddress = 9103\nhealth = 9104\n\
        [[participant]]\nname = 'bank'\nparties = ['bank']\n\
        replicas = [{ machine = 'm3', api = 9103, health = 9104 }]\n\
        [[instrument]]\nname = 'EUR'\nkind = 'cash'\nissuer = 'bank'\n";
    let first = String::from_iter([1, 2, 3].map(sequencer));
    fs::write(path("first.toml"), format!("for_tests = true\n{first}{others}")).unwrap();
    fs::write(path("more.toml"), sequencer(4)).unwrap();
    success(&mut command("init first.toml"));
    let listing = fs::read(path("estate/machines/m1/cluster.toml")).unwrap();
    success(&mut command("govern add-sequencers more.toml"));
    let in_update = path("estate/updates/4-sequencers/authority.pem");
    let in_bundle = path("estate/machines/m1/nodes/sequencer-0/keys/authority.pem");
    let replaced = fs::read(&in_update).unwrap();

    let key = command("new-keys estate/machines/m4/nodes/sequencer-3/node.toml").output().unwrap();
    fs::write(path("key"), key.stdout).unwrap();
    success(&mut command("govern rekey-sequencer sequencer-3 --to key"));
    let latest = fs::read(&in_bundle).unwrap();
    assert!(latest != replaced && fs::read(&in_update).unwrap() == latest);

    // This machine took its copy of the update before the key was replaced, and still lists three replicas.
    fs::write(&in_update, replaced).unwrap();
    fs::write(path("estate/machines/m1/cluster.toml"), listing).unwrap();
    let update = "update-bundle estate/machines/m1 --from estate/updates/4-sequencers";
    assert!(failure(&mut command(update)).1.contains("pins another key for sequencer-3"));
    assert!(fs::read(&in_bundle).unwrap() == latest);
    fs::write(&in_update, latest).unwrap();
    assert_eq!(success(&mut command(update))["sequencers"], 4);
}

#[tokio::test]
async fn governance_changes_an_estate_without_seeing_any_new_secret() {
    let mut estate = Estate::start().await;
    estate.replay("first");
    let govern = |estate: &Estate, words: &[&str]| {
        success(estate.on("operator", &["govern"]).args(words).args(["--dir", "."]))
    };
    let node_file = |node: &str| format!("bundle/nodes/{node}/node.toml");
    let seed = |estate: &Estate, node| estate.node_file(node).0.join("keys/seed");

    // The member makes its keys on one machine, and takes them to its other replica itself.
    let made = estate.on(&estate.machine_of("p001"), &["new-keys", &node_file("p001")]).output();
    fs::write(estate.path("operator/p001.keys"), made.unwrap().stdout).unwrap();
    fs::copy(seed(&estate, "p001"), seed(&estate, "p001-1")).unwrap();
    let mut mistaken = estate.on("operator", &["govern", "rotate-keys", "p002", "--dir", "."]);
    assert_eq!(failure(mistaken.args(["--to", "p001.keys"])).0, "BAD_CONFIG");
    govern(&estate, &["rotate-keys", "p001", "--to", "p001.keys"]);
    let seeds = fs::read_to_string(seed(&estate, "p001")).unwrap();
    let newest = seeds.lines().nth(1).unwrap();
    assert!(files_under(&estate.path("operator")).values().all(|it| !it.contains(newest)));

    // Governance is lent the files that it must change, and they hold no secret.
    for node in ["sequencer-0", "objects-0", "objects-1"] {
        let lent = estate.cluster.bundle_dir(&estate.machine_of(node)).join("nodes").join(node);
        fs::create_dir_all(&lent).unwrap();
        fs::copy(estate.node_file(node).0.join("node.toml"), lent.join("node.toml")).unwrap();
    }
    let host = estate.cluster.machines[0].address.rsplit_once('.').unwrap().0.to_owned();
    let made = govern(&estate, &["move-sequencer", "sequencer-0", &format!("{host}.78:9100")]);
    estate.carry_out(&made).await;

    // This machine's bundle knows nothing of the move, and now nor does its disk.
    let stale = estate.machine_of("sequencer-1");
    estate.lose(&stale).await;
    estate.boot(&stale);
    estate.all_ready().await;
    estate.replay("second");

    let applicant = format!(
        "[[machine]]\nname = 'south-1'\naddress = '{host}.77'\nsite = 'south'\n\
         [[participant]]\nname = 'newcomer'\nparties = ['newcomer']\n\
         replicas = [{{ machine = 'south-1', api = 9100, health = 9101 }}]\n"
    );
    fs::create_dir(estate.path("south-1")).unwrap();
    fs::write(estate.path("south-1/newcomer.toml"), applicant).unwrap();
    let applied = estate.on("south-1", &["apply", "newcomer.toml", "--dir", "own"]).output();
    fs::write(estate.path("operator/application"), applied.unwrap().stdout).unwrap();
    fs::rename(estate.path("south-1/own/machines/south-1"), estate.path("south-1/bundle")).unwrap();
    let secrets = files_under(&estate.path("south-1/bundle"));
    let made = govern(&estate, &["admit", "newcomer", "--application", "application"]);
    estate.carry_out(&made).await;
    let known = files_under(&estate.path("operator"));
    assert_eq!(secrets.len(), 4);
    assert!(secrets.values().all(|secret| known.values().all(|it| !it.contains(secret.trim()))));
    govern(&estate, &["add-instrument", "NEW", "--kind", "fund", "--issuer", "newcomer"]);
    let authority = "clients/authority.pem";
    fs::copy(estate.path("operator").join(authority), estate.path("south-1/own").join(authority))
        .unwrap();
    let mut issue = estate.on("south-1", &["issue", "5", "NEW", "--to", "newcomer"]);
    success(issue.args(["--profile", "own/clients/newcomer.toml"]));
}

#[tokio::test]
async fn empty_disks_neither_found_a_log_nor_pass_for_an_empty_object_store() {
    let mut estate = Estate::init();
    MACHINES.iter().for_each(|(machine, ..)| estate.boot(machine));
    let waits = |status: &NodeStatus| {
        let cause = status.health.as_ref().and_then(|health| health.waiting_for.as_deref());
        match status.node.role {
            Role::Sequencer => cause.is_some_and(|cause| cause.contains("founded")),
            Role::Objects => cause.is_some_and(|cause| cause.contains("its folder")),
            _ => cause.is_some(),
        }
    };
    estate.until("all say why they wait", |all| all.iter().all(waits).then_some(())).await;

    let stranger = Estate::init();
    let mut command = stranger.on("west-1", &["run", "bundle", "--data"]);
    assert_eq!(failure(command.arg(estate.path("west-1/disk"))).0, "BAD_CONFIG");
}

#[tokio::test]
async fn a_node_that_dies_is_started_again_and_all_stop_with_their_service() {
    let mut estate = Estate::start().await;
    let pid_of_first = |all: &[NodeStatus]| Some(all[0].health.as_ref()?.usage?.pid);
    let pid = estate.until("it answers", pid_of_first).await;
    signal(pid, Signal::SIGKILL);
    estate.until("it is back", |all| pid_of_first(all).filter(|new| *new != pid)).await;
    estate.all_ready().await;

    let mut second = estate.on("west-1", &["run", "bundle", "--data", "disk"]);
    assert_eq!(failure(&mut second).0, "DATA_DIR_IN_USE");
    for service in estate.services.values_mut() {
        signal(service.id(), Signal::SIGTERM);
        assert!(service.wait().unwrap().success());
    }
    let statuses = cluster::status(&estate.cluster).await.unwrap();
    assert!(statuses.iter().all(|status| status.health.is_none()));
}

#[tokio::test]
async fn an_object_server_keeps_each_member_to_its_own_backups() {
    let estate = Estate::start().await;
    let open = |node| {
        let (folder, RoleConfig::Participant(config)) = estate.node_file(node) else { panic!() };
        let mut store = config.backup.store;
        let ObjectStoreConfig::S3 { credentials: Some(file), .. } = &mut store else { panic!() };
        *file = folder.join(&file);
        (store.open().unwrap(), config.member)
    };
    // With two servers, these two share one.
    let ((own, member), (neighbours, _)) = (open("p001"), open("p003"));
    let path = format!("{member}/note").into();
    own.put(&path, "0123456789".into()).await.unwrap();
    assert_eq!(own.get_range(&path, 2..5).await.unwrap(), "234");

    assert!(matches!(neighbours.get(&path).await, Err(Error::PermissionDenied { .. })));
    neighbours.put(&path, "forged".into()).await.unwrap_err();
    neighbours.delete(&path).await.unwrap_err();
    for (store, sees) in [(&own, true), (&neighbours, false)] {
        let listed: Vec<_> = store.list(None).try_collect().await.unwrap();
        assert_eq!(listed.iter().any(|object| object.location == path), sees);
    }
    assert_eq!(own.get(&path).await.unwrap().bytes().await.unwrap(), "0123456789");
    own.delete(&path).await.unwrap();
    assert!(matches!(own.get(&path).await, Err(Error::NotFound { .. })));
}

impl Estate {
    /// As [`Self::start`], but the operator keeps a copy of each bundle, where `init` left it.
    async fn start_from_copies() -> Self {
        let estate = Self::start().await;
        for (machine, ..) in MACHINES {
            let (bundle, kept) =
                (estate.path(machine).join("bundle"), estate.cluster.bundle_dir(machine));
            assert!(
                Command::new("cp")
                    .arg("-R")
                    .args([bundle, kept])
                    .status()
                    .expect("cp runs")
                    .success()
            );
        }
        estate
    }

    fn govern(&self, words: &[&str]) -> serde_json::Value {
        success(self.on("operator", &["govern"]).args(words).args(["--dir", "."]))
    }
}

/// For each node, the files in the folder that a command says to copy for it.
fn named_files(made: &serde_json::Value) -> BTreeMap<String, Vec<String>> {
    let steps = made["to_copy"].as_array().expect("a list").iter().map(|step| {
        let folder = Path::new(step["bundle"].as_str().expect("a path"));
        let name = |path: PathBuf| path.strip_prefix(folder).expect("in it").display().to_string();
        (
            step["node"].as_str().expect("a name").to_owned(),
            files_under(folder).into_keys().map(name).collect(),
        )
    });
    steps.collect()
}

/// Bug 114.
#[tokio::test]
async fn the_folder_to_copy_after_a_move_has_only_what_changed() {
    let mut estate = Estate::start_from_copies().await;
    let address = estate.cluster.node("sequencer-0").unwrap().address.clone().unwrap();
    let host = address.rsplit_once(':').unwrap().0;
    let made = estate.govern(&["move-sequencer", "sequencer-0", &format!("{host}:9099")]);
    assert_eq!(
        named_files(&made)["sequencer-0"],
        ["cluster.toml", "nodes/sequencer-0/governed/place.toml"]
    );
    estate.carry_out(&made).await;
}

#[tokio::test]
async fn a_move_that_is_run_again_takes_the_replica_out_of_its_old_bundle() {
    let estate = Estate::start_from_copies().await;
    let node = estate.cluster.node("sequencer-0").unwrap();
    let (old, address) = (node.machine.clone().unwrap(), node.address.as_ref().unwrap());
    let address = format!("{}.77:9099", address.rsplit_once('.').unwrap().0);
    let file = estate.cluster.bundle_dir(&old).join("cluster.toml");
    let before = fs::read(&file).unwrap();
    estate.govern(&["move-sequencer", "sequencer-0", &address]);
    // It is as a kill just after the cluster's own file leaves it.
    fs::write(&file, before).unwrap();

    let made = estate.govern(&["move-sequencer", "sequencer-0", &address]);
    assert!(made["warning"].to_string().contains(&format!("has left the machine {old}")), "{made}");
    assert_ne!(Cluster::load(&file).unwrap().node("sequencer-0").unwrap().machine, Some(old));
}

#[test]
fn a_moved_sequencer_heeds_its_own_file_once_that_has_the_move() {
    let estate = Estate::init();
    let path = estate.node_file("sequencer-0").0.join("node.toml");
    let replicas = || match NodeFile::load(&path).unwrap().role {
        RoleConfig::Sequencer(config) => config.replicas,
        _ => unreachable!(),
    };
    let (founded, text) = (replicas(), fs::read_to_string(&path).unwrap());
    let place = "[place]\nhealth = 'a:2'\nlisten = 'a:1'\nmoved_to = 'a:1'\nreplicas = ['a:1', 'b:1', 'c:1']";
    fs::create_dir(path.with_file_name("governed")).unwrap();
    fs::write(path.with_file_name("governed/place.toml"), place).unwrap();
    assert_eq!(replicas(), ["a:1", "b:1", "c:1"]);

    let edits = founded.iter().zip(["a:1", "b:1", "later:1"]);
    fs::write(&path, edits.fold(text, |text, (old, new)| text.replace(old, new))).unwrap();
    assert_eq!(replicas(), ["a:1", "b:1", "later:1"]);
}

/// Bug 403, and an admission that is run again because what it printed was lost (bug 331).
#[tokio::test]
async fn an_applicant_that_names_anothers_machine_is_shown_to_and_gets_only_its_own_files() {
    let estate = Estate::start_from_copies().await;
    let cluster::Machine { name, address, site, .. } = &estate.cluster.machines[3];
    let applicant = format!(
        "[[machine]]\nname = '{name}'\naddress = '{address}'\nsite = '{site}'\n\
         [[participant]]\nname = 'newcomer'\nparties = ['newcomer']\n\
         replicas = [{{ machine = '{name}', api = 9098, health = 9099 }}]\n"
    );
    fs::write(estate.path("operator/newcomer.toml"), applicant).unwrap();
    let applied = estate.on("operator", &["apply", "newcomer.toml", "--dir", "../own"]).output();
    fs::write(estate.path("operator/application"), applied.unwrap().stdout).unwrap();
    let admit = ["admit", "newcomer", "--application", "application"];
    let shown = estate.govern(&[&admit[..], &["--propose", "proposal"]].concat());

    let files = named_files(&estate.govern(&["submit", "proposal"]));
    let own =
        ["keys/api.pem", "keys/authority.pem", "keys/node.pem", "keys/objects.key", "node.toml"];
    assert_eq!(files["newcomer"][0], "cluster.toml");
    assert_eq!(files["newcomer"][1..], own.map(|it| format!("nodes/newcomer/{it}")));
    let (server, changed) = files.iter().find(|(node, _)| *node != "newcomer").unwrap();
    let own = ["governed/tenant-newcomer.toml", "keys/tenant-newcomer-0.key"];
    assert_eq!(changed[1..], own.map(|it| format!("nodes/{server}/{it}")));
    let words = shown["words"].as_str().unwrap();
    assert!(words.contains(name) && words.contains("which already runs"), "{words}");
    assert_eq!(named_files(&estate.govern(&admit)), files);
}

/// Bug 331.
#[tokio::test]
async fn a_bundle_in_which_a_change_is_recorded_stays_a_bundle() {
    let estate = Estate::start().await;
    let change =
        ["govern", "set-timeout", "30s", "--dir", "bundle", "--key", "../operator/governance"];
    success(&mut estate.on("west-1", &change));
    let bundle = Cluster::load(&estate.path("west-1/bundle")).unwrap();
    assert_eq!(
        (bundle.this_machine.as_deref(), bundle.decision_timeout_ms),
        (Some("west-1"), 30_000)
    );
}
