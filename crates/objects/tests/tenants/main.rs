//! A tenant has its own folder and no other, and a stranger has nothing.
#![allow(clippy::unwrap_used)]

mod answers;
mod labels;
mod requests;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use harbourline_objects::{BUCKET, Config, Tenant, run};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shell::{Health, ObjectStoreConfig};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::sync::watch;

/// Serves one tenant, whose folder is `own`.
async fn start() -> (TempDir, String, Arc<dyn ObjectStore>) {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join(BUCKET)).unwrap();
    start_in(dir).await
}

async fn start_in(dir: TempDir) -> (TempDir, String, Arc<dyn ObjectStore>) {
    start_with(dir, None).await
}

async fn start_with(
    dir: TempDir,
    quota_bytes: Option<u64>,
) -> (TempDir, String, Arc<dyn ObjectStore>) {
    let credentials = dir.path().join("tenant.key");
    fs::write(&credentials, "tenant:secret").unwrap();
    let listen = shell::listen("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let tenants =
        vec![Tenant { credentials: credentials.clone(), folder: "own".into(), quota_bytes }];
    let (data_dir, ledger) = (dir.path().into(), "test".to_owned());
    let config = Config { listen: listen.clone(), data_dir, ledger, tenants };
    let (health, mut reports) = watch::channel(Health::default());
    tokio::spawn(run(config, health, Default::default()));
    reports.wait_for(|health| health.ready).await.unwrap();
    let store = client(&listen, credentials);
    (dir, listen, store)
}

fn client(address: &str, credentials: PathBuf) -> Arc<dyn ObjectStore> {
    let config = ObjectStoreConfig::S3 {
        bucket: BUCKET.into(),
        prefix: String::new(),
        region: Some("local".into()),
        endpoint: Some(format!("http://{address}")),
        credentials: Some(credentials),
        proves_answers: true,
    };
    config.open().unwrap()
}

#[tokio::test]
async fn no_name_and_no_guess_reaches_another_folder() {
    let (dir, address, store) = start().await;
    let other = dir.path().join(BUCKET).join("owner");
    fs::create_dir(&other).unwrap();
    fs::write(other.join("backup"), "theirs").unwrap();
    store.put(&"own/backup".into(), "ours".into()).await.unwrap();

    for name in
        ["owner/backup", "own/%2e%2e/owner/backup", "own/..%2fowner/backup", "own/..\\owner/backup"]
    {
        let name = Path::parse(name).unwrap();
        store.get(&name).await.unwrap_err();
        let _ = store.put(&name, "ours".into()).await;
        let _ = store.delete(&name).await;
        assert_eq!(fs::read_to_string(other.join("backup")).unwrap(), "theirs", "{name}");
    }
    let guess = dir.path().join("guess.key");
    fs::write(&guess, "tenant:guess").unwrap();
    client(&address, guess).get(&"own/backup".into()).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_connections_do_not_stop_a_backup() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let (_dir, address, store) = start().await;
    let mut silent = Vec::new();
    for _ in 0..4100 {
        silent.push(TcpStream::connect(&address).await.unwrap());
    }
    let deadline = Instant::now() + Duration::from_secs(60);
    while let Err(error) = store.put(&"own/backup".into(), "ours".into()).await {
        assert!(Instant::now() < deadline, "{error}");
    }
}

#[tokio::test]
async fn a_tenant_that_has_no_room_is_told_so_and_not_that_it_lacks_privileges() {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join(BUCKET)).unwrap();
    let (_dir, _, store) = start_with(dir, Some(1 << 20)).await;
    let said = store.put(&"own/backup".into(), vec![7; 2 << 20].into()).await.unwrap_err();
    let said = said.to_string();
    assert!(said.contains("is full") && said.contains("QUOTA_EXCEEDED"), "{said}");
    assert!(!said.contains("privileges"), "{said}");
}

#[tokio::test]
async fn large_objects_are_taken_also_in_a_folder_that_is_there_already() {
    let (_dir, _, store) = start().await;
    for name in ["own/first", "own/second"].map(Path::from) {
        store.put(&name, vec![7; 3 << 20].into()).await.unwrap();
        assert_eq!(store.get(&name).await.unwrap().bytes().await.unwrap(), vec![7; 3 << 20]);
    }
}
