//! A real S3-compatible server, which checks signatures and keeps its objects as plain files.

use std::path::PathBuf;

use cluster::ObjectStoreConfig;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::watch;

const KEY_ID: &str = "harbourline";
const SECRET: &str = "only-for-this-test";
pub const ENVIRONMENT: [(&str, &str); 3] =
    [("AWS_ACCESS_KEY_ID", KEY_ID), ("AWS_SECRET_ACCESS_KEY", SECRET), ("NO_PROXY", "127.0.0.1")];

pub struct S3 {
    root: TempDir,
    endpoint: String,
    is_away: watch::Sender<bool>,
}

impl S3 {
    pub async fn start() -> Self {
        let root = crate::support::scratch();
        std::fs::create_dir(root.path().join("ledger")).unwrap();
        let mut service = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root.path()).unwrap());
        service.set_auth(SimpleAuth::from_single(KEY_ID, SECRET));
        let service = service.build();

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let (is_away, away) = watch::channel(false);
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (service, mut away) = (service.clone(), away.clone());
                socket.set_nodelay(true).unwrap();
                tokio::spawn(async move {
                    let http = Builder::new(TokioExecutor::new());
                    tokio::select! {
                        biased;
                        _ = away.wait_for(|is_away| *is_away) => {}
                        _ = http.serve_connection(TokioIo::new(socket), service) => {}
                    }
                });
            }
        });
        Self { root, endpoint, is_away }
    }

    pub fn config(&self) -> ObjectStoreConfig {
        ObjectStoreConfig::S3 {
            bucket: "ledger".into(),
            prefix: "test".into(),
            region: Some("eu-west-1".into()),
            endpoint: Some(self.endpoint.clone()),
            credentials: None,
            proves_answers: false,
        }
    }

    pub fn folder(&self) -> PathBuf {
        self.root.path().join("ledger/test")
    }

    /// While it is away it hangs up on everybody, in mid-request too. It keeps its port, so that no
    /// other test can take it.
    pub fn set_away(&self, is_away: bool) {
        self.is_away.send_replace(is_away);
    }
}
