//! A node or cluster that cannot start says why, with a stable code, and changes nothing.

mod support;

use std::fs;
use std::net::TcpListener;
use std::process::Stdio;

use cluster::RoleConfig;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use support::trading::{balance, fund};
use support::{TestCluster, consortium, failure, harbourline, success};

#[test]
fn init_refuses_a_broken_file_and_writes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (file, target) = (dir.path().join("consortium.toml"), dir.path().join("cluster"));
    let example = include_str!("../../../examples/consortium.toml");
    fs::write(&file, example.replace("issuer = \"central-bank\"", "issuer = \"mint\"")).unwrap();

    let (code, message) = failure(harbourline().arg("init").arg(&file).arg("--dir").arg(&target));
    assert_eq!(code, "BAD_CONFIG");
    assert!(message.contains("`mint`"), "{message}");
    assert!(!target.exists());

    fs::write(&file, example).unwrap();
    success(harbourline().arg("init").arg(&file).arg("--dir").arg(&target));
}

#[test]
fn a_broken_node_file_is_named_with_its_line() {
    let test = TestCluster::init(&consortium(3));
    for node in ["sequencer-0", "mediator-0", "bank-a"] {
        let file = test.cluster().node_file(node);
        let text = fs::read_to_string(&file).unwrap();
        fs::write(&file, format!("{text}\ncolour = \"blue\"\n")).unwrap();
        let (code, message) = failure(harbourline().arg("node").arg(&file));
        assert_eq!(code, "BAD_CONFIG");
        assert!(message.contains("node.toml, line") && message.contains("colour"), "{message}");
    }
}

#[tokio::test]
async fn up_names_the_node_whose_port_is_in_use_and_leaves_nothing_running() {
    let test = TestCluster::init(&consortium(3));
    let cluster = test.cluster();
    let node = |name| cluster.node(name).unwrap();
    let ports = [
        ("sequencer-1", node("sequencer-1").address.clone().unwrap()),
        ("mediator-1", node("mediator-1").health.clone()),
        ("bank-a", node("bank-a").address.clone().unwrap()),
    ];
    for (name, address) in ports {
        let _squatter = TcpListener::bind(&address).unwrap();
        let (code, message) = failure(harbourline().args(["up", "--dir"]).arg(test.dir()));
        assert_eq!(code, "PORT_IN_USE", "{message}");
        assert!(message.starts_with(name) && message.contains(&address), "{message}");
        assert_eq!(cluster::down(cluster).await.unwrap(), 0);
    }
    test.nodes.start_all().await.unwrap();
}

#[tokio::test]
async fn a_second_process_on_a_data_directory_is_refused_and_harms_nothing() {
    let test = TestCluster::start().await;
    let cluster = test.cluster();
    let spare = consortium(3).sequencers.remove(0);

    for node in ["sequencer-0", "bank-a"] {
        let file = cluster.node_file(node);
        assert_eq!(failure(harbourline().arg("node").arg(&file)).0, "DATA_DIR_IN_USE");

        // Now with nothing in common but the data directory.
        let mut copy = cluster::NodeFile::load(&file).unwrap();
        (copy.pid_file, copy.health) = (None, spare.health.listen.to_string());
        match &mut copy.role {
            RoleConfig::Sequencer(config) => config.listen = spare.address.listen.to_string(),
            RoleConfig::Participant(config) => config.api.listen = spare.address.listen.to_string(),
            _ => unreachable!("no other node here keeps data"),
        }
        let file = file.with_file_name("copy.toml");
        copy.save(&file).unwrap();
        assert_eq!(failure(harbourline().arg("node").arg(&file)).0, "DATA_DIR_IN_USE");
    }

    let issued = fund(cluster, "bank-a", "EUR", 7).await;
    assert_eq!(balance(cluster, "bank-a", "EUR", issued.offset).await, 7);
    test.nodes.check().unwrap();
}

#[test]
fn down_spares_a_stranger_whose_pid_is_in_a_stale_file() {
    let test = TestCluster::init(&consortium(3));
    let mut stranger = std::process::Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let pid_file = test.cluster().node_dir("bank-a").join("node.pid");
    fs::write(pid_file, format!("{}\n", stranger.id())).unwrap();

    assert_eq!(success(harbourline().args(["down", "--dir"]).arg(test.dir()))["stopped"], 0);
    // Waiting closes its input, so it ends well unless a signal got there first.
    assert!(stranger.wait().unwrap().success());
}

/// A limit on the size of files stands for the full disk.
#[tokio::test]
async fn a_mediator_that_cannot_write_its_pid_file_runs_and_is_seen_to() {
    let test = TestCluster::init(&consortium(3));
    let cluster = test.cluster();
    let mediator = &cluster.nodes_with(cluster::Role::Mediator).next().unwrap().name;
    for node in cluster.nodes.iter().filter(|it| it.name != *mediator) {
        test.nodes.start_node(&node.name).unwrap();
    }
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", "ulimit -f 0 && exec \"$0\" node \"$1\""]).arg(support::binary());
    command.arg(cluster.node_file(mediator)).stdout(Stdio::null()).stderr(Stdio::null());
    let _running = command.kill_on_drop(true).spawn().unwrap();
    test.nodes.wait_ready(mediator, support::PATIENCE).await.unwrap();
    assert_eq!(fs::read(cluster.node_dir(mediator).join("node.pid")).unwrap(), b"");
}

/// Bug 921. The kernel names no holder of this kind of lock, as it names none in another PID namespace.
#[test]
fn a_node_whose_process_cannot_be_seen_is_not_taken_for_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let (consortium, dir) = (consortium(3), dir.path().join("cluster"));
    let cluster = cluster::init_disposable(&consortium, &dir).unwrap();
    let pid_file = fs::File::create(cluster.node_dir("bank-a").join("node.pid")).unwrap();
    let l_type = libc::F_WRLCK as libc::c_short;
    let lock = libc::flock { l_type, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    fcntl(&pid_file, FcntlArg::F_OFD_SETLK(&lock)).unwrap();

    assert!(cluster::init_disposable(&consortium, &dir).is_err(), "its data has been deleted");
    let (code, message) = failure(harbourline().args(["down", "--dir"]).arg(&dir));
    assert_eq!(code, "NOT_STOPPED");
    assert!(message.starts_with("bank-a"), "{message}");
    let status = harbourline().args(["status", "--dir"]).arg(&dir).output().unwrap().stdout;
    assert!(String::from_utf8(status).unwrap().contains("running, but does not answer"));
}
