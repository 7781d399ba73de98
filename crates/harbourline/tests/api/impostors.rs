//! A member that listens on its neighbour's port, with its own certificate, is sent nothing (bug 402).

use client::{Client, Profile};
use cluster::{Consortium, LocalParticipant};
use futures::StreamExt;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::helpers::*;
use crate::support::{harbourline, success};

/// The member `bank-b` has the name of a party that `custodian` hosts.
fn neighbours() -> TestCluster {
    let participants = vec![
        LocalParticipant::new("custodian", &["bank-b"]),
        LocalParticipant::new("bank-b", &["mallory"]),
        LocalParticipant::new("-odd-", &["-odd-"]),
    ];
    TestCluster::init(&Consortium::local(3, participants, Vec::new()).unwrap())
}

/// Whether `caller` sends anything to the `holder`'s certificate, on its first connection to `address`.
async fn is_trusted(test: &TestCluster, holder: &str, address: &str, caller: impl Future) -> bool {
    let keys = test.cluster().node_dir(holder).join("keys");
    let tls = shell::ApiTls::load(&keys.join("api.pem"), &keys.join("api.key")).unwrap();
    // A relay sees the connection end, which the server does not report if the handshake failed.
    // A process that another test is just starting can still hold the previous relay's socket.
    let relay = eventually("the port is free", async || shell::listen(address).ok()).await;
    let server = shell::listen("127.0.0.1:0").unwrap();
    let inner = server.local_addr().unwrap();
    let has_hung_up = async {
        let mut outer = relay.accept().await.unwrap().0;
        let mut inner = TcpStream::connect(inner).await.unwrap();
        let _ = tokio::io::copy_bidirectional(&mut outer, &mut inner).await;
    };
    let has_spoken = async {
        let mut connections = std::pin::pin!(tls.connections(server));
        while let Some(Ok(mut connection)) = connections.next().await {
            if connection.read_u8().await.is_ok() {
                break;
            }
        }
    };
    let calling = async {
        caller.await;
        std::future::pending().await
    };
    in_time(async {
        tokio::select! {
            biased;
            () = has_spoken => true,
            () = has_hung_up => false,
            never = calling => never,
        }
    })
    .await
}

async fn call(profile: &Profile) {
    let _ = Client::connect(profile).await.unwrap().offset().await;
}

async fn run(command: &mut Command) {
    command.kill_on_drop(true).output().await.unwrap();
}

#[tokio::test]
async fn no_client_speaks_to_a_neighbour_that_has_taken_its_nodes_port() {
    let test = neighbours();
    each_client_trusts(&test, "bank-b", &[("bank-b", false), ("custodian", true)]).await;
}

/// Bug 417.
#[tokio::test(flavor = "multi_thread")]
async fn after_a_rotation_no_client_speaks_to_a_thief_of_the_old_api_key() {
    let test = neighbours();
    test.nodes.start_all().await.unwrap();
    let (before, file) = (test.profile("bank-b"), test.cluster().party_profile("bank-b"));
    for _ in 0..2 {
        let rotation = ["govern", "rotate-keys", "custodian"];
        success(harbourline().env("HARBOURLINE_DIR", test.dir()).args(rotation));
        // The node has not been started again, and still serves those who have the old profile.
        let all = Profile::load(test.cluster().participant_profile("custodian")).unwrap();
        for profile in [&before, &test.profile("bank-b"), &all] {
            Client::connect(profile).await.unwrap().offset().await.unwrap();
        }
    }
    for mut client in other_clients(&file) {
        assert!(client.output().await.unwrap().status.success(), "{client:?}");
    }
    test.nodes.kill("custodian").unwrap();
    each_client_trusts(&test, "bank-b", &[("custodian", false)]).await;
}

/// The party's clients of every kind speak to whoever has a holder's `api.key`, or do not.
async fn each_client_trusts(test: &TestCluster, party: &str, holders: &[(&str, bool)]) {
    let (profile, file) = (test.profile(party), test.cluster().party_profile(party));
    let address = &profile.endpoints[0];
    for &(holder, is_genuine) in holders {
        assert_eq!(is_trusted(test, holder, address, call(&profile)).await, is_genuine);
        for mut client in other_clients(&file) {
            let has_spoken = is_trusted(test, holder, address, run(&mut client)).await;
            assert_eq!(has_spoken, is_genuine, "{client:?}");
        }
    }
}

fn other_clients(file: &std::path::Path) -> [Command; 3] {
    let mut command_line = Command::from(harbourline());
    command_line.args(["balances", "--profile"]).arg(file);

    let mut python = Command::new("python3");
    let script = "import harbourline, sys; harbourline.Client.from_profile(sys.argv[1]).offset()";
    python.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python"));
    python.args(["-B", "-c", script]).arg(file);

    let found = success(harbourline().args(["env", "--profile"]).arg(file));
    let [ca, route, api] = ["ca", "route", "api"].map(|it| found[it].as_str().unwrap());
    let mut curl = Command::new("curl");
    curl.args(["--disable", "--noproxy", "*", "--cacert", ca, "--connect-to", route, api]);

    [command_line, python, curl]
}

#[tokio::test]
async fn a_profile_without_a_participant_trusts_only_the_namesake_that_hosts_its_party() {
    let test = neighbours();
    for (name, is_host) in [("bank-b", false), ("-odd-", true)] {
        let profile = Profile { participant: None, ..test.profile(name) };
        assert_eq!(is_trusted(&test, name, &profile.endpoints[0], call(&profile)).await, is_host);
    }
    let nameless = Profile { participant: None, party: None, ..test.profile("bank-b") };
    assert!(Client::connect(&nameless).await.is_err());
}
