//! A node refuses another version's data and links by name, and leaves the data as it was.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use base::version::{self, Version};
use cluster::{NodeFile, RoleConfig};
use shell::tls::Tls;
use shell::{Identity, TlsFiles};
use store::Store;

use crate::operator::*;
use crate::support::trading::commit;
use crate::support::{self, PATIENCE, TestCluster, eventually, harbourline};

const EARLIER: Version = Version(Version::OLDEST.0 - 1);
const LATER: Version = Version(Version::CURRENT.0 + 1);

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let contents = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(contents).collect()
}

fn sentence(what: &str, found: Version) -> String {
    found.check(what).unwrap_err().sentence()
}

/// Starts a node, which must say this in `up`, `status` and its log, and change nothing in `folder`.
async fn assert_refuses(test: &TestCluster, node: &str, folder: &Path, sentence: &str) {
    let before = files(folder);
    test.nodes.start_node(node).unwrap();
    let error = test.nodes.wait_ready(node, PATIENCE).await.unwrap_err();
    assert!(error.code == "VERSION_MISMATCH" && error.message.contains(sentence), "{error}");
    let text = status_when(test, 1, &[&format!("VERSION_MISMATCH {node}")]).await;
    assert!(text.contains(sentence) && test.log(node).contains(sentence), "{text}");
    test.nodes.stop(node).await.unwrap();
    assert!(files(folder) == before, "{} has changed", folder.display());
}

#[tokio::test]
async fn another_versions_store_log_or_backup_is_refused_by_name_and_left_whole() {
    let test = market(&support::eager(support::consortium(5))).await;
    let (node, disk) = ("bank-a", test.cluster().data_dir("bank-a"));
    let at = commit(test.cluster(), transfer("t1", 1)).await.offset;
    let health = async || shell::health::probe(&test.cluster().node(node).unwrap().health).await;
    eventually("it has a backup", async || health().await.ok().filter(|it| it.backed_up >= at.0))
        .await;
    test.nodes.stop(node).await.unwrap();

    let store = disk.join("store");
    let named = |version: Version| store.join(format!("format-version-{}", version.0));
    let set_row = |row: Vec<u8>| {
        let store = support::open_store(&store);
        store.write(&[(b"P".to_vec(), Some(row))].into()).and_then(|()| store.sync()).unwrap();
    };
    fs::rename(named(Version::CURRENT), named(LATER)).unwrap();
    assert_refuses(&test, node, &disk, &sentence("the store", LATER)).await;
    fs::remove_file(named(LATER)).unwrap();
    set_row(EARLIER.marked(&[]));
    assert_refuses(&test, node, &disk, &sentence("the store", EARLIER)).await;
    set_row(vec![4; 18]);
    let unmarked = version::check(None, "the store").unwrap_err().sentence();
    assert_refuses(&test, node, &disk, &unmarked).await;
    set_row(Version::CURRENT.marked(&[]));
    // A store that has only lost the file is still this build's.
    test.bring_up(node).await;
    test.nodes.stop(node).await.unwrap();
    assert!(named(Version::CURRENT).exists() && !disk.join("damaged").exists());

    fs::remove_dir_all(&store).unwrap();
    let file = test.cluster().node_file(node);
    let RoleConfig::Participant(config) = NodeFile::load(&file).unwrap().role else { panic!() };
    let member = config.member.to_string();
    let backups = test.dir().join("objects/backups").join(&member);
    let ours = format!(".v{}.", Version::CURRENT.0);
    let piece =
        files(&backups).into_keys().find(|it| it.to_str().unwrap().contains(&ours)).unwrap();
    let old = piece.to_str().unwrap().replace(&ours, &format!(".v{EARLIER}."));
    fs::rename(&piece, &old).unwrap();
    let what = format!("a backup in {member}/");
    assert_refuses(&test, node, &backups, &sentence(&what, EARLIER)).await;
    fs::rename(old, piece).unwrap();
    test.bring_up(node).await;

    // The file `term` of a build from before versions: a length, a checksum, and the term 1.
    let disk = test.cluster().data_dir("sequencer-0");
    test.nodes.stop("sequencer-0").await.unwrap();
    fs::write(disk.join("term"), [1, 0, 0, 0, 0x3b, 0xee, 0x45, 0x8c, 1]).unwrap();
    // Nor did its configuration name the ledger.
    let file = test.cluster().node_file("sequencer-0");
    let text = fs::read_to_string(&file).unwrap();
    let lines = Vec::from_iter(text.lines().filter(|line| !line.starts_with("ledger =")));
    fs::write(file, lines.join("\n")).unwrap();
    let refusal = version::check(None, "the sequencer's data directory").unwrap_err().sentence();
    assert_refuses(&test, "sequencer-0", &disk, &refusal).await;
}

#[tokio::test]
async fn both_ends_of_a_link_name_the_other_version_and_trades_go_on() {
    let test = market(&consortium()).await;
    let tls_as = |node: &str, version| {
        let folder = test.cluster().node_dir(node);
        let files = match NodeFile::load(&test.cluster().node_file(node)).unwrap().role {
            RoleConfig::Participant(config) => config.tls,
            RoleConfig::Sequencer(config) => config.tls,
            _ => unreachable!("no other node is impersonated"),
        };
        let [authority, certificate, key] =
            [files.authority, files.certificate, files.key].map(|path| folder.join(path));
        Tls::load_as(&TlsFiles { authority, certificate, key }, version..=version).unwrap()
    };
    let address = |node| test.cluster().node(node).unwrap().address.clone().unwrap();
    let link = |tls: &Tls, found| {
        let what = format!("the link with {}", tls.identity());
        version::check_within(Version::on_links(), Some(found), what).unwrap_err().sentence()
    };

    for (caller, version) in [("bank-c", LATER), ("sequencer-2", Version::OLDEST)] {
        let tls = tls_as(caller, version);
        assert!(tls.connect(&address("sequencer-0"), Identity::Sequencer(0)).await.is_err());
        let is_named =
            async || test.log("sequencer-0").contains(&link(&tls, version)).then_some(());
        eventually("the sequencer names its caller", is_named).await;
    }
    status_when(&test, 1, &["VERSION_MISMATCH sequencer-0"]).await;

    test.nodes.kill("sequencer-2").unwrap();
    let (tls, listener) = (tls_as("sequencer-2", LATER), shell::listen(&address("sequencer-2")));
    let (refusal, listener) = (link(&tls, LATER), listener.unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            assert!(tls.accept(socket).await.is_err());
        }
    });
    let is_named = async || test.log("sequencer-1").contains(&refusal).then_some(());
    eventually("a caller names the sequencer", is_named).await;
    metric_when(&test, "sequencer-1", r#"alarm{code="VERSION_MISMATCH"}"#, |it| it == 1.0).await;
    commit(test.cluster(), transfer("t1", 1)).await;
}

#[test]
fn the_binary_shows_its_format_version() {
    let shown = harbourline().arg("--version").output().unwrap().stdout;
    let wanted = format!("(format version {})", Version::CURRENT.0);
    assert!(String::from_utf8(shown).unwrap().contains(&wanted));
}
