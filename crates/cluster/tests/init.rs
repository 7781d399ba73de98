//! What `init` gives to whom.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use api::token::TokenKey;
use client::Profile;
use harbourline_cluster::{Cluster, Consortium, Role, init, init_disposable, run_machine};
use tempfile::TempDir;

fn example() -> Consortium {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/consortium.toml");
    Consortium::load(&path).expect("the example is valid")
}

fn founded() -> (TempDir, Cluster) {
    let dir = tempfile::tempdir().expect("a temporary folder");
    let cluster = init(&example(), dir.path()).expect("init succeeds");
    (dir, cluster)
}

fn files_under(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(dir).expect("a folder") {
        let path = entry.expect("an entry").path();
        if path.is_dir() {
            files.append(&mut files_under(&path));
        } else {
            files.insert(path.clone(), fs::read(&path).expect("a file"));
        }
    }
    files
}

#[test]
fn an_odd_count_of_sequencers_is_founded_only_for_tests() {
    let (dir, mut consortium) = (tempfile::tempdir().unwrap(), example());
    consortium.sequencers.pop();
    let refusal = init(&consortium, dir.path()).unwrap_err();
    assert!(refusal.message.contains("List 4") && refusal.message.contains("for_tests = true"));
    assert!(files_under(dir.path()).is_empty());

    init(&Consortium { for_tests: true, ..consortium }, dir.path()).unwrap();
    assert!(Cluster::load(dir.path()).unwrap().for_tests);
}

/// The nodes whose folders hold `secret` anywhere.
fn holders(cluster: &Cluster, secret: &[u8]) -> BTreeSet<String> {
    let has = |content: &Vec<u8>| content.windows(secret.len()).any(|window| window == secret);
    let names = cluster.nodes.iter().map(|node| node.name.clone());
    names.filter(|name| files_under(&cluster.node_dir(name)).values().any(has)).collect()
}

#[test]
fn a_secret_is_private_to_its_owner_and_on_no_other_members_node() {
    let (dir, cluster) = founded();
    let mut secrets = 0;
    for (path, content) in files_under(dir.path()) {
        let is_profile = path.starts_with(dir.path().join("clients"))
            && path.extension().is_some_and(|it| it == "toml");
        if !(is_profile || path.ends_with("seed") || path.extension().is_some_and(|it| it == "key"))
        {
            continue;
        }
        secrets += 1;
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{path:?}");
        let secret = match is_profile {
            true => Profile::load(&path).unwrap().sealing_key.unwrap().to_hex().into_bytes(),
            false => content.trim_ascii().to_vec(),
        };
        let owner =
            cluster.nodes.iter().find(|node| path.starts_with(cluster.node_dir(&node.name)));
        for holder in holders(&cluster, &secret) {
            let (holder, owner) = (cluster.node(&holder).unwrap(), owner.expect("no node has it"));
            let twins = owner.role != Role::Sequencer
                && (holder.role, &holder.participant) == (owner.role, &owner.participant);
            // The sequencers write one archive, so they share its key and no other.
            let shares_archive = path.ends_with("keys/archive.key")
                && (holder.role, owner.role) == (Role::Sequencer, Role::Sequencer);
            assert!(holder == owner || twins || shares_archive, "{} has {path:?}", holder.name);
        }
    }
    assert!(secrets > 2 * cluster.nodes.len());
}

#[test]
fn a_nodes_folder_can_be_moved() {
    let (dir, cluster) = founded();
    assert_eq!(holders(&cluster, dir.path().as_os_str().as_encoded_bytes()), BTreeSet::new());
}

#[test]
fn a_partys_token_and_its_sealing_key_are_for_that_party_alone() {
    let (_dir, cluster) = founded();
    let key = fs::read_to_string(cluster.node_dir("custodian").join("keys/token.key")).unwrap();
    let key: TokenKey = key.parse().unwrap();
    let own = Profile::load(cluster.party_profile("bank-b")).unwrap();
    let shared = Profile::load(cluster.participant_profile("custodian")).unwrap();
    let foreign = Profile::load(cluster.party_profile("bank-a")).unwrap();
    let (bank_b, neighbour) = ("bank-b".parse().unwrap(), "pension-fund".parse().unwrap());

    key.verify(&own.token).unwrap().may_act(&bank_b).unwrap();
    key.verify(&own.token).unwrap().may_read(&neighbour).unwrap_err();
    key.verify(&shared.token).unwrap().may_act(&neighbour).unwrap();
    key.verify(&foreign.token).unwrap_err();
    let neighbours = Profile::load(cluster.party_profile("pension-fund")).unwrap();
    assert_ne!(own.sealing_key, neighbours.sealing_key);
    assert_eq!(
        own.sealing_key.clone().unwrap(),
        seal::sealing_key_of(&bank_b, &shared.sealing_key.unwrap())
    );
    assert_ne!(own.sealing_key, foreign.sealing_key);
    assert!(own.authority.is_file() && shared.authority.is_file());
}

#[test]
fn a_cluster_is_never_overwritten_and_nor_is_part_of_one() {
    let (dir, cluster) = founded();
    assert_eq!(Cluster::load(dir.path()).unwrap(), cluster);
    for _ in 0..2 {
        let before = files_under(dir.path());
        assert_eq!(init(&example(), dir.path()).unwrap_err().code, "ALREADY_INITIALISED");
        assert_eq!(
            init_disposable(&example(), dir.path()).unwrap_err().code,
            "ALREADY_INITIALISED"
        );
        assert!(files_under(dir.path()) == before);
        let _ = fs::remove_file(dir.path().join("cluster.toml"));
    }
}

#[test]
fn a_disposable_cluster_gives_way_to_the_next_but_other_files_stay() {
    let dir = tempfile::tempdir().unwrap();
    let (seed, notes) = (dir.path().join("governance/seed"), dir.path().join("notes.txt"));
    init_disposable(&example(), dir.path()).unwrap();
    let first_seed = fs::read(&seed).unwrap();
    fs::write(&notes, "mine").unwrap();

    init_disposable(&example(), dir.path()).unwrap();
    assert_ne!(fs::read(&seed).unwrap(), first_seed);
    assert!(notes.exists());
}

/// Bug 368. The other nodes end at each start too, and show how often it would have been started.
#[tokio::test]
async fn a_service_does_not_start_a_sequencer_again_whose_seat_another_process_has() {
    let (dir, cluster) = founded();
    let (binary, script) = (
        dir.path().join("ends-at-once"),
        r#"#!/bin/sh
case "$3" in */sequencer-0/*) code=SEQUENCER_REPLACED ;; *) code=BAD_CONFIG ;; esac
echo '{"error": {"code": "'$code'", "message": "it has ended", "retryable": false}}' >&2
"#,
    );
    fs::write(&binary, script).unwrap();
    fs::set_permissions(&binary, fs::Permissions::from_mode(0o700)).unwrap();
    let starts =
        |node| fs::read_to_string(cluster.log_file(node)).unwrap_or_default().lines().count();
    let has_had_time = async {
        while starts("sequencer-0") == 0 || starts("sequencer-1") < 4 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        ended = run_machine(&binary, cluster.clone(), &[]) => panic!("{ended:?}"),
        waited = tokio::time::timeout(Duration::from_secs(120), has_had_time) => waited.unwrap(),
    }
    assert_eq!(starts("sequencer-0"), 1);
}

#[test]
fn no_ledger_is_founded_with_instruments_that_differ_only_in_case() {
    let (mut consortium, dir) = (example(), tempfile::tempdir().unwrap());
    let mut lookalike = consortium.instruments[0].clone();
    lookalike.name.make_ascii_lowercase();
    consortium.instruments.push(lookalike);
    assert!(init(&consortium, dir.path()).unwrap_err().message.contains("only in case"));
}
