//! Keys under a PKCS#11 token, as docs/operate/hardware.md has them. `scripts/setup --hardware` installs SoftHSM.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use cluster::{Role, Supervisor};

use crate::council::Office;
use crate::support::trading::{commit, fund, leg, trade, trust};
use crate::support::{self, TestCluster, eventually, failure, scratch, success};

const PIN: &str = "opensesame";
const MODULES: [&str; 4] = [
    "/usr/lib/softhsm/libsofthsm2.so",
    "/usr/lib64/pkcs11/libsofthsm2.so",
    "/opt/homebrew/lib/softhsm/libsofthsm2.so",
    "/usr/local/lib/softhsm/libsofthsm2.so",
];

/// A token called `safe` in a folder of its own, and a link to the module that can be taken away.
struct SoftHsm {
    dir: PathBuf,
    settings: String,
}

impl SoftHsm {
    fn in_folder(dir: &Path) -> Self {
        let module = MODULES.iter().find(|it| Path::new(it).exists());
        std::os::unix::fs::symlink(
            module.expect("run scripts/setup --hardware"),
            dir.join("module.so"),
        )
        .unwrap();
        fs::create_dir(dir.join("tokens")).unwrap();
        fs::write(dir.join("pin"), format!("{PIN}\n")).unwrap();
        let settings = dir.join("softhsm2.conf");
        fs::write(&settings, format!("directories.tokendir = {}/tokens\n", dir.display())).unwrap();
        let this = Self { dir: dir.to_owned(), settings: settings.to_str().unwrap().to_owned() };
        let mut init = Command::new("softhsm2-util");
        init.args([
            "--init-token",
            "--free",
            "--label",
            "safe",
            "--pin",
            PIN,
            "--so-pin",
            "officer",
        ]);
        let made = this.reachable_by(init).output().unwrap();
        assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
        this
    }

    fn reachable_by(&self, mut command: Command) -> Command {
        command.env("SOFTHSM2_CONF", &self.settings);
        command
    }

    fn harbourline(&self, words: &str) -> Command {
        let mut command = self.reachable_by(support::harbourline());
        command.current_dir(&self.dir).args(words.split(' '));
        command
    }
}

fn secrets_in(folder: &Path) -> Vec<(PathBuf, String)> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    paths.retain(|path| path.ends_with("seed") || path.extension().is_some_and(|it| it == "key"));
    paths.sort();
    paths.into_iter().map(|path| (path.clone(), fs::read_to_string(path).unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_need_the_token_to_start_and_never_again() {
    let mut test = TestCluster::init(&support::consortium(3));
    let (hsm, cluster) = (SoftHsm::in_folder(test.dir()), test.cluster().clone());
    let keys_of = |node: &str| cluster.node_dir(node).join("keys");
    let plain = secrets_in(&keys_of("bank-a"));
    let wrap = |words: &str| hsm.harbourline(&format!("wrap-keys nodes/bank-a/keys {words}"));
    fs::write(test.dir().join("guess"), "guess").unwrap();
    for (words, code) in [
        ("--module nowhere.so --token safe --pin-file pin", "PKCS11_MODULE_MISSING"),
        ("--module module.so --token other --pin-file pin", "PKCS11_FAILED"),
        ("--module module.so --token safe --pin-file guess", "WRONG_PIN"),
        ("--module module.so --token safe", "PIN_MISSING"),
    ] {
        assert_eq!(failure(&mut wrap(words)).0, code, "{words}");
    }
    assert_eq!(secrets_in(&keys_of("bank-a")), plain);
    let folders = cluster.nodes.iter().map(|node| keys_of(&node.name));
    success(wrap("--module module.so --token safe --pin-file pin").args(folders));
    for ((path, wrapped), (_, plain)) in secrets_in(&keys_of("bank-a")).iter().zip(&plain) {
        assert!(plain.lines().all(|line| !wrapped.contains(line)), "{path:?}");
    }

    test.nodes.set_environment([("SOFTHSM2_CONF", hsm.settings.as_str())]);
    test.nodes.start_all().await.unwrap();
    fund(&cluster, "bank-a", "EUR", 100).await;
    trust(&cluster, "bank-c", "bank-a", &["EUR"]).await;
    let pay = async |id| {
        commit(&cluster, trade("bank-a", id, vec![leg("bank-a", "bank-c", "EUR", 1)])).await
    };
    let new_keys = success(&mut hsm.harbourline("new-keys nodes/bank-a/node.toml"));
    fs::write(test.dir().join("bank-a.keys"), new_keys["file"].as_str().unwrap()).unwrap();
    success(&mut hsm.harbourline("unwrap-keys nodes/bank-a/keys --to copies"));
    let seeds = fs::read_to_string(test.dir().join("copies/seed")).unwrap();
    let wrapped = fs::read_to_string(keys_of("bank-a").join("seed")).unwrap();
    assert!(seeds.lines().count() == 2 && seeds.lines().all(|seed| !wrapped.contains(seed)));

    // A rotation has every node read its seed file, and the member dial again.
    fs::rename(test.dir().join("module.so"), test.dir().join("away.so")).unwrap();
    success(&mut hsm.harbourline("govern rotate-keys bank-a --to bank-a.keys --dir ."));
    pay("without-the-module").await;
    test.nodes.check().unwrap();

    let first_of = |role| cluster.nodes_with(role).next().unwrap().name.as_str();
    let start = |node: &str| {
        test.nodes.kill(node).unwrap();
        failure(hsm.harbourline("node").arg(cluster.node_file(node))).0
    };
    assert_eq!(start(first_of(Role::Sequencer)), "PKCS11_MODULE_MISSING");
    fs::rename(test.dir().join("away.so"), test.dir().join("module.so")).unwrap();
    fs::write(test.dir().join("pin"), "guess").unwrap();
    assert_eq!([start(first_of(Role::Mediator)), start("bank-a")], ["WRONG_PIN"; 2]);
    fs::write(test.dir().join("pin"), PIN).unwrap();
    for node in [first_of(Role::Sequencer), "bank-a"] {
        test.bring_up(node).await;
    }
    pay("after-a-restart").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_twin_that_takes_the_wrapped_seed_outlasts_the_rotation() {
    let mut participants = support::participants();
    participants[2].replicas = 2;
    let consortium = cluster::Consortium::local(3, participants, support::instruments()).unwrap();
    let mut test = TestCluster::init(&consortium);
    let (hsm, dir) = (SoftHsm::in_folder(test.dir()), test.dir().to_owned());
    let run = |words: &str| success(&mut hsm.harbourline(words));
    run(
        "wrap-keys nodes/bank-a/keys nodes/bank-a-1/keys --module module.so --token safe --pin-file pin",
    );
    test.nodes.set_environment([("SOFTHSM2_CONF", hsm.settings.as_str())]);
    test.nodes.start_all().await.unwrap();
    let new_keys = run("new-keys nodes/bank-a/node.toml");
    fs::write(dir.join("bank-a.keys"), new_keys["file"].as_str().unwrap()).unwrap();

    // From here on only the command has the PIN.
    fs::remove_file(dir.join("pin")).unwrap();
    fs::copy(dir.join("nodes/bank-a/keys/seed"), dir.join("nodes/bank-a-1/keys/seed")).unwrap();
    let rotate = "govern rotate-keys bank-a --to bank-a.keys --dir .";
    let (_, why) = failure(&mut hsm.harbourline(rotate));
    assert!(why.contains("bank-a-1 cannot read its seed file"), "{why}");
    fs::write(dir.join("pin"), PIN).unwrap();
    run("wrap-keys nodes/bank-a-1/keys");
    fs::remove_file(dir.join("pin")).unwrap();
    run(rotate);
    test.nodes.stop("bank-a").await.unwrap();
    let issued = fund(test.cluster(), "bank-a", "EUR", 7).await;
    assert_eq!(support::trading::balance(test.cluster(), "bank-a", "EUR", issued.offset).await, 7);
}

#[tokio::test]
async fn a_service_does_not_try_a_wrong_pin_again() {
    let test = TestCluster::init(&support::consortium(3));
    let (hsm, cluster) = (SoftHsm::in_folder(test.dir()), test.cluster().clone());
    success(
        &mut hsm.harbourline(
            "wrap-keys nodes/bank-a/keys --module module.so --token safe --pin-file pin",
        ),
    );
    fs::write(test.dir().join("pin"), "guess").unwrap();
    // It ends at each start too, and shows how often the other would have been started.
    fs::remove_file(cluster.node_dir("bank-c").join("keys/seed")).unwrap();

    let count = |node, code| {
        fs::read_to_string(cluster.log_file(node)).unwrap_or_default().matches(code).count()
    };
    let environment = [("SOFTHSM2_CONF", hsm.settings.as_str())];
    let has_had_time = async || {
        (count("bank-a", "WRONG_PIN") > 0 && count("bank-c", "BAD_KEY_FILE") >= 5).then_some(())
    };
    tokio::select! {
        ended = cluster::run_machine(support::binary(), cluster.clone(), &environment) => panic!("{ended:?}"),
        () = eventually("the other has been started several times", has_had_time) => {}
    }
    assert_eq!(count("bank-a", "WRONG_PIN"), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_governor_signs_in_the_token_and_cannot_without_it() {
    let dir = scratch();
    let (hsm, estate) = (SoftHsm::in_folder(dir.path()), dir.path().join("estate"));
    let office = Office { dir: dir.path(), cluster: &estate };
    let with_pin = |command: Command, pin: &str| {
        let mut command = hsm.reachable_by(command);
        command.env("HARBOURLINE_PIN", pin);
        command
    };
    let make = || office.command("new-governor alice --dir alice --module module.so --token safe");
    assert_eq!(failure(&mut with_pin(make(), "guess")).0, "WRONG_PIN");
    let made = success(&mut with_pin(make(), PIN));
    fs::write(dir.path().join("alice.governor"), made["file"].as_str().unwrap()).unwrap();
    office.print("new-governor bob --dir bob", "bob.governor");
    fs::write(
        dir.path().join("consortium.toml"),
        toml::to_string(&support::consortium(3)).unwrap(),
    )
    .unwrap();
    success(
        &mut office
            .command("init consortium.toml --dir estate --governor alice.governor bob.governor"),
    );
    ["alice", "bob"].iter().for_each(|name| office.equip(name));
    let nodes = Supervisor::new(support::binary(), cluster::Cluster::load(&estate).unwrap());
    nodes.start_all().await.unwrap();

    success(&mut office.at_home("bob", "suspend --instrument EUR --propose motion"));
    assert_eq!(
        failure(&mut with_pin(office.at_home("alice", "sign motion"), "guess")).0,
        "WRONG_PIN"
    );
    // Not even with all of her files in the clear, since the key that signs is in none of them.
    success(&mut with_pin(office.command("unwrap-keys alice/governance"), PIN));
    let signing_key = dir.path().join("alice/governance/signing.toml");
    let named = fs::read(&signing_key).unwrap();
    fs::remove_file(&signing_key).unwrap();
    assert_eq!(failure(&mut office.at_home("alice", "sign motion")).0, "NOT_GOVERNANCE");
    assert_eq!(failure(&mut office.at_home("bob", "submit motion")).0, "NOT_APPROVED");

    fs::write(&signing_key, named).unwrap();
    success(&mut with_pin(office.at_home("alice", "sign motion"), PIN));
    success(&mut office.at_home("bob", "submit motion"));
}

/// Bug 2511.
#[tokio::test]
async fn an_owner_learns_of_a_wrong_pin_though_the_nodes_log_cannot_be_written() {
    let mut test = TestCluster::init(&support::consortium(3));
    let hsm = SoftHsm::in_folder(test.dir());
    let wrap = "wrap-keys nodes/bank-a/keys --module module.so --token safe --pin-file pin";
    success(&mut hsm.harbourline(wrap));
    fs::write(test.dir().join("pin"), "guess").unwrap();
    // A limit on the size of files, which its log has passed, stands in for a full disk.
    fs::write(test.cluster().log_file("bank-a"), "an earlier line\n".repeat(100_000)).unwrap();
    let limited = test.dir().join("limited");
    let script =
        format!("#!/bin/sh\nulimit -f 1000\nexec '{}' \"$@\"\n", support::binary().display());
    fs::write(&limited, script).unwrap();
    fs::set_permissions(&limited, fs::Permissions::from_mode(0o700)).unwrap();
    test.nodes = Supervisor::new(&limited, test.cluster().clone());
    test.nodes.set_environment([("SOFTHSM2_CONF", hsm.settings.as_str())]);

    test.nodes.start_node("bank-a").unwrap();
    let error = eventually("it ends", async || test.nodes.check().err()).await;
    assert_eq!(error.code, "WRONG_PIN");
    assert!(!test.log("bank-a").contains("WRONG_PIN"));
}

#[test]
fn secrets_open_although_two_machines_have_each_made_the_tokens_key() {
    let test = TestCluster::init(&support::consortium(3));
    let hsm = SoftHsm::in_folder(test.dir());
    let wrap = |node: &str| {
        let words = format!("wrap-keys nodes/{node}/keys --module module.so --token safe");
        success(hsm.harbourline(&words).args(["--pin-file", "pin"]));
    };
    let seed_in = |folder: &str| fs::read_to_string(test.dir().join(folder).join("seed")).unwrap();
    let seeds = ["bank-a", "bank-c"].map(|node| (node, seed_in(&format!("nodes/{node}/keys"))));

    // The second does not see the first one's key, as if both had looked at the same moment.
    wrap("bank-a");
    let token = fs::read_dir(test.dir().join("tokens")).unwrap().next().unwrap().unwrap().path();
    let mut files = fs::read_dir(token).unwrap().map(|it| it.unwrap().path());
    let is_key = |it: &PathBuf| {
        it.extension().is_some_and(|it| it == "object") && !it.ends_with("token.object")
    };
    let (key, aside) = (files.find(is_key).unwrap(), test.dir().join("aside"));
    fs::rename(&key, &aside).unwrap();
    wrap("bank-c");
    fs::rename(&aside, &key).unwrap();

    for (node, seed) in seeds {
        success(&mut hsm.harbourline(&format!("unwrap-keys nodes/{node}/keys --to {node}")));
        assert_eq!(seed_in(node), seed);
    }
}
